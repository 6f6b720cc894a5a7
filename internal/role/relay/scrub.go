package relay

import (
	"context"
	"math/rand/v2"
	"time"

	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
	"baton/internal/system/wait"
)

const (
	// scrubBytes are read at a time, which takes a spinning disk five times as long as a seek.
	scrubBytes = 8 * (1<<20 + buffer.PageBytes)
	// A scrub takes longer than its timer rather than read faster than this.
	fastestScrub = 64 << 20
)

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
		lastRead := time.Now()
		for _, lot := range lots {
			r.scrubLot(ctx, lot, total, &lastRead)
		}
	}
	return nil
}

// scrubLot ends early only if ctx does, or once the store has withdrawn the lot. total is the bytes
// of the whole pass, and lastRead when its last read began.
func (r *relay) scrubLot(ctx context.Context, lot *lotstore.Lot, total int64, lastRead *time.Time) {
	g := lot.Admitted().Geometry
	for row, all := 0, g.LotRows(lot.Index()); row < all && lot.IsSigned(); {
		bytes := min(lot.Bytes()*int64(all-row)/int64(all), scrubBytes)
		if wait.Sleep(ctx, scrubShare(r.net.Timers.Scrub, bytes, total)-time.Since(*lastRead)) != nil {
			return
		}
		*lastRead = time.Now()
		pages, err := r.pool.Get(ctx, int(bytes))
		if err != nil {
			return
		}
		rows, err := lot.Scrub(row, pages)
		r.pool.Put(pages)
		if err == nil {
			row += rows
			r.metrics.scrubbedBytes.Add(float64(rows * g.SealedBytes()))
		} else if lot.IsSigned() && wait.Sleep(ctx, idleInterval) != nil {
			return
		}
	}
}

// scrubShare returns the part of a pass's period that some of its bytes get, with the time to read them.
func scrubShare(period time.Duration, bytes, total int64) time.Duration {
	even := time.Duration(float64(period) * float64(bytes) / float64(total))
	return max(even, time.Duration(bytes)*time.Second/fastestScrub)
}
