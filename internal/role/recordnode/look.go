package recordnode

import (
	"context"
	"errors"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

func (n *node) openLook(from identity.ID, m signed.Message) (statement.Look, error) {
	look, err := signed.Open[statement.Look](m, n.net.ID)
	if err != nil || look.Link != m.Author.ID() || look.Looker != from {
		return look, wire.Malformed.Refuse("the link's key has not signed that for this caller")
	}
	return look, nil
}

// look gives whoever has an unused link the listing's key, and a pass for its pieces. It stores nothing.
func (n *node) look(ctx context.Context, from identity.ID, request wire.LookRequest) (reply wire.LookReply, _ error) {
	look, err := n.openLook(from, request.Look)
	if err != nil {
		return reply, err
	}
	rs, err := n.store.replicaState(look.Delivery)
	if err != nil {
		return reply, err
	}
	if _, err := n.unused(rs.Set.Record(), look); err != nil { // so a stranger can't set five nodes to work
		return reply, err
	} else if err := checkKnows(ctx, rs.Set); err != nil {
		return reply, err
	}
	r, err := n.refresh(ctx, rs.Set) // a claim or a revocation may be on a quorum without this node
	if err != nil {
		return reply, err
	}
	line, err := n.unused(r, look)
	if err != nil {
		return reply, err
	} else if r.Certificate == nil {
		return reply, wire.Busy.Refuse("the sender is still uploading")
	}
	reply.Pass, reply.Page = signed.Sign(n.key, n.net.ID, look), line.Page
	reply.Entries, reply.From = rs.Set.Cover(look.Link)
	reply.Widenings = r.Widenings[:min(len(r.Widenings), wire.MaxLookWidenings)]
	if at := r.LinkLapses(line); !at.IsZero() {
		reply.Lapses = at.UnixMilli()
	}
	for _, keeper := range n.registry.Roster().Taking(r.Admitted.Format).Keepers(look.Delivery) {
		reply.Keepers = append(reply.Keepers, keeper.Peer())
	}
	if reply.ListingKey, err = n.store.attachment(look.Delivery, line.ListingKey); err == nil && request.LotRoots {
		reply.LotRoots, err = n.store.attachment(look.Delivery, r.Seal.LotRoots)
	}
	return reply, err
}

func (n *node) unused(r *record.Record, look statement.Look) (record.Recipient, error) {
	line, err := r.Unused(look.Link, time.Now())
	if errors.Is(err, record.ErrContext) {
		return line, errNotYours
	} else if err != nil {
		return line, err
	}
	return line, n.checkClaim(r, look.Link, look.Looker)
}

// refresh reads the whole record from a quorum.
func (n *node) refresh(ctx context.Context, own *record.Set) (*record.Record, error) {
	r, err := n.quorum.Refresh(ctx, own)
	if err != nil { // the error's text may mention other recipients
		return nil, wire.Unavailable.Refuse("the record node can't reach a quorum")
	}
	return r, nil
}
