package recordnode

import (
	"cmp"
	"context"
	"fmt"

	"baton/internal/connect/transport"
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
	// A view of up to wholeViewBytes is never cut into shares. All nodes' copies then take a quarter of a second
	// on a slow connection, and no silent node costs a round trip.
	wholeViewBytes = 12 << 10
)

func (n *node) view(ctx context.Context, from identity.ID, request wire.ReadRequest) (wire.ViewReply, error) {
	if n.now().IsRecordNode(from) {
		from = cmp.Or(request.For, from)
	}
	reply, _, err := n.show(ctx, from, request)
	if len(request.Have) > 0 {
		have := map[wire.EntryName]bool{}
		for _, name := range request.Have {
			have[name] = true
		}
		reply.Abridge(func(name wire.EntryName) bool { return have[name] })
	}
	if request.Share {
		n.keepShare(&reply)
	}
	return reply, err
}

// keepShare leaves the node's own share of a large view, and names the rest.
func (n *node) keepShare(view *wire.ViewReply) {
	if record.Bytes(view.Entries) > wholeViewBytes {
		own, nodes := n.place()
		view.Abridge(func(name wire.EntryName) bool { return name.Share(nodes) != own })
	}
}

// show gives a stranger what it gives for a delivery that does not exist, and a
// recipient its slice and nothing beside it.
func (n *node) show(ctx context.Context, reader identity.ID, request wire.ReadRequest) (reply wire.ViewReply, _ *record.Set, _ error) {
	rs, err := n.store.replicaState(request.Delivery)
	if err != nil {
		return reply, nil, err
	}
	set, slice, err := n.store.seenBy(rs.Set, reader)
	if err != nil {
		return reply, nil, err
	} else if err := checkKnows(ctx, set); err != nil {
		return reply, nil, err
	} else if transport.IsNameless(ctx) && set.HasDeputiesOrVersions() {
		return reply, nil, wire.Unavailable.Refuse("this delivery has a deputy or another version, which takes a newer baton: upgrade yours, and run the same command again")
	}
	if set.Len() > 0 && set.Admitted().Format == statement.Format1 {
		reply.Held = rs.Held(n.store.clock.now())
	}
	if request.Open && slice == (identity.ID{}) && set.Len() > 0 && (set.Admitted().Sender == reader || set.Appointed(reader)) {
		open, err := n.store.withoutDismissed(rs)
		if err != nil {
			return reply, nil, err
		}
		reply.Open = open.Unsettled()
	}
	view := record.View{Delivery: request.Delivery, Nonce: request.Nonce, Slice: slice, Epoch: n.now().Epoch}
	if view.Slice != (identity.ID{}) {
		view.Checked = request.Check
		if view.Delivered, err = n.delivered(ctx, rs.Set, set, request.Check); err != nil {
			return reply, nil, err
		}
	}
	if request.Brief {
		reply.Entries, view.Digest = set.Brief()
	} else {
		reply.Entries, view.Digest = set.Entries(), set.Digest()
	}
	if len(request.Prior) > 0 {
		own := set.Prior(request.Brief)
		reply.Same = own.Agreeing(request.Nonce, request.Prior)
		reply.Entries = own.Outside(reply.Same)
	}
	reply.View = signed.Sign(n.key, n.net.ID, view)
	return reply, set, nil
}

// delivered reports whether the whole delivery is delivered, by the node's own copy or, with check, by a quorum's.
func (n *node) delivered(ctx context.Context, whole, slice *record.Set, check bool) (bool, error) {
	if !check {
		return slice.Record().Done() && whole.Summary().State == record.Delivered, nil
	}
	r, err := n.refresh(ctx, whole)
	return err == nil && r.State == record.Delivered, err
}

func (n *node) views(ctx context.Context, from identity.ID, request wire.ViewsRequest) (reply wire.ViewsReply, _ error) {
	if len(request.Deliveries) > wire.MaxViews {
		return reply, wire.Malformed.Refuse(fmt.Sprintf("at most %d views are asked for at once", wire.MaxViews))
	}
	if known, err := n.store.knows(from); err != nil || !known { // a stranger gets one signature a call
		return reply, err
	}
	for size := 0; len(reply.Views) < len(request.Deliveries) && size < viewsBytes; {
		view, _, err := n.show(ctx, from, wire.ReadRequest{Delivery: request.Deliveries[len(reply.Views)], Nonce: request.Nonce, Brief: true})
		if err != nil {
			return reply, err
		}
		if request.Share {
			n.keepShare(&view)
		}
		reply.Views, size = append(reply.Views, view), size+record.Bytes(view.Entries)
	}
	return reply, nil
}

func (n *node) list(ctx context.Context, from identity.ID, request wire.ListRequest) (wire.ListReply, error) {
	reply, err := n.store.list(from, request)
	if err != nil || request.Show == nil || len(reply.Deliveries) != 1 {
		return reply, err
	}
	view, set, err := n.show(ctx, from, wire.ReadRequest{Delivery: reply.Deliveries[0], Nonce: *request.Show, Brief: true})
	if err != nil {
		return reply, err
	}
	n.keepShare(&view)
	reply.Shown = &view
	return reply, n.enclose(&reply, from, set.Record())
}

// enclose adds what a recipient needs before it can ask a relay for anything.
func (n *node) enclose(reply *wire.ListReply, reader identity.ID, r *record.Record) (err error) {
	if r == nil || r.Certificate == nil || r.Release != nil || reader == r.Sender || r.Appointed(reader) || r.MayFetch(reader, r.Seal.LotRoots) != nil {
		return nil
	}
	g := r.Admitted.Geometry
	if g.Lots()*digest.Size <= wire.MaxEnclosedBytes {
		if reply.LotRoots, err = n.store.attachment(r.ID, r.Seal.LotRoots); err != nil {
			return err
		}
	}
	reply.Hints, err = n.firstHolders(r)
	return err
}
