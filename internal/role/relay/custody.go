package relay

import (
	"context"
	"errors"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/share"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/buffer"
	"baton/internal/mech/lotstore"
)

func (r *relay) serveCustody(ctx context.Context, from identity.ID, request wire.CustodyRequest) (wire.CustodyReply, error) {
	reply, err := r.custody(ctx, from, request)
	if err != nil {
		return wire.CustodyReply{}, r.refusal(err)
	}
	return reply, nil
}

func (r *relay) custody(ctx context.Context, from identity.ID, request wire.CustodyRequest) (reply wire.CustodyReply, err error) {
	shelf, a, err := r.shelf(request.Delivery)
	if err != nil {
		return reply, err
	}
	isRelay, err := r.mayRead(ctx, a, from, &request.Ticket)
	if err != nil {
		return reply, err
	}
	r.announcer.Probed(a.ID, from)
	// Filling is read first, so that a lot which is signed meanwhile is in one of the two.
	reply.Filling = indexes(shelf.Filling())
	if reply.Proofs, err = r.prove(ctx, r.reader(a, from, isRelay), shelf, a, request.Spots); err != nil {
		return reply, err
	}
	record, err := shelf.Record()
	if err != nil {
		return reply, err
	}
	if record.Seq == 0 && reply.Filling.Len() == 0 {
		return reply, lotstore.ErrAbsent
	}
	reply.Record, reply.Draining = r.sign(record, request.Nonce), r.drain.active()
	return reply, nil
}

func indexes(lots []*lotstore.Lot) delivery.LotSet {
	return delivery.CollectLots(func(yield func(int) bool) {
		for _, lot := range lots {
			if !yield(lot.Index()) {
				return
			}
		}
	})
}

func (r *relay) sign(record custody.Record, nonce custody.Nonce) signed.Message {
	record.Boot, record.Nonce = r.boot, nonce
	return signed.Sign(r.node.Key, r.net.ID, record)
}

// prove answers each spot from the disk. A lot that is absent or turns out to be
// damaged gets an empty proof.
func (r *relay) prove(ctx context.Context, from share.Account, shelf *lotstore.Shelf, a *statement.Admitted, spots []custody.Spot) ([]custody.Proof, error) {
	if len(spots) == 0 {
		return nil, nil
	}
	size := a.Geometry.SealedBytes()
	if len(spots) > wire.MaxSpots || slices.ContainsFunc(spots, func(s custody.Spot) bool {
		return !a.Geometry.HasPiece(s.Lot, s.Row) || s.Slice < 0 || s.Slice >= merkle.Slices(size)
	}) {
		return nil, wire.Malformed.Refuse("too many spots, or one outside the delivery")
	}
	leave, err := r.audits.enter(ctx, from, wire.Receiving, buffer.RoundUp(size))
	if err != nil {
		return nil, err
	}
	defer leave()
	sealed, err := r.pool.Get(ctx, size)
	if err != nil {
		return nil, err
	}
	defer r.pool.Put(sealed)
	proofs := make([]custody.Proof, len(spots))
	for i, spot := range spots {
		proof, err := proveSpot(shelf.Lot(spot.Lot), spot, sealed)
		if err == nil {
			proofs[i] = proof
		} else if !errors.Is(err, lotstore.ErrAbsent) && !errors.Is(err, lotstore.ErrDamaged) {
			return nil, err
		}
	}
	return proofs, nil
}

func proveSpot(lot *lotstore.Lot, spot custody.Spot, sealed []byte) (proof custody.Proof, err error) {
	if lot == nil {
		return proof, lotstore.ErrAbsent
	}
	if proof.Head, err = lot.Verify(spot.Row, sealed); err == nil {
		proof.Slice, _, err = merkle.ProveSlice(sealed, spot.Slice)
	}
	return proof, err
}

// announcement returns the relay's record on a delivery, for its keepers.
func (r *relay) announcement(id delivery.ID) (statement.Grant, signed.Message, bool) {
	shelf, a, err := r.shelf(id)
	if err != nil {
		return statement.Grant{}, signed.Message{}, false
	}
	record, err := shelf.Record()
	return a.Grant, r.sign(record, custody.Nonce{}), err == nil && record.Seq > 0
}
