package sched

// A hole can be punched to most outbound-only peers, but nobody knows beforehand to which. So each is tried beside
// the work, on a connection that is no flow until it opens. Until then the peer stays spliced, and a punch that
// fails says nothing against it.

import (
	"slices"
	"time"

	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
)

// punching is the state of all those tries.
type punching struct {
	punches  map[machine.Conn]*peer // that are under way
	punched  int64                  // how many there have been
	failures int                    // since the last that worked
	triedAt  time.Time
}

// A hole is one peer's state in [punching].
type hole struct {
	direct   bool // its flows are punched
	punching bool
	retry    backoff
}

// punch tries the spliced sources of the lots that have work to give.
func (s *Scheduler) punch() {
	if !s.config.Punches || !s.splices || s.End().Sub(s.now) < tuning.AnswerTimeout {
		return
	}
	for _, l := range s.active {
		for _, o := range l.sources {
			p := o.peer
			affordable := p.owed > 0 || s.punched < (s.totals.Kept+s.totals.Left)/tuning.BytesForAPunch
			if !o.spliced || l.unasked == 0 || p.punching || p.retry.holds(s.now) || !p.works(s.now) || !affordable {
				continue
			}
			if !s.mayPunch() || !s.makeRoom() {
				return
			}
			p.punching, s.triedAt, s.punched = true, s.now, s.punched+1
			s.punches[s.connect(p, true)] = p
		}
	}
}

// mayPunch bounds the tries at one time. Where none works, one is still made now and then, since a laptop moves.
func (s *Scheduler) mayPunch() bool {
	if len(s.punches) >= min(tuning.Punches, max(s.maxConns()/tuning.Punches, 1)) {
		return false
	}
	return s.failures < tuning.Punches || s.now.Sub(s.triedAt) > tuning.Stall || slices.ContainsFunc(s.peerList, func(p *peer) bool { return p.direct })
}

// endPunch returns the peer that a connection was to try, or nil.
func (s *Scheduler) endPunch(conn machine.Conn) *peer {
	p := s.punches[conn]
	if p != nil {
		delete(s.punches, conn)
		p.punching = false
	}
	return p
}

// punchWorked makes the connection p's only flow.
func (s *Scheduler) punchWorked(p *peer, opened machine.Opened) {
	s.reroute(p, true)
	s.failures = 0
	s.open(s.addFlow(p, opened.Conn), opened.RoundTrip)
}

// punchFailed leaves p to its middle relays for a time, which grows with each failure.
func (s *Scheduler) punchFailed(p *peer) {
	if s.failures++; p.direct && s.now.Sub(p.retry.until) > tuning.Lasting {
		p.retry.wait = 0 // the hole has served for long, so this is no failure in a row
	}
	p.retry.wait = min(max(4*p.retry.wait, tuning.PunchRetry), time.Hour)
	if p.retry.until = s.now.Add(p.retry.wait); p.direct {
		s.reroute(p, false)
	}
}

// holeIsShut reports whether all dials to a punched peer have waited for too long. The silence of other peers
// is no excuse here: all holes close together when the user's network changes, and a mistake costs little.
func (s *Scheduler) holeIsShut(p *peer, timeout time.Duration) bool {
	return p.direct && !slices.ContainsFunc(p.flows, func(f *flow) bool { return f.open || s.now.Sub(f.dialled) < timeout })
}

// reroute ends all that goes the other way to p.
func (s *Scheduler) reroute(p *peer, direct bool) {
	for len(p.flows) > 0 {
		s.close(p.flows[0])
	}
	p.direct, p.roundTrip, p.asked, p.rest, s.stale = direct, 0, time.Time{}, backoff{}, true
	for _, o := range p.sources {
		o.spliced = s.isSpliced(p)
	}
}
