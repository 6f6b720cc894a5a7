package recordnode

import (
	"context"
	"fmt"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

const (
	// viewsBytes ends a reply of several views. The caller asks for the rest one by one.
	viewsBytes = 2 << 20
	// firstFlightBytes is what a new TCP connection sends without waiting.
	firstFlightBytes = 14 << 10
)

func (n *node) view(_ context.Context, from identity.ID, request wire.ReadRequest) (wire.ViewReply, error) {
	reply, _, err := n.show(from, request)
	return reply, err
}

// show gives a stranger what it gives for a delivery that does not exist.
func (n *node) show(reader identity.ID, request wire.ReadRequest) (reply wire.ViewReply, _ *record.Set, _ error) {
	b, err := n.store.ballot(request.Delivery)
	if err != nil {
		return reply, nil, err
	}
	set := b.Set
	if !set.Readable(reader) {
		set = record.NewSet(n.net, request.Delivery)
	} else if set.Admitted().Format == statement.Format1 {
		reply.Held = b.Held(n.store.clock.now())
	}
	view := record.View{Delivery: request.Delivery, Nonce: request.Nonce}
	if request.Brief {
		reply.Entries, view.Digest = set.Brief()
	} else {
		reply.Entries, view.Digest = set.Entries(), set.Digest()
	}
	reply.View = signed.Sign(n.key, n.net.ID, view)
	return reply, set, nil
}

func (n *node) views(_ context.Context, from identity.ID, request wire.ViewsRequest) (reply wire.ViewsReply, _ error) {
	if len(request.Deliveries) > wire.MaxViews {
		return reply, wire.Malformed.Refuse(fmt.Sprintf("at most %d views are asked for at once", wire.MaxViews))
	}
	if known, err := n.store.knows(from); err != nil || !known { // a stranger gets one signature a call
		return reply, err
	}
	for size := 0; len(reply.Views) < len(request.Deliveries) && size < viewsBytes; {
		view, _, err := n.show(from, wire.ReadRequest{Delivery: request.Deliveries[len(reply.Views)], Nonce: request.Nonce, Brief: true})
		if err != nil {
			return reply, err
		}
		reply.Views, size = append(reply.Views, view), size+record.Bytes(view.Entries)
	}
	return reply, nil
}

func (n *node) list(_ context.Context, from identity.ID, request wire.ListRequest) (wire.ListReply, error) {
	reply, err := n.store.list(from, request)
	if err != nil || request.Show == nil || len(reply.Deliveries) != 1 {
		return reply, err
	}
	view, set, err := n.show(from, wire.ReadRequest{Delivery: reply.Deliveries[0], Nonce: *request.Show, Brief: true})
	if err != nil {
		return reply, err
	}
	reply.Shown = &view
	reply.Attachments, err = n.enclosures(from, set.Record(), firstFlightBytes-len(codec.Encode(reply)))
	return reply, err
}

// enclosures returns those of the attachments that a recipient asks for next which
// fit into room.
func (n *node) enclosures(reader identity.ID, r *record.Record, room int) (enclosed [][]byte, _ error) {
	if r == nil || r.Certificate == nil || r.Release != nil {
		return nil, nil
	}
	for _, hash := range []digest.Hash{r.Seal.LotRoots, r.Certificate.Receipts} {
		if room <= 0 || r.MayFetch(reader, hash) != nil {
			break
		}
		data, err := n.store.attachment(r.ID, hash)
		if err != nil {
			return nil, err
		}
		if data != nil && len(data) <= room {
			enclosed, room = append(enclosed, data), room-len(data)
		}
	}
	return enclosed, nil
}
