package relay

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"baton/internal/core/network"
	"baton/internal/mech/lookup"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/progress"
)

const (
	// Rebuilds take turns by the row. One fails whose row takes this long, and
	// rowSlack times what the link needs for it.
	rowPatience = 2 * time.Minute
	rowSlack    = 4
)

var errNeedless = errors.New("the lot is no longer short")

// rebuild computes a job's lot from its stripe, and returns once it is signed for.
// That reads a stripe for one lot, so it goes on only while nothing else will do.
func (r *relay) rebuild(ctx context.Context, job *mendJob, found lookup.Holders) error {
	ctx, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop(nil)
	watching.Go(func() { stop(r.watchNeed(ctx, job)) })

	a := job.lot.Admitted()
	g := a.Geometry
	stripe := r.swarm.Stripe(a, g.Stripe(job.Lot), job.holdersOf(found), job.priority())
	rowTime := rowPatience + rowSlack*r.mender.orders.TimeFor(int64(g.Data*g.SealedBytes()))
	err := stripe.Rebuild(ctx, job.lot, func(ctx context.Context, row func(context.Context) error) error {
		had := job.lot.Progress().Rows.Len()
		err := r.mender.alone(ctx, func() error {
			ctx, cancel := context.WithTimeout(ctx, rowTime)
			defer cancel()
			return row(ctx)
		})
		if job.lot.Progress().Rows.Len() > had+1 {
			awaitCopy(ctx, job.lot)
		}
		return err
	})
	if job.read = stripe.Fetched(); err == nil {
		awaitCopy(ctx, job.lot)
	}
	if job.lot.IsSigned() {
		return nil
	}
	return cmp.Or(context.Cause(ctx), err, lotstore.ErrAbsent)
}

// holdersOf returns where the lots of the job's stripe are, by its order and by the keepers.
func (j *mendJob) holdersOf(found lookup.Holders) func(lot int) []network.Peer {
	return func(lot int) []network.Peer {
		for _, order := range j.stripe {
			if order.Lot == lot {
				return union(order.Peers, found.Of(lot))
			}
		}
		return found.Of(lot)
	}
}

// watchNeed returns [errNeedless] once a job's lot is not short. Until then it has
// the swarm pull from any holder that comes back.
func (r *relay) watchNeed(ctx context.Context, job *mendJob) error {
	// A holder that is back may be slow to answer, since the mend itself fills its link.
	period := max(r.net.Timers.Probe/4, starvedTime)
	for progress.Sleep(ctx, period) == nil {
		_, peers, short := r.survey(ctx, job, period)
		if !short {
			return errNeedless
		}
		r.swarm.Extend(job.lot, peers, job.By, job.priority())
	}
	return nil
}

// awaitCopy waits while lot gains rows, or is whole and being synced. Only pieces
// that arrive hold a rebuild back, never a holder's word.
func awaitCopy(ctx context.Context, lot *lotstore.Lot) {
	rows := lot.Admitted().Geometry.LotRows(lot.Index())
	for had, has := -1, lot.Progress(); has.Filling && (has.Rows.Len() > had || has.HasHead && had == rows); has = lot.Progress() {
		had = has.Rows.Len()
		select {
		case <-has.Done:
		case <-time.After(starvedTime):
		case <-ctx.Done():
			return
		}
	}
}
