package sched

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/engine/tuning"
)

// An outlook is what the last plan found.
type outlook struct {
	plans    int     // how many there have been
	stale    bool    // something can start that it did not see
	dials    int     // that it may still make for lots that have a flow
	starved  int64   // the best rank that waits for a place or a buffer
	neediest float64 // the best claim to a place that it did not meet
	inRuns   bool    // see [Scheduler.keepsRuns]
	needRoom int     // the smallest buffer that was not to be had
}

// plan starts all that can start. Between plans, each flow only refills itself.
func (s *Scheduler) plan() {
	wanting := s.wantingLots()
	s.measureEntries(wanting)
	s.outlook = outlook{plans: s.plans + 1, starved: math.MaxInt64, inRuns: s.keepsRuns()}
	for _, l := range wanting {
		for _, o := range l.sources {
			s.askAhead(o)
		}
	}
	s.fitPlaces()
	s.shed()
	if len(wanting) > 0 {
		s.share(wanting)
		s.fillBusy()
	}
	s.stale = false
}

// fillBusy tops up the flows that hold a place, until their peer has nothing more.
func (s *Scheduler) fillBusy() {
	for _, p := range s.peerList {
		if p.owed == 0 {
			continue
		}
		for _, f := range p.flows {
			if f.lot != nil && !s.fill(f) {
				break
			}
		}
	}
}

// share gives the free places to lots, in turns, and keeps flows ready for those that come next.
func (s *Scheduler) share(wanting []*lot) {
	claims := s.places() - s.busy + min(s.places()/2, tuning.LeastFlows)
	s.dials = claims
	for _, f := range s.dialling {
		if !f.peer.down && !s.overdue(f.peer) {
			s.dials--
		}
	}
	for claims > 0 && len(wanting) > 0 {
		slices.SortStableFunc(wanting, s.compareClaims)
		wanting = slices.DeleteFunc(wanting, func(l *lot) bool {
			served := claims > 0 && s.claim(l)
			if served {
				claims--
			}
			return !served
		})
	}
}

// claim finds a lot one more flow, and starts it if it is open and there is a place.
func (s *Scheduler) claim(l *lot) bool {
	f := s.flowFor(l)
	if f == nil {
		return false
	}
	// Until a peer has answered a reservation, a put on another flow might pass that and be refused.
	home := f.peer.home
	early := l.queue[0].push != nil && f.peer.credit == untold && home != nil && f != home
	if early && home.open && home.lot == nil && home.claim != s.plans && !home.barred {
		f, early = home, false
	}
	f.claim, f.used = s.plans, s.now
	s.reviewSoon()
	if f.open && s.busy < s.places() && !early {
		s.fillFrom(f, l.source(f.peer.to.ID))
	}
	if f.lot == l {
		return true
	}
	if l.claims++; f.open && !early {
		s.neediest = max(s.neediest, l.weight/float64(l.flows+1))
		if l.flows == 0 {
			s.starved = min(s.starved, l.rank)
		}
	}
	return true
}

// compareClaims puts first the lot that should have the next place. Each gets one before any gets two,
// but in runs a lot gets one more for each rank that it is behind.
func (s *Scheduler) compareClaims(a, b *lot) int {
	has, other := a.flows+a.claims, b.flows+b.claims
	if behind := cmp.Compare(a.rank+int64(has), b.rank+int64(other)); s.inRuns && has != other && behind != 0 {
		return behind
	}
	if has == 0 || other == 0 {
		return cmp.Or(min(has, 1)-min(other, 1), b.begun()-a.begun(), cmp.Compare(a.rank, b.rank), cmp.Compare(b.weight, a.weight))
	}
	return cmp.Compare(b.weight/float64(other+1), a.weight/float64(has+1))
}

// weigh computes each lot's share of the work in its delivery that is at least as urgent as the lot's own. If lots
// get flows in that proportion, the lots of one rank finish together, and before those of the next rank.
func (s *Scheduler) weigh() {
	slices.SortStableFunc(s.active, compareLots)
	var left *int
	end := s.End().Sub(s.now)
	for from, to := 0, 0; from < len(s.active); from = to {
		if from == 0 || s.active[from-1].name.Delivery != s.active[from].name.Delivery {
			left = new(int)
		}
		for ; to < len(s.active) && compareLots(s.active[to], s.active[from]) == 0; to++ {
			*left += s.active[to].left
		}
		for _, l := range s.active[from:to] {
			l.weight, l.deliveryLeft = s.lead(l, end)*float64(l.left)/float64(*left), left
		}
	}
}

// lead returns the factor by which a pulled lot's share must grow, so that all of the lot is requested one window's
// time before the end. A far lot's last ranges take that long to arrive, and near lots fill the line meanwhile.
func (s *Scheduler) lead(l *lot, end time.Duration) float64 {
	if end <= 0 || end > tuning.Stall || len(l.queue) == 0 || l.queue[0].push != nil {
		return 1
	}
	aim := tuning.AnswerTimeout
	for _, o := range l.sources {
		if o.peer.works(s.now) {
			aim = min(aim, o.peer.aim())
		}
	}
	return end.Seconds() / max((end-aim).Seconds(), end.Seconds()/8)
}

func compareLots(a, b *lot) int {
	if a.name.Delivery != b.name.Delivery {
		return delivery.Compare(a.name.Delivery, b.name.Delivery)
	}
	return cmp.Compare(a.rank, b.rank)
}

// wantingLots puts the active lots in order, and returns those that have unasked bytes.
func (s *Scheduler) wantingLots() []*lot {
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
		s.judgeStrain(l)
		for _, o := range l.sources {
			if p := o.peer; p.down && len(p.flows) == 0 && !p.rest.holds(s.now) && s.makeRoom() {
				s.dial(p)
			}
			for _, rest := range []*backoff{&o.rest, &o.peer.rest} {
				if rest.wait > 0 && rest.holds(s.now) {
					s.reviewBy(rest.until)
				}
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
