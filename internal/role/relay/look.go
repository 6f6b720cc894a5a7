package relay

import (
	"context"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/share"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
)

func (r *relay) serveListing(ctx context.Context, from identity.ID, request wire.ListingRequest) (wire.ListingReply, error) {
	reply, err := r.listingPiece(ctx, from, request)
	if err != nil {
		return wire.ListingReply{}, r.refusal(err)
	}
	return reply, nil
}

// listingPiece serves a piece of the listing to someone who views a delivery by a share link. The caller's pass
// gives no piece of the contents, and no parity.
func (r *relay) listingPiece(ctx context.Context, from identity.ID, request wire.ListingRequest) (reply wire.ListingReply, _ error) {
	look, err := statement.OpenPass(r.net, request.Pass, from)
	if err != nil {
		return reply, wire.Forbidden.Refuse(err.Error())
	} else if r.bars(look.Delivery, look.Link) {
		return reply, hold.ErrBarred
	}
	stored, a, notStored := r.lotsOf(look.Delivery)
	if notStored != nil {
		if a, err = r.keeper.Admitted(look.Delivery); err != nil {
			return reply, err
		}
	}
	if request.Index < 0 || request.Index >= a.Geometry.ListingPieces() {
		return reply, wire.Forbidden.Refuse("a pass is only for the listing")
	}
	if !a.Holders.IsZero() && transport.IsSpliced(ctx) {
		return reply, hold.ErrRestricted
	}
	lot, row := a.Geometry.Locate(request.Index)
	if notStored == nil {
		err = r.audit(ctx, share.Sender(a.Sender), stored, a, []custody.Spot{{Lot: lot, Row: row}}, func(_ int, head custody.Head, sealed []byte) error {
			reply.Lead, reply.Hashes = slices.Clone(sealed[:geometry.NonceBytes+a.Geometry.Span(request.Index).Length]), head.Pieces
			return nil
		})
	}
	if reply.Lead == nil {
		var leftOut bool
		if reply.Holders, leftOut = r.keeper.Refer(a.ID, lot); leftOut && len(reply.Holders) == 0 {
			return reply, hold.ErrRestricted
		}
	}
	return reply, err
}
