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
	// The probes of a disk in trouble may be as large as a lot, and get one part in this many of its time.
	probesShare = 10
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
		began := time.Now()
		r.store.Probe()
		trouble, interval := r.store.Trouble(), min(probeInterval, max(r.net.Timers.CheckIn, idleInterval))
		if trouble != nil {
			interval = max(troubleProbeInterval, min(probesShare*time.Since(began), time.Minute))
		}
		if before == nil && trouble != nil {
			r.log.Error("the store takes no lots", "err", trouble)
		} else if before != nil && trouble == nil {
			r.log.Info("the store takes lots again")
		}
		before = trouble
		if wait.Sleep(ctx, interval) != nil {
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

// checkHeaders follows up a start that has signed for lots without reading them. It waits
// until the keepers have heard of those, and then leaves most of the disk's time to others.
func (r *relay) checkHeaders(ctx context.Context) error {
	const share = 8
	for pause := r.net.Timers.Probe; wait.Sleep(ctx, pause) == nil; {
		began := time.Now()
		if !r.store.CheckHeader() {
			break
		}
		pause = share * time.Since(began)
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
			for r.scrubLot(ctx, lot) != nil && lot.IsSigned() { // else the store has withdrawn it
				if wait.Sleep(ctx, idleInterval) != nil {
					return nil
				}
			}
		}
	}
	return nil
}

func (r *relay) scrubLot(ctx context.Context, lot *lotstore.Lot) error {
	g := lot.Admitted().Geometry
	sealed, err := r.pool.Get(ctx, g.SealedBytes())
	if err != nil {
		return err
	}
	defer r.pool.Put(sealed)
	for row := 0; row < g.LotRows(lot.Index()) && ctx.Err() == nil; row++ {
		if _, err := lot.Verify(row, sealed); err != nil {
			return err
		}
		r.metrics.scrubbedBytes.Add(float64(len(sealed)))
	}
	return nil
}
