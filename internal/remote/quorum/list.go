package quorum

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// ColdCallTrips are the round trips of a first call: two handshakes and the call.
const ColdCallTrips = 3

const (
	// maxPages bounds one user's list at a million deliveries.
	maxPages = 256
	// maxDoubted bounds the reads that one node's list can cause.
	maxDoubted = 8
	// mostHeadStart bounds the wait for the last lists before such reads.
	mostHeadStart = 50 * time.Millisecond
)

// List returns the deliveries that the caller sent or was named in, by id.
func (c *Client) List(ctx context.Context) ([]delivery.ID, error) {
	c = c.now()
	l := c.askLists(ctx, wire.ListRequest{}, Catalog{})
	defer l.stop()
	return l.gather(ctx)
}

// Resolve returns the record of the caller's one delivery whose id or root starts
// with prefix, as [Client.Read] does and in one round trip. The error is of class
// [fault.NotFound] for none, and [fault.Usage] for several.
func (c *Client) Resolve(ctx context.Context, prefix string) (*record.Record, error) {
	return c.ResolveShowing(ctx, prefix, nil)
}

// ResolveShowing is like [Client.Resolve]. If seen is not nil, it is offered the first nodes' answers while the
// quorum is still awaited.
func (c *Client) ResolveShowing(ctx context.Context, prefix string, seen chan<- SingleNodeRead) (*record.Record, error) {
	c = c.now()
	prefix = strings.ToLower(strings.TrimSpace(prefix))
	if prefix == "" || len(prefix) > 2*digest.Size || strings.Trim(prefix, "0123456789abcdef") != "" {
		return nil, fault.Usage.Errorf("%.80q is not a delivery's id or root, nor the start of one", prefix)
	}
	nonce, began := newNonce(), time.Now()
	request := wire.ListRequest{Prefix: prefix, Show: &nonce}
	if slices.ContainsFunc(c.shelf.IDs(), func(id delivery.ID) bool { return strings.HasPrefix(id.String(), prefix) }) {
		request.Show = nil // a second round trip costs less than the whole record
	}
	l := c.askLists(ctx, request, Catalog{})
	defer l.stop()
	for node := range l.calls {
		if seen != nil {
			go l.readSingleNode(ctx, node, nonce, seen)
		}
	}
	ids, err := l.gather(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(ids) == 0:
		return nil, fault.NotFound.Errorf("there is no delivery %s, or it is not yours", prefix)
	case len(ids) > 1:
		err := fault.Usage.Errorf("%s starts %d deliveries, such as %s and %s", prefix, len(ids), ids[0], ids[1])
		return nil, fault.WithHint(err, "give more of the id")
	}
	if request.Show == nil {
		return c.Read(ctx, ids[0])
	}
	l.keepHints(ids[0])
	return c.readBrief(ctx, question{
		lastRead: c.unread(ids[0]), nonce: nonce, brief: true, remember: c.shown, began: began,
		early: func(ctx context.Context, node network.Peer) *wire.ViewReply {
			if reply, err := l.calls[node.ID].wait(ctx); err == nil && slices.Equal(reply.ids, ids) {
				return reply.shown
			}
			return nil
		},
	})
}

// A list is one node's list of the caller's deliveries.
type list struct {
	ids      []delivery.ID // sorted, and none twice
	versions map[delivery.ID]digest.Hash
	shown    *wire.ViewReply
	hints    []wire.Hint
}

// lists are the calls that ask every node for its list.
type lists struct {
	client *Client
	prefix string
	calls  map[identity.ID]*pending[list]
	stop   func()
}

func (c *Client) askLists(ctx context.Context, request wire.ListRequest, last Catalog) *lists {
	l := &lists{client: c, prefix: request.Prefix}
	l.calls, l.stop = begin(ctx, c, func(ctx context.Context, node network.Peer) (list, error) {
		return c.listAt(ctx, node, request, last)
	})
	return l
}

