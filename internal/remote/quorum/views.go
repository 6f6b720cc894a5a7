package quorum

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/system/cache"
)

// A question asks for the views of one delivery.
type question struct {
	lastRead // what the reader has verified already; may be empty
	nonce    custody.Nonce
	brief    bool
	// behalf, if not zero, is the user whose view a record node asks for.
	behalf identity.ID
	// rough skips the extra work of making sure that a slice's delivery is not delivered.
	rough bool
	check bool // see [wire.ReadRequest]
	// remember, if not nil, keeps what is shown for the next read.
	remember *cache.Map[delivery.ID, lastRead]
	open     *openEdits // if not nil, collects the open edits that the views show
	// early, if not nil, returns the view that a node gave in another call, or nil.
	early func(context.Context, network.Peer) *wire.ViewReply
	began time.Time // of that call
}

// views are the calls that put one question to every node.
type views struct {
	question
	client *Client
	prior  *record.Prior // of checked, if that is large
	sums   []byte
	calls  map[identity.ID]*pending[wire.ViewReply]
	stop   func()
}

func (c *Client) askViews(ctx context.Context, q question) *views {
	v := &views{question: q, client: c}
	if q.checked.Large() {
		v.prior = q.checked.Prior(q.brief)
		v.sums = v.prior.Sums(q.nonce)
	}
	request := v.request()
	request.Have, request.Share = q.have.largest(), !c.net.IsRecordNode(c.key.ID()) // a record node's connection is fast enough without shares
	first, stopFirst := begin(ctx, c, func(ctx context.Context, node network.Peer) (wire.ViewReply, error) {
		if q.early != nil {
			if reply := q.early(ctx, node); reply != nil {
				return *reply, nil
			}
		}
		return do(ctx, c, node, wire.RecordView, request)
	})
	shares := collectShares(c.net, first, q.have, cmp.Or(q.began, time.Now()))
	calls, stop := begin(ctx, c, func(ctx context.Context, node network.Peer) (wire.ViewReply, error) {
		return v.expand(shares.view(ctx, v, node))
	})
	v.calls, v.stop = calls, func() { stopFirst(); stop() }
	return v
}

func (v *views) request() wire.ReadRequest {
	return wire.ReadRequest{Delivery: v.checked.ID(), Nonce: v.nonce, Brief: v.brief, Prior: v.sums, Check: v.check, For: v.behalf, Open: v.open != nil}
}

// expand puts back into a view the parts that the node left out because the reader has them.
func (v *views) expand(reply wire.ViewReply, err error) (wire.ViewReply, error) {
	if err == nil && v.prior != nil {
		reply.Entries = append(v.prior.Within(reply.Same), reply.Entries...)
	}
	return reply, err
}

func (v *views) reader() identity.ID { return cmp.Or(v.behalf, v.client.key.ID()) }

// gather returns a quorum of views that are all empty, or of which none is. It asks
// again if they leave a slice's state in doubt, or if the release came meanwhile.
func (v *views) gather(ctx context.Context) (*record.Reading, error) {
	reading, err := v.gatherOnce(ctx)
	if err != nil || v.rough {
		return reading, err
	}
	overtaken, doubted := v.checked.Summary().Release == nil && reading.Straddles(), !v.check && reading.Doubts()
	if !overtaken && !doubted {
		return reading, nil
	}
	q := v.question
	q.checked, q.check, q.early, q.began = reading.Union(), v.check || doubted, nil, time.Time{}
	again := v.client.askViews(ctx, q)
	defer again.stop()
	return again.gather(ctx)
}

func (v *views) gatherOnce(ctx context.Context) (*record.Reading, error) {
	reading, err := v.take(ctx, v.checked, nil)
	if err == nil && reading.Union().Readable(v.reader()) && reading.Blind() {
		return v.take(ctx, reading.Union(), reading.Union().Entries())
	}
	return reading, err
}

// spread writes back to each node the statements and timestamps that it lacks, until a quorum has them all. It
// also collects timestamps for the statements that too few nodes had stored. It needs no signed acknowledgement,
// so a node that turns out to lack nothing counts at once, however late its view. So one stale or lying node
// beside a healthy quorum costs no round trip.
func (v *views) spread(ctx context.Context, reading *record.Reading) error {
	id, undated := reading.Union().ID(), reading.Union().ToDate()
	union := reading.Union()
	return gather(ctx, v.client, round[wire.WriteReply]{
		what: "write back the record", delivery: id,
		ask: func(ctx context.Context, node network.Peer) (wire.WriteReply, error) {
			shown, _ := v.calls[node.ID].wait(ctx) // a node that showed nothing is given all
			if lacking := union.Owed(node.ID, shown.Entries); len(lacking)+len(undated) > 0 {
				return v.client.store(ctx, node, id, lacking, undated...)
			}
			return wire.WriteReply{}, nil
		},
		take: func(node network.Peer, reply wire.WriteReply) error {
			return reading.AddTimestamps(node.ID, reply.Timestamps)
		},
	})
}

