package relay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/hold"
	"baton/internal/remote/lookup"
	"baton/internal/storage/lotstore"
	"baton/internal/system/wait"
)

// repairDamaged repairs the relay's damaged lots in place. Each try reads them, so lots that can't be repaired are
// tried ever more rarely.
func (r *relay) repairDamaged(ctx context.Context) error {
	pauses := wait.Backoff{First: r.net.Timers.Probe, Longest: r.net.Timers.Audit}
	for pause := pauses.Next(); wait.Sleep(ctx, leastSweep) == nil; {
		var again <-chan time.Time
		if r.store.Usage().Damaged > 0 {
			again = time.After(pause)
		}
		select {
		case <-r.damaged:
			pauses.Reset()
			pause = pauses.Next()
		case <-again:
			pause = pauses.Next()
		case <-ctx.Done():
		}
		surveyed := -1 // the count of withdrawn lots at the last survey
		survey := func() {
			if lost := r.store.Usage().Lost; lost != surveyed {
				surveyed = lost
				r.surveyDamage(ctx)
			}
		}
		for _, id := range r.store.Deliveries() {
			r.repairDelivery(ctx, id, survey)
		}
	}
	return nil
}

// surveyDamage finds the bad rows of lots that are newly damaged. Until then no verdict can call them lost.
func (r *relay) surveyDamage(ctx context.Context) {
	for _, id := range r.store.Deliveries() {
		stored, a, err := r.lotsOf(id)
		if err != nil {
			continue
		}
		for _, lot := range stored.Damaged() {
			if sealed, err := r.pool.Get(ctx, a.Geometry.SealedBytes()); err == nil {
				_ = lot.Survey(sealed) // after an error, the next round tries again
				r.pool.Put(sealed)
			}
		}
	}
}

// repairDelivery repairs a delivery's damaged lots. It calls survey before each lot, since repair is slow and
// finds more damage.
func (r *relay) repairDelivery(ctx context.Context, id delivery.ID, survey func()) {
	stored, a, err := r.lotsOf(id)
	if errors.Is(err, lotstore.ErrNoGrant) {
		if a = r.askForGrant(ctx, id); a == nil {
			return
		}
		a = stored.Learn(a)
		r.surveyDamage(ctx)
	} else if err != nil {
		return
	}
	// Keepers name no damaged lots, so where they know of too few others, every relay is asked.
	everyone := sync.OnceValue(func() lookup.Holders {
		found, err := r.finder(a).AskAll(ctx, r.follower.Roster())
		r.refused(id, err)
		return found
	})
	for _, lot := range stored.Damaged() {
		survey()
		stripe := a.Geometry.Stripe(lot.Index())
		err := r.repairLot(ctx, lot, byColumn(a, stripe, r.findStripe(ctx, a, stripe)))
		if fault.Later.Has(err) || errors.Is(err, lotstore.ErrDamaged) {
			err = r.repairLot(ctx, lot, byColumn(a, stripe, everyone()))
		}
		if err != nil {
			r.log.Debug("could not heal a lot", "delivery", id.Short(), "lot", lot.Index(), "err", err)
		}
	}
}

// askForGrant fetches a delivery's grant from its keepers, or returns nil if none has it.
func (r *relay) askForGrant(ctx context.Context, id delivery.ID) *statement.Admitted {
	relays := r.follower.Roster() // the delivery's format is not known yet
	keepers := relays.Keepers(id)
	if upgraded := relays.Taking(delivery.NewestFormat); upgraded != relays {
		keepers = append(upgraded.Keepers(id), keepers...)
	}
	for _, keeper := range keepers {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		reply, err := transport.Do(ctx, r.peers, keeper.Peer(), wire.Grant, wire.GrantRequest{Delivery: id})
		cancel()
		if r.refused(id, err); err != nil || reply.Grant.ID() != id {
			continue
		}
		if a, err := r.admitted(reply.Grant); err == nil {
			return a
		}
	}
	return nil
}

// repairLot repairs one lot with rows from other relays. holders lists the holders of the lot's stripe, by column.
func (r *relay) repairLot(ctx context.Context, lot *lotstore.Lot, holders [][]network.Peer) error {
	a := lot.Admitted()
	stripe := a.Geometry.Stripe(lot.Index())
	sealed, err := r.pool.Get(ctx, a.Geometry.SealedBytes())
	if err != nil {
		return err
	}
	defer r.pool.Put(sealed)
	err = lot.RepairInPlace(sealed, lotstore.Source{
		Piece: func(row int) error { return r.fetchRow(ctx, lot, row, holders, sealed) },
		Roots: func() (signed.Message, error) { return r.askForRoots(ctx, a, stripe, holders) },
	})
	if err == nil {
		r.metrics.repairs.WithLabelValues("healed").Inc()
	}
	return err
}

// fetchRow has the machine get a row from each holder in turn, and at last from the rest of
// the stripe. It strikes the holders that fail off the list.
func (r *relay) fetchRow(ctx context.Context, lot *lotstore.Lot, row int, holders [][]network.Peer, sealed []byte) error {
	a := lot.Admitted()
	own := a.Geometry.Column(lot.Index())
	head, headErr := lot.Head()
	for {
		fetch := hold.Fetch{Delivery: a, Piece: frame.Piece{Lot: frame.Lot{Delivery: a.ID, Index: lot.Index()}, Row: row}, Stripe: slices.Clone(holders)}
		if len(holders[own]) > 0 {
			fetch.Stripe = make([][]network.Peer, len(holders))
			fetch.Stripe[own] = holders[own][:1]
		}
		r.host.Post(fetch)
		select {
		case piece := <-r.fetched:
			if copy(sealed, piece) > 0 && (headErr != nil || merkle.Piece(piece) == head.Pieces[row]) {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		if len(holders[own]) == 0 {
			return fault.Later.Errorf("row %d can be neither copied nor rebuilt", row)
		}
		holders[own] = holders[own][1:]
	}
}

// askForRoots returns a stripe's signed roots, which come with an audit of any of its lots.
func (r *relay) askForRoots(ctx context.Context, a *statement.Admitted, stripe int, holders [][]network.Peer) (signed.Message, error) {
	for column, peers := range holders {
		spot := custody.Spot{Lot: a.Geometry.Lot(stripe, column)}
		for _, peer := range peers {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			var reply wire.CustodyReply
			if peer, ok := r.locate(ctx, peer); ok { // a peer that fails gives no proof
				reply, _ = transport.Do(ctx, r.peers, peer, wire.Custody, wire.CustodyRequest{Delivery: a.ID, Spots: []custody.Spot{spot}})
			}
			if cancel(); len(reply.Proofs) > 0 && reply.Proofs[0].Check(a, spot) == nil {
				return reply.Proofs[0].Head.Roots, nil
			}
		}
	}
	return signed.Message{}, fault.Later.Errorf("no holder gave the roots of stripe %d", stripe)
}
