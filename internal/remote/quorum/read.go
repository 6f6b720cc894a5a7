package quorum

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
)

// Read returns a delivery's record. It holds every write that was done before the call, and no later read returns
// an older one. The error is of class [fault.NotFound] if a quorum knows no such delivery of the caller's.
//
// Entries that the client has from its last read, or on its [Shelf], are not downloaded again.
func (c *Client) Read(ctx context.Context, id delivery.ID) (*record.Record, error) {
	c = c.now()
	return c.readBrief(ctx, question{lastRead: c.lastRead(id), nonce: newNonce(), brief: true, remember: c.shown})
}

// Refresh is like [Client.Read], for a caller who has checked some of the record.
func (c *Client) Refresh(ctx context.Context, checked *record.Set) (*record.Record, error) {
	c = c.now()
	return c.readBrief(ctx, question{lastRead: lastRead{checked: checked}, nonce: newNonce(), brief: true})
}

// RefreshFor is like [Client.Refresh], for a record node that reads what user may see. A slice may not show as
// [record.Delivered] even if the delivery is.
func (c *Client) RefreshFor(ctx context.Context, checked *record.Set, user identity.ID) (*record.Record, error) {
	c = c.now()
	return c.readBrief(ctx, question{lastRead: lastRead{checked: checked}, nonce: newNonce(), brief: true, behalf: user, rough: true})
}

// Prove is like [Client.Read], for a record with every statement, and a proof.
func (c *Client) Prove(ctx context.Context, id delivery.ID) (*record.Record, error) {
	c = c.now()
	reading, err := c.readWhole(ctx, question{lastRead: c.lastRead(id), nonce: newNonce(), remember: c.shown})
	if err != nil {
		return nil, err
	}
	if !reading.Union().Readable(c.key.ID()) {
		return nil, notFound(id)
	}
	_, r := reading.Answer()
	return r, nil
}

// Answer is a record node's read for reader, under the reader's nonce. It is nil
// if there is no record, or reader may not see it.
func (c *Client) Answer(ctx context.Context, checked *record.Set, reader identity.ID, nonce custody.Nonce) (*record.Answer, error) {
	c = c.now()
	reading, err := c.readWhole(ctx, question{lastRead: lastRead{checked: checked}, nonce: nonce, behalf: reader})
	if err != nil || !reading.Union().Readable(reader) {
		return nil, err
	}
	answer, _ := reading.Answer()
	return answer, nil
}

// ReadVia is [Client.Read] through the record node at addr, which may also be
// given by its id. That node can't change the answer or pass off an old one.
func (c *Client) ReadVia(ctx context.Context, addr string, id delivery.ID) (*record.Record, error) {
	c = c.now()
	at := slices.IndexFunc(c.net.Records, func(p network.Peer) bool { return p.Addr == addr || p.ID.String() == addr })
	if at < 0 {
		if chain.Seek(ctx, c.client, c.net); c.now() != c {
			return nil, chain.ErrMoved
		}
		return nil, fault.Usage.Errorf("the network has no record node at %.100q", addr)
	}
	r, err := c.readVia(ctx, c.net.Records[at], id)
	if err == nil && r.Straddles() {
		return c.readVia(ctx, c.net.Records[at], id)
	}
	return r, err
}

func (c *Client) readVia(ctx context.Context, node network.Peer, id delivery.ID) (*record.Record, error) {
	nonce := newNonce()
	via, cancel := transport.WhileMoving(ctx, roundTimeout+grace)
	defer cancel()
	answer, err := do(via, c, node, wire.RecordRead, wire.ReadRequest{Delivery: id, Nonce: nonce})
	if wire.Unknown.Has(err) {
		if _, err := c.Read(ctx, id); err != nil { // only a quorum can say that there is none
			return nil, err
		}
		return nil, fault.Later.Wrap(transport.Blame(node, errors.New("it denies a record that a quorum has")))
	}
	if err != nil {
		return nil, fault.Later.Wrap(err)
	}
	if len(answer.Chain) != int(c.net.Epoch) { // its quorum must be of the reader's epoch
		return nil, fault.Later.Wrap(transport.Blame(node, errors.New("its answer is of another epoch")))
	}
	var r *record.Record
	err = excused(ctx, func() (err error) { r, err = answer.Open(c.net); return err })
	if err == nil && (r == nil || answer.Delivery != id || answer.Nonce != nonce || !r.IsFor(c.key.ID())) {
		return nil, transport.Blame(node, fault.Integrity.Errorf("it gave the answer to another question"))
	}
	return r, transport.Blame(node, err)
}

func newNonce() (nonce custody.Nonce) {
	rand.Read(nonce[:])
	return nonce
}

func (c *Client) readBrief(ctx context.Context, q question) (*record.Record, error) {
	v := c.askViews(ctx, q)
	defer v.stop()
	reading, err := v.gather(ctx)
	if err != nil {
		return nil, err
	}
	if !reading.Union().Readable(v.reader()) {
		return nil, notFound(q.checked.ID())
	}
	if err := v.date(ctx, reading); err != nil {
		return nil, err
	}
	if len(c.whole(reading)) < c.net.Quorum() { // also for the timestamps that have just come
		if err := v.spread(ctx, reading); err != nil {
			return nil, err
		}
	}
	if q.open != nil {
		q.open.set = reading.Union()
	}
	if q.remember != nil {
		q.remember.Add(q.checked.ID(), v.after(reading))
	}
	return reading.Record(), nil
}

// readWhole gathers a quorum of views, and a quorum's signatures for their union.
func (c *Client) readWhole(ctx context.Context, q question) (*record.Reading, error) {
	v := c.askViews(ctx, q)
	defer v.stop()
	reading, err := v.gather(ctx)
	if err != nil || !reading.Union().Readable(v.reader()) {
		return reading, err
	}
	if err := v.date(ctx, reading); err != nil {
		return reading, err
	}
	if q.remember != nil {
		q.remember.Add(q.checked.ID(), v.after(reading))
	}
	return reading, c.writeBack(ctx, reading)
}

// date fetches the timestamps that reading lacks. That can take two rounds, since some timestamps on a claim may
// show that more are needed.
func (v *views) date(ctx context.Context, reading *record.Reading) error {
	for round := 0; round < 2 && len(reading.Union().ToDate()) > 0; round++ {
		if err := v.spread(ctx, reading); err != nil {
			return err
		}
	}
	return nil
}

// whole returns the nodes whose views held all that was read.
func (c *Client) whole(reading *record.Reading) map[identity.ID]bool {
	whole := map[identity.ID]bool{}
	for _, node := range c.net.Records {
		if reading.Whole(node.ID) {
			whole[node.ID] = true
		}
	}
	return whole
}

func (c *Client) writeBack(ctx context.Context, reading *record.Reading) error {
	whole := c.whole(reading)
	if len(whole) >= c.net.Quorum() {
		return nil
	}
	id, entries := reading.Union().ID(), reading.Union().Entries()
	return gather(ctx, c, round[wire.WriteReply]{
		what: "write back the record", delivery: id,
		ask: func(ctx context.Context, node network.Peer) (wire.WriteReply, error) {
			if whole[node.ID] {
				return wire.WriteReply{}, nil
			}
			return c.store(ctx, node, id, entries)
		},
		take: func(node network.Peer, reply wire.WriteReply) error {
			if !whole[node.ID] {
				reading.AddStored(reply.Stored)
			}
			return nil
		},
	})
}