// Held returns the longest that a quorum's nodes have known of the handoff of a
// delivery of format 1. A liar can only make it longer.
func (c *Client) Held(ctx context.Context, id delivery.ID) (longest time.Duration, _ error) {
	c = c.now()
	err := gather(ctx, c, round[wire.ViewReply]{
		what: "read the record", delivery: id, ask: calling(c, wire.RecordView, wire.ReadRequest{Delivery: id, Brief: true}),
		take: func(_ network.Peer, reply wire.ViewReply) error {
			longest = max(longest, reply.Held)
			return nil
		},
	})
	return longest, err
}

// take returns the first quorum of views. If known has entries, take writes them to any node that shows nothing,
// and counts no empty view.
func (v *views) take(ctx context.Context, checked *record.Set, known []record.Entry) (*record.Reading, error) {
	reading, sliced, err := v.takeAs(ctx, checked, known, false)
	if err != nil && sliced {
		if slice, _, err := v.takeAs(ctx, checked, known, true); err == nil {
			return slice, nil
		}
	}
	return reading, err
}

// takeAs is like [views.take], and former says whether the reader is a former deputy. sliced reports that some
// node treated her as one.
func (v *views) takeAs(ctx context.Context, checked *record.Set, known []record.Entry, former bool) (_ *record.Reading, sliced bool, _ error) {
	c, id := v.client, checked.ID()
	reading := record.NewReading(c.net, id, v.nonce)
	reading.Trust(checked)
	if reading.For(v.reader()); former {
		reading.AsFormerDeputy()
	}
	err := gather(ctx, c, round[wire.ViewReply]{
		what: "read the record", delivery: id,
		ask: func(ctx context.Context, node network.Peer) (wire.ViewReply, error) {
			reply, err := v.calls[node.ID].wait(ctx)
			if err != nil || known == nil || len(reply.Entries) > 0 {
				return reply, err
			}
			if _, err := c.store(ctx, node, id, known); err != nil {
				return reply, err
			}
			return v.expand(c.view(ctx, node, v.request(), v.have))
		},
		take: func(node network.Peer, reply wire.ViewReply) error {
			if known != nil && len(reply.Entries) == 0 {
				return errors.New("it denies a record that it was given")
			}
			if v.open != nil {
				v.open.proposals = append(v.open.proposals, reply.Open...)
			}
			err := reading.AddView(node.ID, reply.View, reply.Entries)
			sliced = sliced || errors.Is(err, record.ErrFormerDeputy)
			return err
		},
	})
	return reading, sliced, err
}

// mostListed bounds the records that a client keeps from its batches.
const mostListed = 64

// A Batch reads many records with one call to each node for every [wire.MaxViews].
// It is safe for concurrent use.
type Batch struct {
	client *Client
	nonce  custody.Nonce
	places map[delivery.ID]int
	read   sync.Map // the ids whose replies are used
	pages  []func() map[identity.ID]*pending[wire.ViewsReply]
}

// Batch prepares to read ids, best in their order. Each record holds every write
// that was done before this call. Its calls end soon after ctx does.
func (c *Client) Batch(ctx context.Context, ids []delivery.ID) *Batch {
	c = c.now()
	shelved := c.shelf.IDs()
	ids = slices.DeleteFunc(slices.Clone(ids), func(id delivery.ID) bool { return slices.Contains(shelved, id) })
	b := &Batch{client: c, nonce: newNonce(), places: make(map[delivery.ID]int, len(ids))}
	for i, id := range ids {
		b.places[id] = i
	}
	for page := range slices.Chunk(ids, wire.MaxViews) {
		b.pages = append(b.pages, sync.OnceValue(func() map[identity.ID]*pending[wire.ViewsReply] {
			calls, stop := begin(ctx, c, calling(c, wire.RecordViews, wire.ViewsRequest{Deliveries: page, Nonce: b.nonce, Share: true}))
			context.AfterFunc(ctx, stop)
			return calls
		}))
	}
	return b
}

// Read is like [Client.Read], for one of the batch's ids. A node whose reply failed or
// left it out is asked for it alone. So is every node, once the batch's epoch is over, and in a repeated
// read, since the same replies would fail in the same way. A record that is on the [Shelf] is read by itself.
//
// The next read of the delivery, such as that for its verdict, need not download or verify these entries again.
func (b *Batch) Read(ctx context.Context, id delivery.ID) (*record.Record, error) {
	at, batched := b.places[id]
	if _, again := b.read.LoadOrStore(id, true); again || !batched || b.client.now() != b.client {
		return b.client.Read(ctx, id)
	}
	page, place := b.pages[at/wire.MaxViews](), at%wire.MaxViews
	return b.client.readBrief(ctx, question{
		lastRead: b.client.unread(id), nonce: b.nonce, brief: true, remember: b.client.listed,
		early: func(ctx context.Context, node network.Peer) *wire.ViewReply {
			if reply, err := page[node.ID].wait(ctx); err == nil && place < len(reply.Views) {
				return &reply.Views[place]
			}
			return nil
		},
	})
}
