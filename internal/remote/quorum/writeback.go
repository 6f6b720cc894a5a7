package quorum

import (
	"context"

	"baton/internal/core/digest"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// wholeWriteBytes take a slow link a second to send to every node.
const wholeWriteBytes = 48 << 10

// writeBack has a quorum sign for all that was read.
func (v *views) writeBack(ctx context.Context, reading *record.Reading) error {
	c := v.client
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
			if record.Bytes(entries) > wholeWriteBytes {
				if reply, err := v.storeRest(ctx, node, entries); err == nil {
					return reply, nil
				} // the node is of an earlier release, or has replaced an entry since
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

// storeRest is [Client.store] that only names the entries which the node has shown.
func (v *views) storeRest(ctx context.Context, node network.Peer, entries []record.Entry) (none wire.WriteReply, _ error) {
	view, err := v.calls[node.ID].wait(ctx)
	if err != nil {
		return none, err
	}
	shown := map[digest.Hash]record.Entry{}
	for _, e := range view.Entries {
		shown[e.Statement.Hash()] = e
	}
	c, request := v.client, wire.WriteRestRequest{Delivery: v.checked.ID()}
	for _, e := range entries {
		if own, has := shown[e.Statement.Hash()]; has { // perhaps with other votes
			request.Named = append(request.Named, wire.NameOf(own))
		} else {
			request.Entries = append(request.Entries, e)
		}
	}
	reply, err := do(ctx, c, node, wire.RecordWriteRest, request)
	if err != nil {
		return none, err
	}
	return reply, record.CheckVote(c.net, reply.Stored, node.ID, record.Stored{Delivery: request.Delivery, Digest: record.Digest(entries), Epoch: c.net.Epoch})
}
