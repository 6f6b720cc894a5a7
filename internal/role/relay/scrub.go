package relay

import (
	"context"
	"encoding/binary"
	"hash/fnv"
	"path/filepath"
	"strconv"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

const (
	// scrubBytes are read at a time, which takes a spinning disk five times as long as a seek.
	scrubBytes = 8 * (1<<20 + buffer.PageBytes)
	// A scrub that is behind reads catchUpBytes a second, or catchUpFactor times its even pace if that is more.
	catchUpBytes, catchUpFactor = 64 << 20, 4
	// Time is cut into turns, and each lot is read in the same turn of every round of scrubTurns. A round takes a
	// little less than Timers.Scrub, since a lot may be read at any point in its turn.
	scrubTurns = 95
)

// scrubFile, in the node's folder, has the first turn that is not done, so that the scrub makes up for a stop or a rest.
const scrubFile = "scrub-turn"

// scrub rereads every signed lot once in Timers.Scrub.
func (r *relay) scrub(ctx context.Context) error {
	length := max(r.net.Timers.Scrub/(scrubTurns+1), time.Millisecond)
	present := func() int64 { return time.Now().UnixNano() / int64(length) }
	next := r.firstScrubTurn(present())
	for wait.Sleep(ctx, max(min(r.net.Timers.Probe, length), idleInterval)) == nil {
		last := present()
		if next = dueTurn(next, last); next > last {
			continue
		}
		lots, total := r.lotsByTurn()
		fastest := fastestScrub(r.net.Timers.Scrub, total)
		for last = min(last, next+scrubTurns-1); next <= last; next++ {
			due := lots[next%scrubTurns]
			if r.scrubTurn(ctx, due, time.Unix(0, (next+1)*int64(length)), fastest); ctx.Err() != nil {
				break
			} else if len(due) > 0 { // an empty turn is not saved, so that an idle disk can sleep
				r.noteScrubTurn(next + 1)
			}
		}
	}
	return nil
}

// isOverdue reports whether the scrub is so far behind with a delivery's lots that they no longer count as copies.
func (r *relay) isOverdue(read lotstore.ReadAge) bool {
	return read.Running > scrubAllowance(r.net.Timers.Scrub, r.store.Usage().Bytes)
}

// scrubAllowance returns for how long a running relay with a store of total bytes may leave a lot unread: two rounds,
// at the pace of a slow and busy disk if that takes longer. Time before its start does not count, or all relays would
// be overdue together after an upgrade or an outage, and their keepers would copy everything.
func scrubAllowance(period time.Duration, total int64) time.Duration {
	const slowBytes, leastRound = 10_000_000, time.Minute // however fast the timers
	return 2 * max(period, leastRound, time.Duration(total/slowBytes)*time.Second)
}

// dueTurn returns the turn to do next. It leaves out whole rounds if more than one is overdue, and follows a clock that was put back.
func dueTurn(next, present int64) int64 {
	if behind := present - next; behind >= 2*scrubTurns {
		return next + (behind/scrubTurns-1)*scrubTurns
	} else if behind < -1 {
		return present
	}
	return next
}

func (r *relay) firstScrubTurn(present int64) int64 {
	text, _ := disk.ReadFile(filepath.Join(r.node.Dir, scrubFile))
	if turn, err := strconv.ParseUint(string(text), 10, 62); err == nil {
		return int64(turn)
	}
	r.noteScrubTurn(present)
	return present
}

func (r *relay) noteScrubTurn(turn int64) {
	if err := disk.WriteFile(filepath.Join(r.node.Dir, scrubFile), strconv.AppendInt(nil, turn, 10), 0o600); err != nil {
		r.log.Debug("could not note how far the scrub has come", "err", err)
	}
}

// lotsByTurn groups the signed lots by their scrub turn, and returns their total size.
func (r *relay) lotsByTurn() (lots [scrubTurns][]*lotstore.Lot, total int64) {
	for _, id := range r.store.Deliveries() {
		if stored, _, err := r.lotsOf(id); err == nil {
			for _, lot := range stored.Signed() {
				turn := r.turnOf(id, lot.Index())
				lots[turn], total = append(lots[turn], lot), total+lot.Bytes()
			}
		}
	}
	return lots, total
}

// turnOf returns the turn in which a lot is scrubbed. It differs between the lot's holders.
func (r *relay) turnOf(id delivery.ID, lot int) uint64 {
	self, hash := r.node.Key.ID(), fnv.New64a()
	_, _ = hash.Write(append(append(binary.BigEndian.AppendUint32(nil, uint32(lot)), id[:]...), self[:]...)) // it never fails
	return hash.Sum64() % scrubTurns
}

// fastestScrub returns the bytes a second at which a store of total bytes may be read.
func fastestScrub(period time.Duration, total int64) float64 {
	return max(catchUpBytes, catchUpFactor*float64(total)/period.Seconds())
}

// scrubTurn reads lots at an even pace until end, and no faster than fastest. It leaves out
// only those that the store withdraws meanwhile, unless ctx ends.
func (r *relay) scrubTurn(ctx context.Context, lots []*lotstore.Lot, end time.Time, fastest float64) {
	var left int64
	for _, lot := range lots {
		left += lot.Bytes()
	}
	for _, lot := range lots {
		g, first := lot.Admitted().Geometry, time.Now()
		for row, all := 0, g.LotRows(lot.Index()); row < all && lot.IsSigned(); {
			began, unread := time.Now(), lot.Bytes()*int64(all-row)/int64(all)
			bytes := min(unread, scrubBytes)
			pages, err := r.pool.Get(ctx, int(bytes))
			if err != nil {
				return
			}
			rows, err := lot.Scrub(row, pages)
			r.pool.Put(pages)
			span := min(end.Sub(began), r.net.Timers.Scrub/scrubTurns) // the clock may have been put back
			pause := time.Duration(float64(bytes) * max(float64(span)/float64(left-lot.Bytes()+unread), float64(time.Second)/fastest))
			if err == nil {
				if row += rows; row == all {
					lot.NoteRead(first)
				}
				r.metrics.scrubbedBytes.Add(float64(rows * g.SealedBytes()))
			} else if lot.IsSigned() {
				began, pause = time.Now(), idleInterval
			}
			if wait.Sleep(ctx, pause-time.Since(began)) != nil {
				return
			}
		}
		left -= lot.Bytes()
	}
}
