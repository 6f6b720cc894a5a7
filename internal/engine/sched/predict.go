package sched

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// End predicts when all that is needed and expected will have moved, if nothing is late.
func (s *Scheduler) End() time.Time {
	return s.now.Add(timeFor(s.totals.Left+s.expected, s.lineRate()))
}

// EndOf predicts when the needed pieces of a lot will have moved, at the pace of its working sources. It returns
// the present time if the lot has no working source, or an idle one. On a busy line a flow may be slow for some
// seconds by chance, so there a lot is watched for a part of the time that is left.
func (s *Scheduler) EndOf(name frame.Lot) time.Time {
	l := cmp.Or(s.lots[name], &lot{})
	var rate float64
	for _, o := range l.sources {
		switch p := o.peer; {
		case !p.works(s.now), o.inReserve():
		case p.owed == 0:
			return s.now
		default:
			rate += p.pace(s.now)
		}
	}
	if rate == 0 {
		return s.now
	}
	if s.short() || s.full() {
		if s.opening() || l.served <= min(s.End().Sub(s.now)/8, tuning.Stall/2) {
			return s.now
		}
		rate = 4 * max(rate, float64(l.moved)/l.served.Seconds()) // they gain as other flows end
	}
	return s.now.Add(timeFor(l.left, rate))
}

// lineRate returns the line's best recent rate. Until it is measured, the line is taken
// for slow. A mere trickle is taken for the fault of the peers.
func (s *Scheduler) lineRate() float64 {
	rate := max(s.best, tuning.SlowFlow/tuning.LeastFlows)
	if s.best == 0 {
		rate = tuning.LeastFlows * tuning.SlowFlow
	}
	return min(rate, cmp.Or(s.config.Limit, rate))
}

// backlog returns how long the line needs for all that is owed. Any answer may wait that long.
func (s *Scheduler) backlog() time.Duration {
	return max(min(timeFor(s.line.owed, s.lineRate()), tuning.Stall/2), timeFor(s.line.owed, cmp.Or(s.config.Limit, math.Inf(1))))
}

// hope returns the rate that a new flow to p may reach: more than was measured, once the line has room.
func (s *Scheduler) hope(p *peer) float64 {
	share := s.lineRate() / (1 + float64(s.line.owed)/leastWindow)
	return max(p.rate(0), min(share, cmp.Or(p.uplink/4, share)))
}

// fresh predicts how long p needs for some bytes on a flow that has to gather speed.
func (s *Scheduler) fresh(p *peer, bytes int, dial bool) time.Duration {
	trips := 1 + bits.Len(uint(bytes/tuning.FirstWindow))
	if dial || p.home == nil || !p.home.open {
		trips += 2
	}
	return 2*tuning.Slack + time.Duration(trips)*p.trip() + p.silence(s.now) + timeFor(bytes, s.hope(p))
}
