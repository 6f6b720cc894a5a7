package relay

import (
	"context"
	"errors"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
)

// heal mends the relay's damaged lots in place. Each try reads them, so those
// that can't be mended are tried ever more rarely.
func (r *relay) heal(ctx context.Context) error {
	for pause := r.net.Timers.Probe; progress.Sleep(ctx, leastSweep) == nil; {
		var again <-chan time.Time
		if r.store.Usage().Damaged > 0 {
			again = time.After(pause)
		}
		select {
		case <-r.mender.damaged:
			pause = r.net.Timers.Probe
		case <-again:
			pause = min(2*pause, r.net.Timers.Audit)
		case <-ctx.Done():
		}
		for _, id := range r.store.Deliveries() {
			r.healShelf(ctx, id)
		}
	}
	return nil
}

func (r *relay) healShelf(ctx context.Context, id delivery.ID) {
	shelf, a, err := r.shelf(id)
	if errors.Is(err, lotstore.ErrAbsent) && shelf != nil && len(shelf.Damaged()) > 0 {
		if a = r.askForGrant(ctx, id); a == nil {
			return
		}
		a = shelf.Learn(a)
	} else if err != nil {
		return
	}
	for _, lot := range shelf.Damaged() {
		if err := r.healLot(ctx, a, lot); err != nil {
			r.log.Debug("could not heal a lot", "delivery", id.Short(), "lot", lot.Index(), "err", err)
		}
	}
}

// askForGrant returns nil if no keeper of the delivery has it.
func (r *relay) askForGrant(ctx context.Context, id delivery.ID) *statement.Admitted {
	for _, keeper := range r.follower.Roster().Keepers(id) {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		reply, err := transport.Do(ctx, r.client, keeper.Peer(), wire.Grant, wire.GrantRequest{Delivery: id})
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

func (r *relay) healLot(ctx context.Context, a *statement.Admitted, lot *lotstore.Lot) error {
	index := a.Geometry.Stripe(lot.Index())
	found := r.findStripe(ctx, a, index)
	return r.mender.alone(ctx, func() error {
		sealed, err := r.pool.Get(ctx, a.Geometry.SealedBytes())
		if err != nil {
			return err
		}
		defer r.pool.Put(sealed)
		stripe := r.swarm.Stripe(a, index, found.Of, wire.Repair)
		err = lot.Heal(sealed, lotstore.Source{
			Piece: func(row int) error { return stripe.Piece(ctx, lot.Index(), row, sealed) },
			Roots: func() (signed.Message, error) { return stripe.Roots(ctx, sealed) },
		})
		if err == nil {
			r.metrics.mends.WithLabelValues("healed").Inc()
		}
		return err
	})
}
