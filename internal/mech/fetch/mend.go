package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton/internal/mech/progress"
)

// lossRounds is how many wide searches in a row must find a row beyond repair
// before it is reported as lost.
const lossRounds = 2

// mend gets the pieces of a row that its holders did not give at once. It
// returns when it has them, when they are shown to be lost, or when ctx ends.
func (r *run) mend(ctx context.Context, w *row, take sink) error {
	for round, lost := 0, 0; len(w.missing) > 0; round++ {
		searching := r.search.ask(round > 0)
		if r.hasRest(w) {
			if err := r.rebuild(ctx, w, take); err != nil || len(w.missing) == 0 {
				return err
			}
		}
		if err := progress.Until(ctx, searching.done); err != nil {
			return err
		} else if errors.Is(searching.err, ErrReleased) {
			return searching.err
		}
		if err := r.retry(ctx, w, round, take); err != nil || len(w.missing) == 0 {
			return err
		}
		loss := r.loss(w)
		if loss == nil {
			lost = 0
		} else if searching.wide && searching.err == nil {
			lost++
		}
		if lost == lossRounds {
			return loss
		}
		r.cfg.Progress.Wait(r.whyWait(w))
	}
	return nil
}

// whyWait names a missing piece and, if only its row can still give it, one that
// is out of reach there.
func (r *run) whyWait(w *row) string {
	first := w.missing[0]
	why := fmt.Sprintf("no holder gives %s right now: %s", r.name(first), first.account())
	away := slices.IndexFunc(w.pieces, func(p *piece) bool { return len(p.tried) > 0 && !r.has(p) && r.outlook(p) != hopeless })
	if away >= 0 && r.outlook(first) == hopeless {
		why += fmt.Sprintf("; it may yet be rebuilt with %s: %s", r.name(w.pieces[away]), w.pieces[away].account())
	}
	return why
}

func (r *run) name(p *piece) string {
	return fmt.Sprintf("piece %d (lot %d, row %d)", r.cfg.Geometry.Index(p.Lot, p.Row), p.Lot, p.Row)
}

// retry asks the holders again, with patience, and then turns to parity.
func (r *run) retry(ctx context.Context, w *row, round int, take sink) (err error) {
	// Wrong bytes may be the fault of the wire, or healed since the audit.
	for _, p := range w.missing {
		p.retries = min(round, 1)
	}
	if w.missing, err = r.gather(ctx, w.missing, patient, take); err != nil || len(w.missing) == 0 {
		return err
	}
	probes, probeCtx := errgroup.WithContext(ctx)
	for _, p := range w.pieces {
		if !slices.Contains(w.missing, p) && !r.has(p) && (round > 0 || !r.holders.promising(p)) {
			probes.Go(func() error { return r.probe(probeCtx, p, patient) })
		}
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	return r.rebuild(ctx, w, take)
}

// has reports whether the job can make p without the network.
func (r *run) has(p *piece) bool {
	g := r.cfg.Geometry
	return r.job.Has != nil && g.Column(p.Lot) < g.Data && r.job.Has(g.Index(p.Lot, p.Row))
}

// hasRest reports whether rebuilding a piece of w takes no more traffic than
// fetching it would.
func (r *run) hasRest(w *row) bool {
	return !slices.ContainsFunc(w.pieces[:r.cfg.Geometry.Data], func(p *piece) bool {
		return !slices.Contains(w.missing, p) && !r.has(p)
	})
}
