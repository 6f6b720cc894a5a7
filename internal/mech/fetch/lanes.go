package fetch

import (
	"slices"
	"sync/atomic"
	"time"
)

// An attempt's bytes are fetched by lanes. Each is one flow, which takes a range
// after another until none is left. The window lends its spare flows to the attempts,
// and takes them back between two ranges. So a change of its
// limit acts at once, and a flow that stalls holds up one short range.

// A span is a run of a piece's bytes.
type span struct{ from, to int }

// A part is a span that a lane has asked for.
type part struct {
	span
	got atomic.Int64 // bytes from its start that are in place
}

// lanes is an attempt's work. The window's lock guards it.
type lanes struct {
	todo    []span // that no lane has taken
	parts   []*part
	running int
	failed  bool   // one of them has
	asked   int64  // bytes, in parts
	add     func() // starts one more
}

func total(spans []span) (bytes int) {
	for _, s := range spans {
		bytes += s.to - s.from
	}
	return bytes
}

// cut returns the next part, of about most bytes, or nil if none is left.
func (l *lanes) cut(most int) *part {
	if len(l.todo) == 0 {
		return nil
	}
	next := &l.todo[0]
	p := &part{span: *next}
	if cuts := (next.to - next.from + most*3/4) / most; cuts > 1 {
		p.to = p.from + (next.to-next.from)/cuts
		next.from = p.to
	} else {
		l.todo = l.todo[1:]
	}
	l.parts = append(l.parts, p)
	return p
}

// missing returns what of a has not arrived, in order. All other bytes are final.
func (w *window) missing(a *attempt) []span {
	w.mu.Lock()
	defer w.mu.Unlock()
	var spans []span
	for _, p := range a.parts {
		if from := p.from + int(p.got.Load()); from < p.to {
			spans = append(spans, span{from, p.to})
		}
	}
	return slices.Concat(spans, a.todo)
}

// begin books an attempt, and starts its first lane on the race's own flow.
func (w *window) begin(a *attempt, lane func(first *part)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.attempts[a] = struct{}{}
	a.add = func() {
		a.running++
		a.relay.takeIdle()
		lane(w.take(a))
	}
	a.add()
	w.lend()
}

// next returns a lane's next part, or nil if the lane is to end.
func (w *window) next(a *attempt, failed bool) *part {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.update()
	if failed {
		a.failed = true
	} else if a.running == 1 || w.flows <= w.limit() && w.due() {
		if p := w.take(a); p != nil {
			w.lend()
			return p
		}
	}
	if !failed {
		a.relay.idle.Add(1)
	}
	if a.running--; a.running > 0 {
		w.flows--
		w.wake()
		w.lend()
	}
	return nil
}

// lend gives spare flows to running attempts.
func (w *window) lend() {
	if !w.paced && !w.stocked && !w.draining {
		return // a new piece comes first
	}
	for size := w.rangeBytes(); w.flows < w.limit() && w.due(); w.flows++ {
		var best *attempt
		for a := range w.attempts {
			if w.helps(a, size) && (best == nil || w.before(a, best)) {
				best = a
			}
		}
		if best == nil {
			return
		}
		best.add()
	}
}

// helps reports whether a could use one more lane.
func (w *window) helps(a *attempt, rangeBytes int) bool {
	// Unless the end is near, a slow holder does not get flows that others could fill.
	if a.running == 0 || a.failed || len(a.todo) == 0 || !w.draining && a.running > 2*w.flows/max(w.pieces, 1)+1 {
		return false
	}
	switch {
	case a.relay.idle.Load() > 0:
		return true
	case !w.stocked && !w.draining && w.pieces < mostFirstFlows*3/4: // a new piece may find an open connection
		return false
	default: // a new one must be in time
		return w.unloaded < longLink || total(a.todo) > a.running*rangeBytes || a.cold && a.got.Load() == 0
	}
}

// before says who gets a lane first. Open connections come first. Then it is the
// oldest, so that pieces don't all end at once and leave a gap, except at the end.
func (w *window) before(a, b *attempt) bool {
	switch open := a.relay.idle.Load() > 0; {
	case open != (b.relay.idle.Load() > 0):
		return open
	case w.draining:
		return total(a.todo)*b.running > total(b.todo)*a.running
	default:
		return a.began.Before(b.began)
	}
}

// take gives a lane its next part, or nil.
func (w *window) take(a *attempt) *part {
	p := a.cut(w.rangeBytes())
	if p == nil {
		return nil
	}
	bytes := p.to - p.from
	if w.paced {
		w.pacer.spend(bytes, w.backlog(), time.Now())
	}
	w.owed, a.asked = w.owed+int64(bytes), a.asked+int64(bytes)
	return p
}

// due reports whether the pacer allows another request. If not, it sees to it that
// the window looks again then. An attempt's last lane does not ask.
func (w *window) due() bool {
	if !w.paced {
		return true
	}
	wait := time.Until(w.pacer.nextAt)
	if wait <= 0 {
		return !w.pacer.full(w.backlog()) // the end of a range makes it look again
	}
	if w.alarm == nil {
		w.alarm = time.AfterFunc(wait, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.alarm = nil
			w.wake()
			w.lend()
		})
	}
	return false
}
