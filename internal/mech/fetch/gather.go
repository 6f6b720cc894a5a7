package fetch

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A sink takes a checked piece. It may overwrite sealed, and must not keep it.
type sink func(p *piece, sealed []byte) error

// A gathering fetches some pieces side by side.
type gathering struct {
	// start waits for room in the window and begins on p. left counts the pieces
	// that are still to start, this one included.
	start func(p *piece, left int)
	// wait returns the pieces that no holder gave.
	wait func() ([]*piece, error)
}

func (r *run) newGathering(ctx context.Context, m mood, take sink) gathering {
	var (
		mu     sync.Mutex
		failed []*piece
	)
	group, ctx := errgroup.WithContext(ctx)
	start := func(p *piece, left int) {
		contest := r.raceFor(p, m)
		if err := r.window.enter(ctx, left); err != nil {
			group.Go(func() error { return err })
			return
		}
		// The window must see this piece's request before it judges the next.
		_, _ = contest.steer(ctx, time.Now()) // run meets the same outcome
		group.Go(func() error {
			defer r.window.delivered()
			winner, err := contest.run(ctx)
			r.window.arrived()
			if winner == nil {
				mu.Lock()
				defer mu.Unlock()
				failed = append(failed, p)
				return err
			}
			defer r.pool.Put(winner.lent)
			return take(p, winner.sealed)
		})
	}
	return gathering{start, func() ([]*piece, error) {
		err := group.Wait()
		return failed, err
	}}
}

func (r *run) raceFor(p *piece, m mood) *race {
	g := r.cfg.Geometry
	contest := r.newRace(p, m, g.SealedBytes())
	// After wrong bytes the whole piece is fetched, in case the padding is at fault.
	if r.job.Lead != nil && g.Column(p.Lot) < g.Data && p.retries == 0 {
		index := g.Index(p.Lot, p.Row)
		contest.size, contest.pad = r.job.Lead(index), func(sealed []byte) error { return r.job.Pad(index, sealed) }
	}
	return contest
}

// gather fetches pieces, and returns those that no holder gave.
func (r *run) gather(ctx context.Context, pieces []*piece, m mood, take sink) ([]*piece, error) {
	all := r.newGathering(ctx, m, take)
	for _, p := range pieces {
		all.start(p, r.job.Count)
	}
	return all.wait()
}
