package relay

import (
	"context"
	"math/rand/v2"
	"time"

	"baton/internal/storage/lotstore"
	"baton/internal/system/wait"
)

const (
	probeInterval, troubleProbeInterval = 10 * time.Second, time.Second
	// However fast the timers, a relay with nothing to do wakes no more often.
	idleInterval = 4 * time.Second
	// A scrub takes longer than its timer rather than read faster than this.
	fastestScrub = 64 << 20
)

// watchDisk notices a disk that is full, read-only, stalled or missing, and one
// that is well again.
func (r *relay) watchDisk(ctx context.Context) error {
	var before error
	for {
		r.store.Probe()
		trouble, interval := r.store.Trouble(), probeInterval
		if trouble != nil {
			interval = troubleProbeInterval
		}
		if before == nil && trouble != nil {
			r.log.Error("the store takes no lots", "err", trouble)
		} else if before != nil && trouble == nil {
			r.log.Info("the store takes lots again")
			r.announceAll()
		}
		before = trouble
		if wait.Sleep(ctx, min(interval, max(r.net.Timers.CheckIn, idleInterval))) != nil {
			return nil
		}
	}
}

// tidy forgets the deliveries of which every lot was lost, once their keepers have had time to hear of it.
func (r *relay) tidy(ctx context.Context) error {
	patience := max(r.net.Timers.Reserve, time.Minute)
	for wait.Sleep(ctx, patience/8) == nil {
		r.noteCarried()
		for _, id := range r.store.Tidy(time.Now().Add(-patience)) {
			r.announcer.Forget(id)
		}
	}
	return nil
}

// scrub rereads every signed lot once in Timers.Scrub, at an even pace. The
// order is random, so a relay that restarts often still covers all.
func (r *relay) scrub(ctx context.Context) error {
	for wait.Sleep(ctx, max(r.net.Timers.Probe, idleInterval)) == nil {
		var lots []*lotstore.Lot
		var total int64
		for _, id := range r.store.Deliveries() {
			if shelf, _, err := r.shelf(id); err == nil {
				for _, lot := range shelf.Signed() {
					lots, total = append(lots, lot), total+lot.Bytes()
				}
			}
		}
		rand.Shuffle(len(lots), func(i, j int) { lots[i], lots[j] = lots[j], lots[i] })
		secondsPerByte := max(r.net.Timers.Scrub.Seconds()/float64(total+1), 1.0/fastestScrub)
		for _, lot := range lots {
			if wait.Sleep(ctx, time.Duration(secondsPerByte*float64(lot.Bytes())*float64(time.Second))) != nil {
				return nil
			}
			r.scrubLot(ctx, lot)
		}
	}
	return nil
}

func (r *relay) scrubLot(ctx context.Context, lot *lotstore.Lot) {
	g := lot.Admitted().Geometry
	sealed, err := r.pool.Get(ctx, g.SealedBytes())
	if err != nil {
		return
	}
	defer r.pool.Put(sealed)
	for row := 0; row < g.LotRows(lot.Index()) && ctx.Err() == nil; row++ {
		if _, err := lot.Verify(row, sealed); err != nil {
			return // the store has withdrawn it, if the fault is its file's
		}
		r.metrics.scrubbedBytes.Add(float64(len(sealed)))
	}
}
