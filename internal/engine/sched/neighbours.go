package sched

// TCP shares a link by connections, so the spare flows of a transfer leave little to other programs. Those flows
// are worth up to a hundredth of a link that nobody else uses. So a long transfer goes without them only while
// somebody takes the room: the link's queue stands, and yet the transfer gets less than it has had.
// See journal/neighbours.md.

import (
	"slices"
	"time"

	"baton/internal/engine/tuning"
)

// neighbours is what a user's transfer knows of other traffic on its link.
type neighbours struct {
	room, tried bool      // it leaves room now; it has ever done so
	since       time.Time // when room last changed, or the transfer had settled
	mean, peak  float64   // its rate since then, with the last seconds counting most; the best such rate
	seen        time.Time // the last look
	carried     int64     // until then
	idleAt      time.Time // when a pong last met no queue
}

// measure takes the bytes that the link has carried for the transfer so far.
func (n *neighbours) measure(now time.Time, carried int64) {
	took, age, bytes := now.Sub(n.seen), now.Sub(n.since), float64(carried-n.carried)
	if n.seen, n.carried = now, carried; age <= 0 {
		return
	}
	n.mean += (bytes - n.mean*took.Seconds()) / max(min(age, tuning.SteadyTime), took).Seconds()
	if age > tuning.SteadyTime {
		n.peak = max(n.mean, n.peak*(1-took.Seconds()/tuning.PeakMemory.Seconds()))
	}
}

// watchNeighbours leaves room when the rate has fallen, and once in any case, since other traffic may have come first.
// The spare flows come back now and then, since a rate that is low for want of them would look the same.
func (s *Scheduler) watchNeighbours() {
	n := &s.neighbours
	if settled := s.opened.Add(tuning.SteadyTime); n.since.Before(settled) {
		n.room, n.since = false, settled
	}
	n.measure(s.now, s.totals.Kept+s.totals.Wasted)
	room, age, shared := n.room, s.now.Sub(n.since), n.mean < tuning.SharedBelow*n.peak
	switch {
	case !s.inRuns && s.entryTrip == 0, s.End().Sub(s.now) <= tuning.LongWait, !s.gaugesShowOwnLink():
		room = false
	case room:
		starved := age > tuning.SteadyTime/2 && n.mean < tuning.KeptShare*n.peak
		room = !starved && (age < 2*tuning.SteadyTime || shared && age < tuning.RoomTime)
	default:
		stands := s.short() && s.now.Sub(n.idleAt) > tuning.GaugeTrust
		room = stands && s.lasting() && age > tuning.SteadyTime && (shared || !n.tried)
	}
	if room != n.room {
		n.room, n.tried, n.since = room, true, s.now
	}
}

// gaugesShowOwnLink reports whether the queue that the pongs meet seems to be the link's, and not their peers'.
func (s *Scheduler) gaugesShowOwnLink() bool {
	return s.config.Limit == 0 && s.peersAreQuiet() && !slices.ContainsFunc(s.gauges, func(f *flow) bool { return !f.peer.hasRoom() })
}
