package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/share"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/remote/announce"
	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
)

func (r *relay) serveCustody(ctx context.Context, from identity.ID, request wire.CustodyRequest) (wire.CustodyReply, error) {
	reply, err := r.custody(ctx, from, request)
	// A release may have come meanwhile, and the lots that it has deleted must not pass for lost.
	if err = cmp.Or(r.releases.refusal(request.Delivery), err); err != nil {
		return wire.CustodyReply{}, r.refusal(err)
	}
	return reply, nil
}

func (r *relay) custody(ctx context.Context, from identity.ID, request wire.CustodyRequest) (reply wire.CustodyReply, err error) {
	stored, a, err := r.lotsOf(request.Delivery)
	if err != nil {
		return reply, err
	}
	payer, isUser, err := r.admitAsker(ctx, a, from, request)
	if err == nil && isUser { // most users ask for no proof, so the relay checks a sample of its rows for them
		err = r.withPiece(ctx, payer, a, func(sealed []byte) (err error) {
			reply.Unread, err = stored.SpotCheck(ctx, r.net.Timers.Probe/2, sealed)
			return err
		})
	}
	if err != nil {
		return reply, err
	}
	r.announcer.Probed(a.ID, from)
	// Filling is read first, so that a lot which is signed meanwhile is in Filling or in the record.
	reply.Filling = indexes(stored.Filling())
	var record custody.Record
	for range 2 { // a lot that is repaired between its proof and the record would fail the audit
		if reply.Proofs, err = r.prove(ctx, payer, stored, a, request.Spots); err != nil {
			return reply, err
		}
		if record, err = stored.Record(); err != nil {
			return reply, err
		}
		if provesAll(record, request.Spots, reply.Proofs) {
			break
		}
	}
	reply.Remnants = stored.Remnants()
	reply.Remnants = reply.Remnants[:min(len(reply.Remnants), wire.MaxRemnants)]
	if record.Seq == 0 && reply.Filling.Len() == 0 && len(reply.Remnants) == 0 {
		return reply, lotstore.ErrAbsent
	}
	if from == a.Sender {
		reply.Placements = codec.List[custody.Placement](r.placements.all(a.ID))
	}
	read := stored.ReadAge()
	if reply.Overdue = r.isOverdue(read); read.Known {
		reply.ReadAge = &read.Age
	}
	reply.Record, reply.Draining, reply.Placement = r.sign(record, request.Nonce), r.drain.active() || reply.Overdue, r.placement(a.ID)
	reply.Shed, reply.AboveCapacity = r.shedLots(a.ID), r.overCapacity() > 0
	return reply, nil
}

// provesAll reports whether each spot in one of record's lots has a proof.
func provesAll(record custody.Record, spots []custody.Spot, proofs []custody.Proof) bool {
	for i, spot := range spots {
		if record.Lots.Has(spot.Lot) && proofs[i].Slice == nil {
			return false
		}
	}
	return true
}

var errServesNoUser = wire.Unavailable.Refuse("the relay serves this delivery only to other relays just now")

// admitAsker returns who pays for a request's audits. It fails for a user, and for a record node, unless a user could fetch from the relay.
func (r *relay) admitAsker(ctx context.Context, a *statement.Admitted, from identity.ID, request wire.CustodyRequest) (payer share.Account, isUser bool, err error) {
	if r.net.Newest().IsRecordNode(from) {
		return r.volunteer(from), false, r.servesUsers(a)
	}
	isRelay, err := r.mayRead(ctx, a, from, &request.Ticket)
	if payer = r.reader(a, from, isRelay); err != nil || isRelay {
		return payer, false, err
	}
	return payer, true, r.servesUsers(a)
}

func (r *relay) servesUsers(a *statement.Admitted) error {
	if self, _ := r.follower.Roster().Get(r.node.Key.ID()); !a.Holders.IsZero() && self.OutboundOnly() || r.drain.onlyRelays.Load() {
		return errServesNoUser
	}
	return nil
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
	record.Boot, record.Seq, record.Nonce = r.boot, r.life.counterAt(record.Seq), nonce
	return signed.Sign(r.node.Key, r.net.ID, record)
}

// prove reads each audited spot from the disk, and returns the proofs.
func (r *relay) prove(ctx context.Context, from share.Account, stored *lotstore.DeliveryLots, a *statement.Admitted, spots []custody.Spot) ([]custody.Proof, error) {
	if len(spots) > wire.MaxSpots || slices.ContainsFunc(spots, func(s custody.Spot) bool {
		return !a.Geometry.HasPiece(s.Lot, s.Row) || s.Slice < 0 || s.Slice >= merkle.Slices(a.Geometry.SealedBytes())
	}) {
		return nil, wire.Malformed.Refuse("too many spots, or one outside the delivery")
	}
	proofs := make([]custody.Proof, len(spots))
	return proofs, r.audit(ctx, from, stored, a, spots, func(i int, head custody.Head, sealed []byte) (err error) {
		proofs[i].Head = head
		proofs[i].Slice, _, err = merkle.ProveSlice(sealed, spots[i].Slice)
		return err
	})
}

// audit reads and checks each spot's piece, and shows it to prove. It leaves out a lot
// that is absent or turns out to be damaged.
func (r *relay) audit(ctx context.Context, from share.Account, stored *lotstore.DeliveryLots, a *statement.Admitted, spots []custody.Spot,
	prove func(spot int, head custody.Head, sealed []byte) error,
) error {
	if len(spots) == 0 {
		return nil
	}
	return r.withPiece(ctx, from, a, func(sealed []byte) error {
		for i, spot := range spots {
			lot := stored.Lot(spot.Lot)
			if lot == nil {
				continue
			}
			head, err := lot.Verify(spot.Row, sealed)
			if err == nil {
				err = prove(i, head, sealed)
			}
			if err != nil && !errors.Is(err, lotstore.ErrAbsent) && !errors.Is(err, lotstore.ErrDamaged) {
				return err
			}
		}
		return nil
	})
}

// withPiece lends use a buffer for one piece, when it is that account's turn to audit.
func (r *relay) withPiece(ctx context.Context, from share.Account, a *statement.Admitted, use func(sealed []byte) error) error {
	size := a.Geometry.SealedBytes()
	leave, err := r.audits.enter(ctx, from, buffer.RoundUp(size))
	if err != nil {
		return err
	}
	defer leave()
	sealed, err := r.pool.Get(ctx, size)
	if err != nil {
		return err
	}
	defer r.pool.Put(sealed)
	return use(sealed)
}

// announcement returns the relay's record on a delivery, for its keepers.
func (r *relay) announcement(id delivery.ID) (statement.Grant, signed.Message, error) {
	stored, a, err := r.lotsOf(id)
	var record custody.Record
	if err == nil {
		record, err = stored.Record()
	}
	switch {
	case errors.Is(err, lotstore.ErrAbsent), wire.Released.Has(err), err == nil && record.Seq == 0:
		return statement.Grant{}, signed.Message{}, announce.ErrNothingHeld
	case err != nil:
		return statement.Grant{}, signed.Message{}, err
	}
	return a.Grant, r.sign(record, custody.Nonce{}), nil
}
