package recordnode

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/system/wait"
)

const (
	// leastGossip keeps merges cheap at any time scale.
	leastGossip = 250 * time.Millisecond
	// A starting node calls a silent peer again after this long, doubling up to a tick.
	firstCall = 20 * time.Millisecond
	// sumsTimeout is short, so that a lost connection holds up no start for long.
	sumsTimeout = 10 * time.Second
	warnEvery   = 5 * time.Minute
)

var errNoProgress = errors.New("the reply answers nothing that was asked, or more")

// follow keeps merging from one peer until ctx ends, and reports each merge until the node has caught up. A node
// of the previous epoch is followed only until then.
func (n *node) follow(ctx context.Context, t *tenure, peer network.Peer, merged chan<- merge) {
	gossip := max(n.net.Timers.Gossip, leastGossip)
	warnings := rate.NewLimiter(rate.Every(warnEvery), 1)
	pauses := wait.Backoff{First: firstCall, Longest: tick}
	for t.net.IsRecordNode(peer.ID) || !t.isReady() {
		pause, skipped := pauses.Next(), n.badItems.Load()
		m, err := n.mergeAll(ctx, t, peer)
		n.tellIfBehind(ctx, t, peer, err)
		n.metrics.noteMerge(err)
		n.silent.note(peer.ID, fault.Later.Has(err))
		notUpYet := pause < tick && fault.Later.Has(err) || wire.Forbidden.Has(err) && n.stage(t) != wire.Serving
		if err != nil && ctx.Err() == nil && !notUpYet && warnings.Allow() {
			n.log.Warn("can't merge from a record node", "peer", peer.ID.Short(), "addr", peer.Addr, "err", err)
		}
		if err == nil {
			select {
			case merged <- m:
			case <-t.ready:
			case <-ctx.Done():
			}
		}
		next := gossip/2 + rand.N(gossip)
		if !t.isReady() && (err != nil || n.badItems.Load() > skipped || n.mustTakeOver(t) || !t.net.IsRecordNode(n.key.ID())) {
			next = pause
		} else if err != nil && n.cutOff(t) { // the node's clock is stopped meanwhile
			next = min(next, pause)
		}
		if wait.Sleep(ctx, next) != nil {
			return
		}
	}
}

// tellIfBehind sends the epochs to a peer whose refusal of a merge suggests that it lacks them.
func (n *node) tellIfBehind(ctx context.Context, t *tenure, peer network.Peer, err error) {
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok && refusal.Starting && t.net.IsRecordNode(peer.ID) {
		ctx, cancel := transport.WhileMoving(ctx, sumsTimeout)
		defer cancel()
		_ = chain.Tell(ctx, n.client, t.net, peer) // the merge's error is reported
	}
}

// mergeAll merges everything from peer. It asks for the pledges first, so a pledge that is settled meanwhile shows
// up among the items.
func (n *node) mergeAll(ctx context.Context, t *tenure, peer network.Peer) (merge, error) {
	m := merge{from: peer.ID}
	if n.mustTakeOver(t) {
		pledges, err := n.pledgesOf(ctx, t.net, peer)
		if err != nil {
			return m, err
		}
		m.pledges = &pledges
	}
	err := n.mergeFrom(ctx, t.net, peer, !t.isReady() && t.net.IsRecordNode(n.key.ID()))
	if err == nil && !t.isReady() { // a node that is new, or was away, has not been told of a removed gateway
		quick, cancel := transport.WhileMoving(ctx, sumsTimeout)
		defer cancel()
		chain.MergeGateways(quick, n.client, t.net, peer)
	}
	return m, err
}

