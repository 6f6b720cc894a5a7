package sched

import (
	"cmp"
	"math"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/engine/tuning"
)

// plan shares the free places among the lots, and dials ahead for the lots that come next.
// Each lot gets one flow before any gets two. Those of a better rank go first, and then
// those with the most to do, so that all end together.
func (s *Scheduler) plan() {
	s.plans++
	wanting := s.survey()
	s.starved, s.needRoom, s.neediest = math.MaxInt64, 0, 0
	for _, l := range wanting {
		for _, o := range l.sources {
			s.askAhead(o)
		}
	}
	s.fitPlaces()
	s.shed()
	places := s.places()
	claims := places - s.busy + min(places/2, tuning.LeastFlows)
	s.dials = claims
	for _, p := range s.peerList {
		for _, f := range p.flows {
			if !f.open && !s.overdue(p) && !p.down {
				s.dials--
			}
		}
	}
	for claims > 0 && len(wanting) > 0 {
		slices.SortStableFunc(wanting, compareClaims)
		wanting = slices.DeleteFunc(wanting, func(l *lot) bool {
			if claims == 0 {
				return false
			}
			f := s.flowFor(l)
			if f == nil {
				return true
			}
			f.claim, f.used = s.plans, s.now
			if claims--; f.open && s.busy < places {
				s.fillFrom(f, l.source(f.peer.to.ID))
			}
			if f.lot != l {
				l.claims++
			}
			if f.open && f.lot == nil {
				s.neediest = max(s.neediest, l.weight/float64(l.flows+1))
				if l.flows == 0 {
					s.starved = min(s.starved, l.rank)
				}
			}
			return false
		})
	}
	for _, p := range s.peerList {
		for _, f := range p.flows {
			if f.lot != nil && p.dry != s.plans && !s.fill(f) {
				p.dry = s.plans
			}
		}
	}
	s.stale = false
}

// compareClaims puts first the lot that should have the next place.
func compareClaims(a, b *lot) int {
	has, other := a.flows+a.claims, b.flows+b.claims
	if has == 0 || other == 0 {
		return cmp.Or(min(has, 1)-min(other, 1), b.begun()-a.begun(), cmp.Compare(a.rank, b.rank), cmp.Compare(b.weight, a.weight))
	}
	return cmp.Compare(b.weight/float64(other+1), a.weight/float64(has+1))
}

// weigh gives each lot its share of its delivery's work that is as urgent as its own, or more so.
// With flows in proportion, the lots of a rank end together, and before those of the next.
func (s *Scheduler) weigh() {
	slices.SortStableFunc(s.active, compareLots)
	left := 0
	for from, to := 0, 0; from < len(s.active); from = to {
		if from > 0 && s.active[from-1].name.Delivery != s.active[from].name.Delivery {
			left = 0
		}
		for ; to < len(s.active) && compareLots(s.active[to], s.active[from]) == 0; to++ {
			left += s.active[to].left
		}
		for _, l := range s.active[from:to] {
			l.weight = float64(l.left) / float64(left)
		}
	}
}

func compareLots(a, b *lot) int {
	if a.name.Delivery != b.name.Delivery {
		return delivery.Compare(a.name.Delivery, b.name.Delivery)
	}
	return cmp.Compare(a.rank, b.rank)
}

// survey puts the active lots in order, and returns those that have unasked bytes.
func (s *Scheduler) survey() []*lot {
	s.active = slices.DeleteFunc(s.active, func(l *lot) bool {
		if l.listed = len(l.pieces) > 0; !l.listed {
			l.stuck = false
		}
		return !l.listed
	})
	s.weigh()
	s.wanting = s.wanting[:0]
	for _, l := range s.active {
		s.noteStuck(l)
		for _, o := range l.sources {
			if p := o.peer; p.down && len(p.flows) == 0 && !p.rest.holds(s.now) {
				s.dial(p)
			}
		}
		if l.claims = 0; l.unasked > 0 {
			s.wanting = append(s.wanting, l)
		}
	}
	return s.wanting
}

// noteStuck tells of a lot that has become stuck, and takes back its buffers if others need them.
func (s *Scheduler) noteStuck(l *lot) {
	rows := s.stuckRows(l)
	stuck := rows != delivery.RowSet{}
	if stuck && !l.stuck {
		s.notify(Stuck{Lot: l.name})
	}
	if l.stuck = stuck; stuck && s.needRoom > 0 {
		for row := range rows.All() {
			s.restart(l.pieces[row])
		}
	}
}

// askAhead asks for the pieces that a source has coming and none has, so that they
// are sent as soon as they are whole. It does so only on a flow that keeps up.
func (s *Scheduler) askAhead(o *source) {
	rows, p := o.coming.Intersect(o.lot.queued), o.peer
	if rows == (delivery.RowSet{}) || !p.works(s.now) || o.rest.holds(s.now) || p.home == nil {
		return
	}
	for _, other := range o.lot.sources {
		rows = rows.Without(other.usable(s.now))
	}
	f := slices.MinFunc(p.flows, func(a, b *flow) int { return a.owed - b.owed })
	for row := range rows.All() {
		if c := o.lot.pieces[row]; f.open && !f.late(s.now) && f.owed < f.window && !c.started && s.start(c, p) {
			s.ask(f, c, c.bytes, true)
		}
	}
}

