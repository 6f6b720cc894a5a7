package sched

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/engine/tuning"
)

// gauges is the number of idle flows that are pinged to measure the line's queue. There are two, since one may be
// behind its own peer's queue.
const gauges = 2

// gauging finds out whether the line has bandwidth to spare. The line's rate does not show that, but its queue does.
// So while places are short, the scheduler pings flows that carry no piece data, its gauges. A pong that met no
// queue adds many places, and any other pong removes a few.
//
// A longer route or a busy peer also looks like a queue, and would remove places without end. So after a long run of
// slow pongs, a trial doubles the places for a moment and sees whether the rate rises.
type gauging struct {
	gauges   []*flow
	gaugeAt  time.Time // of their next ping
	fullRate float64   // at which a trial last gained nothing
	trial    trial
}

// A trial measures the rate, doubles the places, lets the new flows gather speed, and measures again.
type trial struct {
	step        int
	next, since time.Time // of the next step, and of this one
	kept        int64     // at this step
	width, rate float64   // before the doubling; zero until then
}

// The steps of a trial that do more than begin to measure.
const (
	doubling = 2
	judging  = 4
)

// watchQueue pings the gauges, and dials any missing gauges to the nearest peers.
func (s *Scheduler) watchQueue() {
	s.checkGauges()
	if !s.short() || s.now.Before(s.gaugeAt) || s.End().Sub(s.now) < tuning.AnswerTimeout {
		return
	}
	s.gaugeAt = s.now.Add(timeFor(gauges*pingBytes, tuning.PingShare*s.lineRate()))
	s.gauges = slices.DeleteFunc(s.gauges, func(f *flow) bool { return s.flows[f.conn] == nil })
	for _, f := range s.gauges {
		f.used = s.now
		s.pingOn(f)
	}
	if len(s.gauges) == gauges {
		return
	}
	var nearest *peer
	for _, p := range s.peerList {
		fits := p.home != nil && p.home.open && !p.rest.holds(s.now) && !slices.ContainsFunc(p.flows, func(f *flow) bool { return f.barred })
		if fits && (nearest == nil || cmp.Or(cmp.Compare(p.roundTrip/tuning.Review, nearest.roundTrip/tuning.Review), cmp.Compare(nearest.uplink, p.uplink)) < 0) {
			nearest = p
		}
	}
	if nearest != nil && s.makeRoom() {
		f := s.dial(nearest)
		f.barred, s.gauges = true, append(s.gauges, f)
	}
}

// readGauge records the time that a pong took.
func (s *Scheduler) readGauge(f *flow, took time.Duration) {
	switch {
	case took-f.peer.roundTrip <= tuning.Jitter:
		s.believe()
		if s.short() {
			s.width *= tuning.Gain
			s.noteGap()
			s.doubtRoute(f.peer)
		}
	case s.trial.width == 0:
		f.quickest = min(cmp.Or(f.quickest, took), took)
		s.width *= tuning.Fade
		s.gaps *= tuning.GapFade
	}
	s.fitPlaces()
}

// doubtRoute undoes a trial's conclusion that the route to p has become longer, once that leads to more flows than
// the line can use. A trial can gain speed by chance, or at the cost of other traffic. A queue that stays full would
// then be mistaken for no queue, for ever.
func (s *Scheduler) doubtRoute(p *peer) {
	if p.earlierTrip > 0 && s.width > tuning.LeastFlows+s.best/tuning.SlowFlow {
		p.roundTrip, p.earlierTrip = min(p.roundTrip, p.earlierTrip), 0
	}
}

// believe puts the next trial off.
func (s *Scheduler) believe() {
	s.trial = trial{next: s.now.Add(tuning.GaugeTrust)}
	for _, f := range s.gauges {
		f.quickest = 0
	}
}

// checkGauges takes a trial's next step. If more flows carried more, the line was not full, so the quickest of the
// slow pongs is taken as the round trip with no queue. Otherwise the line was full, and no further trial is needed
// while that rate holds.
func (s *Scheduler) checkGauges() {
	t := &s.trial
	if s.opening() || t.width == 0 && (!s.short() || !s.lasting()) {
		s.believe()
	}
	if s.now.Before(t.next) {
		return
	}
	rate := float64(s.totals.Kept-t.kept) / s.now.Sub(t.since).Seconds()
	t.next, t.since, t.kept = s.now.Add(tuning.TrialStep), s.now, s.totals.Kept
	switch t.step++; t.step {
	case doubling:
		if rate*tuning.RateNoise > s.fullRate && s.fullRate > 0 {
			s.fullRate *= tuning.FullRateDrift
			s.believe()
			return
		}
		t.width, t.rate = s.width, rate
		s.width *= 2
		t.next = s.now.Add(tuning.TrialStep / 2)
	case judging:
		if s.width = t.width; t.rate <= 0 || rate < tuning.RateNoise*t.rate { // a standstill shows nothing
			s.fullRate = max(rate, t.rate)
			s.believe()
			return
		}
		for _, f := range s.gauges {
			f.peer.earlierTrip = cmp.Or(f.peer.earlierTrip, f.peer.roundTrip)
			f.peer.roundTrip = max(f.peer.roundTrip, min(f.quickest, tuning.AnswerTimeout/2))
		}
		s.width *= rate / t.rate
		s.believe()
	}
}
