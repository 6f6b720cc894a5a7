package quorum

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/mech/transport"
)

// Read returns a delivery's record. It holds every write that was done before
// the call, and no later read returns an older one. The error is of class
// [fault.NotFound] if a quorum knows no such delivery of the caller's.
func (c *Client) Read(ctx context.Context, id delivery.ID) (*record.Record, error) {
	reading, err := c.read(ctx, id, newNonce())
	if err != nil {
		return nil, err
	}
	if !reading.Union().Readable(c.key.ID()) {
		return nil, notFound(id)
	}
	_, r := reading.Answer()
	return r, nil
}

// Answer is a record node's read for reader, under the reader's nonce. It also
// returns the record, which is nil if there is none or reader may not see it.
func (c *Client) Answer(ctx context.Context, id delivery.ID, reader identity.ID, nonce custody.Nonce) (*record.Answer, *record.Record, error) {
	reading, err := c.read(ctx, id, nonce)
	if err != nil || !reading.Union().Readable(reader) {
		return nil, nil, err
	}
	answer, r := reading.Answer()
	return answer, r, nil
}

// ReadVia is [Client.Read] through the record node at addr, which may also be
// given by its id. That node can't change the answer or pass off an old one.
func (c *Client) ReadVia(ctx context.Context, addr string, id delivery.ID) (*record.Record, error) {
	at := slices.IndexFunc(c.net.Records, func(p network.Peer) bool { return p.Addr == addr || p.ID.String() == addr })
	if at < 0 {
		return nil, fault.Usage.Errorf("the network has no record node at %.100q", addr)
	}
	node, nonce := c.net.Records[at], newNonce()
	via, cancel := context.WithTimeout(ctx, roundTimeout+grace)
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
	r, err := answer.Open(c.net)
	if err == nil && (r == nil || answer.Delivery != id || answer.Nonce != nonce) {
		return nil, transport.Blame(node, fault.Integrity.Errorf("it gave the answer to another question"))
	}
	return r, transport.Blame(node, err)
}

func newNonce() (nonce custody.Nonce) {
	rand.Read(nonce[:])
	return nonce
}

// read gathers a quorum of views, and sees to it that a quorum has their union.
func (c *Client) read(ctx context.Context, id delivery.ID, nonce custody.Nonce) (*record.Reading, error) {
	reading, err := c.view(ctx, id, nonce, nil)
	if err != nil || !reading.Union().Readable(c.key.ID()) {
		return reading, err
	}
	if reading.Blind() {
		if reading, err = c.view(ctx, id, nonce, reading.Union().Entries()); err != nil {
			return nil, err
		}
	}
	return reading, c.writeBack(ctx, reading)
}

// view asks for the nodes' sets. Given what is known of the record, it teaches
// a node that shows nothing, and counts no empty view.
func (c *Client) view(ctx context.Context, id delivery.ID, nonce custody.Nonce, known []record.Entry) (*record.Reading, error) {
	reading, ask := record.NewReading(c.net, id, nonce), calling(c, wire.RecordView, wire.ReadRequest{Delivery: id, Nonce: nonce})
	return reading, gather(ctx, c, round[wire.ViewReply]{
		what: "read the record", delivery: id,
		ask: func(ctx context.Context, node network.Peer) (wire.ViewReply, error) {
			reply, err := ask(ctx, node)
			if err != nil || known == nil || len(reply.Entries) > 0 {
				return reply, err
			}
			if _, err := c.store(ctx, node, id, known); err != nil {
				return reply, err
			}
			return ask(ctx, node)
		},
		take: func(node network.Peer, reply wire.ViewReply) error {
			if known != nil && len(reply.Entries) == 0 {
				return errors.New("it denies a record that it was given")
			}
			return reading.AddView(node.ID, reply.View, reply.Entries)
		},
	})
}

func (c *Client) writeBack(ctx context.Context, reading *record.Reading) error {
	whole := map[identity.ID]bool{}
	for _, node := range c.net.Records {
		if reading.Whole(node.ID) {
			whole[node.ID] = true
		}
	}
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