// flowFor returns the best flow that a lot can add: an idle one, one that is being
// dialled, or a new one. It prefers peers that the lot does not use yet, and then fast ones.
func (s *Scheduler) flowFor(l *lot) *flow {
	if l.unasked <= l.claims*tuning.LeastWindow {
		return nil
	}
	var best *peer
	var bestFlow *flow
	var bestState int
	var bestRate float64
	// A handshake must end before the flows that the lot has would finish it.
	worthDialling := l.flows+l.claims == 0 || s.dials > 0 && l.unasked > (l.left-l.unasked)/2+l.claims*tuning.LeastWindow
	for _, o := range l.sources {
		p := o.peer
		if s.next(o) == nil {
			continue
		}
		f, taken := s.freeFlow(p)
		state := 0
		switch {
		case f != nil && f.open:
			state = 2
		case f != nil:
			state = 1
		case !worthDialling || !s.mayDial(p):
			continue
		}
		rate := p.rate(cmp.Or(p.uplink, tuning.SlowFlow)) / float64(taken+1)
		if len(p.flows) == 0 {
			rate = math.MaxFloat32 * (1 - 1/(p.uplink+2))
		}
		if best == nil || cmp.Or(state-bestState, cmp.Compare(rate, bestRate)) > 0 {
			best, bestFlow, bestState, bestRate = p, f, state, rate
		}
	}
	if best != nil && bestFlow == nil {
		s.dials--
		return s.dial(best)
	}
	return bestFlow
}

// freeFlow returns a flow to p that has no use in this plan, and counts the others.
// A dial that has taken too long is not counted on.
func (s *Scheduler) freeFlow(p *peer) (free *flow, taken int) {
	overdue := s.overdue(p)
	for _, f := range p.flows {
		switch {
		case f.barred:
		case f.lot != nil || f.late(s.now) || f.claim == s.plans || overdue:
			taken++
		case free == nil || f.open && (!free.open || f.window > free.window):
			free = f
		}
	}
	return free, taken
}

func (s *Scheduler) overdue(p *peer) bool {
	return !p.asked.IsZero() && s.now.Sub(p.asked) > 3*p.trip()+s.backlog()
}

// mayDial reports whether one more flow to p could help. Each must be worth some packets in flight.
func (s *Scheduler) mayDial(p *peer) bool {
	if p.rest.holds(s.now) || p.rest.wait > 0 && len(p.flows) > 0 {
		return false
	}
	inFlight := p.rate(cmp.Or(p.uplink, s.linkRate())) * p.roundTrip.Seconds()
	sound := 0
	for _, f := range p.flows {
		if !f.late(s.now) && !f.barred {
			sound++
		}
	}
	few := len(p.flows) < tuning.LeastFlows && (sound == 0 || sound < 3 && p.roundTrip > gaugeNoise)
	return len(p.flows) == 0 || (few || inFlight > float64((len(p.flows)+sound)*leastSpan/4)) && (sound == 0 || p.silence(s.now) < p.aim())
}

// fill gives f work until its window is full, and reports whether there was enough.
// It finishes its pieces, and then turns to the peer's most urgent lot.
func (s *Scheduler) fill(f *flow) bool {
	for s.hasRoom(f) {
		var best *source
		for _, o := range f.peer.sources {
			if l := o.lot; l.unasked > 0 && (best == nil || f.prefers(l, best.lot)) && s.next(o) != nil {
				best = o
			}
		}
		if best != nil && !s.next(best).started && s.yields(f, best.lot) {
			s.serve(f, nil)
			s.stale = true
			break
		}
		if best == nil || !s.fillFrom(f, best) {
			return false
		}
	}
	return true
}

func (f *flow) prefers(a, b *lot) bool {
	others := func(l *lot) int {
		if l == f.lot {
			return l.flows - 1
		}
		return l.flows
	}
	return cmp.Or(b.begun()-a.begun(), cmp.Compare(a.rank, b.rank), others(a)-others(b), b.unasked-a.unasked) < 0
}

// fillFrom asks for as much of a source's next piece as f has room for, and reports whether it could.
func (s *Scheduler) fillFrom(f *flow, o *source) bool {
	c := s.next(o)
	if !c.started && !s.start(c, f.peer) {
		return false
	}
	for len(c.unasked) > 0 && s.hasRoom(f) {
		s.ask(f, c, f.spanBytes(), false)
	}
	return true
}

// next returns the piece that a source should move next, or nil.
func (s *Scheduler) next(o *source) *piece {
	l, p := o.lot, o.peer
	rows := o.usable(s.now)
	if rows.Intersect(l.queued) == (delivery.RowSet{}) {
		return nil
	}
	for _, c := range l.queue {
		switch {
		case !rows.Has(c.Row) || c.bound != nil && c.bound != p:
		case c.bound == p:
			return c
		case !c.started && !s.mayStart(c, p), s.wouldBeLate(c, p):
			return nil
		default:
			return c
		}
	}
	return nil
}

// mayStart reports whether there is a buffer or credit for c, and nothing more urgent waits for one.
func (s *Scheduler) mayStart(c *piece, p *peer) bool {
	switch {
	case c.rank > s.starved:
		return false
	case c.push != nil:
		p.short = !p.affords(c.bytes)
		return !p.short
	case s.room() < c.bytes:
		s.starved, s.needRoom = c.rank, min(cmp.Or(s.needRoom, c.bytes), c.bytes)
		return false
	}
	return true
}

func (s *Scheduler) start(c *piece, p *peer) bool {
	if !s.mayStart(c, p) {
		return false
	}
	if c.push == nil {
		c.buffer, _ = s.config.Budget.Lend(c.bytes, s.out)
	} else {
		p.charges = append(p.charges, charge{c.Piece, c.bytes})
	}
	if c.started = true; !c.mixed {
		c.bound, c.began, c.attempts = p, s.now, min(c.attempts+1, 10)
	}
	c.lot.requeue(c)
	return true
}