// gather settles the ids that a quorum leaves in doubt by reading their records, or
// by the other nodes' lists if those come first.
func (l *lists) gather(ctx context.Context) ([]delivery.ID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	listed := func(ctx context.Context, node network.Peer) (list, error) {
		return l.calls[node.ID].wait(ctx)
	}
	if err := gather(ctx, l.client, round[list]{what: "list deliveries", ask: listed}); err != nil {
		return nil, err
	}
	found, doubted := l.count()
	if len(doubted) == 0 {
		return found, nil
	}
	settled := make(chan outcome[[]delivery.ID], len(l.calls)+1)
	for _, call := range l.calls {
		go func() {
			_, _ = call.wait(ctx)
			if found, doubted := l.count(); len(doubted) == 0 {
				settled <- outcome[[]delivery.ID]{reply: found}
			}
		}()
	}
	go func() {
		// The last list is usually a moment behind, and the reads would occupy the connections.
		if err := wait.Sleep(ctx, min(time.Since(began)/16, mostHeadStart)); err != nil {
			settled <- outcome[[]delivery.ID]{err: fault.Later.Wrap(err)}
			return
		}
		all, err := l.confirm(ctx, found, doubted)
		settled <- outcome[[]delivery.ID]{reply: all, err: err}
	}()
	o := <-settled
	return o.reply, o.err
}

// count judges the lists that have arrived, which are at least a quorum. It believes an id that more than f nodes
// list. A delivery that is on record is in at least m-q+1 of m lists. Ids that reach that number but are not
// believed are doubted, and are returned grouped by list.
func (l *lists) count() (found []delivery.ID, doubted [][]delivery.ID) {
	var given [][]delivery.ID
	listers := map[delivery.ID]int{}
	for _, call := range l.calls {
		if call.succeeded() {
			given = append(given, call.reply.ids)
			for _, id := range call.reply.ids {
				listers[id]++
			}
		}
	}
	faulty, least := l.client.net.Faulty, len(given)-l.client.net.Quorum()+1
	for _, ids := range given {
		if ids = slices.DeleteFunc(slices.Clone(ids), func(id delivery.ID) bool { return listers[id] > faulty || listers[id] < least }); len(ids) > 0 {
			doubted = append(doubted, ids)
		}
	}
	maps.DeleteFunc(listers, func(_ delivery.ID, n int) bool { return n <= faulty })
	return slices.SortedFunc(maps.Keys(listers), delivery.Compare), doubted
}

// confirm returns found with those of doubted that are on record.
func (l *lists) confirm(ctx context.Context, found []delivery.ID, doubted [][]delivery.ID) ([]delivery.ID, error) {
	for _, ids := range doubted {
		batch := l.client.Batch(ctx, ids)
		for i, misses := 0, 0; i < len(ids) && misses < maxDoubted; i++ {
			r, err := batch.Read(ctx, ids[i])
			if err != nil && !fault.NotFound.Has(err) {
				return nil, err
			}
			if err == nil && startsWith(r, l.prefix) {
				found = append(found, ids[i])
			} else {
				misses++
			}
		}
	}
	slices.SortFunc(found, delivery.Compare)
	return slices.Compact(found), nil
}

func startsWith(r *record.Record, prefix string) bool {
	return strings.HasPrefix(r.ID.String(), prefix) || r.Seal != nil && strings.HasPrefix(r.Seal.Root.String(), prefix)
}

func (c *Client) listAt(ctx context.Context, node network.Peer, request wire.ListRequest, last Catalog) (list, error) {
	var ids []delivery.ID
	var same wire.Parts
	versions := make(map[delivery.ID]digest.Hash, len(last.IDs))
	for range maxPages {
		page, err := do(ctx, c, node, wire.RecordList, request)
		if err != nil {
			return list{}, err
		}
		if len(page.Deliveries) > wire.MaxListed {
			break
		}
		ids, same = append(ids, page.Deliveries...), same|page.Same
		for i := range min(len(page.Versions), len(page.Deliveries)) {
			versions[page.Deliveries[i]] = page.Versions[i]
		}
		if len(page.Deliveries) < wire.MaxListed {
			if 0 < len(page.LotRoots) && len(page.LotRoots) <= wire.MaxEnclosedBytes {
				c.enclosed.Add(statement.AttachmentHash(page.LotRoots), page.LotRoots)
			}
			for id, version := range last.all {
				if _, listed := versions[id]; same.Has(id) && !listed {
					ids, versions[id] = append(ids, id), version
				}
			}
			slices.SortFunc(ids, delivery.Compare)
			return list{slices.Compact(ids), versions, page.Shown, page.Hints}, nil
		}
		request.After = ids[len(ids)-1]
	}
	return list{}, transport.Blame(node, errors.New("its list has no end"))
}