// mergeFrom returns nil once the node has all that peer had at the call.
func (n *node) mergeFrom(ctx context.Context, net *network.Network, peer network.Peer, starting bool) error {
	quick, cancel := transport.WhileMoving(ctx, sumsTimeout)
	defer cancel()
	reply, err := chain.Do(quick, n.client, net, peer, wire.MergeSums, wire.SumsRequest{Groups: n.store.bucketGroupSums(), Starting: starting})
	if err != nil {
		return err
	}
	n.recallFormat(net, peer.ID, reply.Began)
	var request wire.IndexRequest
	for _, theirs := range reply.Groups {
		if theirs.Group < 0 || theirs.Group >= wire.BucketGroups {
			return errNoProgress
		}
		for i, sum := range n.store.bucketGroup(theirs.Group).Buckets {
			if sum != theirs.Buckets[i] {
				request.Buckets = append(request.Buckets, theirs.Group*wire.BucketsPerGroup+i)
			}
		}
	}
	// Open proposals go first: one that closes meanwhile is then among its delivery's entries.
	if err := n.mergeItems(ctx, net, peer, reply.Open, starting); err != nil {
		return err
	}
	if err := n.mergeHashBuckets(ctx, net, peer, request); err != nil {
		return err
	}
	return n.mergeAttachments(ctx, peer)
}

func (n *node) mergeHashBuckets(ctx context.Context, net *network.Network, peer network.Peer, request wire.IndexRequest) error {
	var putOff []wire.IndexRow
	for len(request.Buckets) > 0 {
		page, err := transport.Do(ctx, n.client, peer, wire.MergeIndex, request)
		if err != nil {
			return err
		} else if len(page.Rows) == 0 {
			break
		}
		last := page.Rows[len(page.Rows)-1].Key
		if digest.Compare(last, request.After) <= 0 {
			return errNoProgress
		}
		if putOff, err = n.store.differing(putOff); err != nil {
			return err
		} else if len(putOff) > wire.MaxIndexRows { // more than all other merges can have under way
			return errNoProgress
		}
		for rows := range slices.Chunk(page.Rows, wire.MaxFetched) {
			if rows, err = n.store.differing(rows); err != nil {
				return err
			}
			keys, others := n.fetching.take(rows)
			err := n.mergeItems(ctx, net, peer, keys, false)
			if n.fetching.drop(keys); err != nil {
				return err
			}
			putOff = append(putOff, others...)
		}
		if request.After = last; len(page.Rows) < wire.MaxIndexRows {
			break
		}
	}
	putOff, err := n.store.differing(putOff)
	if err != nil {
		return err
	}
	keys := make([]digest.Hash, len(putOff))
	for i, row := range putOff {
		keys[i] = row.Key
	}
	return n.mergeItems(ctx, net, peer, keys, false)
}

// mergeAttachments asks peer for each attachment that the node lacks. An attachment that peer also lacks stays
// wanted, since the nodes that voted have it. The node starts at a different id with each peer, so that an empty
// node fetches little twice.
func (n *node) mergeAttachments(ctx context.Context, peer network.Peer) error {
	records := n.now().Records
	place := delivery.ID{byte(max(slices.Index(records, peer), 0) * 256 / len(records))}
	if err := n.fetchAttachments(ctx, peer, place, delivery.ID{}); err != nil || place == (delivery.ID{}) {
		return err
	}
	return n.fetchAttachments(ctx, peer, delivery.ID{}, place)
}

// fetchAttachments fetches the wanted attachments of the deliveries in a range of ids. A zero end means no upper bound.
func (n *node) fetchAttachments(ctx context.Context, peer network.Peer, start, end delivery.ID) error {
	for after := (wire.AttachmentRequest{Delivery: start}); ; {
		wanted, err := n.store.wanted(after)
		wanted = slices.DeleteFunc(wanted, func(name wire.AttachmentRequest) bool {
			return end != delivery.ID{} && delivery.Compare(name.Delivery, end) >= 0
		})
		if err != nil || len(wanted) == 0 {
			return err
		}
		reply, err := transport.Do(ctx, n.client, peer, wire.MergeAttachments, wire.AttachmentsRequest{Wanted: wanted})
		if err != nil {
			return err
		}
		if len(reply.Data) == 0 || len(reply.Data) > len(wanted) {
			return errNoProgress
		}
		var writes []func(*txn) error
		for i, data := range reply.Data {
			if name := wanted[i]; data != nil && statement.AttachmentHash(data) == name.Hash {
				writes = append(writes, func(t *txn) error { t.attach(name.Delivery, name.Hash, data); return nil })
			}
		}
		if err := n.store.updateAll(ctx, writes); err != nil {
			return err
		}
		after = wanted[len(reply.Data)-1]
	}
}
