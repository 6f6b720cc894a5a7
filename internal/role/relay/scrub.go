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
	// While the store is in use a scrub goes so many times slower, and still ends within a week.
	busyScrub = 6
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
		for _, lot := range lots {
			r.scrubLot(ctx, lot, total)
		}
	}
	return nil
}

// scrubLot ends early only if ctx does, or once the store has withdrawn the lot. total is the bytes of the whole pass.
func (r *relay) scrubLot(ctx context.Context, lot *lotstore.Lot, total int64) {
	g := lot.Admitted().Geometry
	for row, all := 0, g.LotRows(lot.Index()); row < all && lot.IsSigned(); {
		bytes := min(lot.Bytes()*int64(all-row)/int64(all), scrubBytes)
		idle, busy := scrubPauses(r.net.Timers.Scrub, bytes, total)
		uses := r.store.Uses()
		if wait.Sleep(ctx, idle) != nil || r.store.Uses() != uses && wait.Sleep(ctx, busy-idle) != nil {
			return
		}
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

// scrubPauses returns how long to wait before reading some bytes of a pass, if the store is idle and if it is in use.
func scrubPauses(period time.Duration, bytes, total int64) (idle, busy time.Duration) {
	even := time.Duration(float64(period) * float64(bytes) / float64(total))
	idle = max(even, time.Duration(bytes)*time.Second/fastestScrub)
	return idle, max(idle, busyScrub*even)
}
