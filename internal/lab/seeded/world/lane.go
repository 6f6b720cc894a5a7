package world

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A divided world has so many lanes on any number of cores, and runs them a grain at a time.
const (
	lanes = 64
	grain = time.Duration(1) << slotShift
)

// A lane is the clock and the agenda of some nodes. A world has one of its own, which is
// that of all its nodes unless it is divided.
type lane struct {
	// Steps counts the events that machines have taken.
	Steps int64

	world   *World
	now     time.Duration
	agenda  agenda
	chance  *rand.Rand
	hash    uint64
	broken  error
	spare   []*train
	scratch []byte

	// While lanes run apart:
	inbox, outbox []letter
	trace         bytes.Buffer
}

// A letter is an entry for another lane's agenda.
type letter struct {
	to   *lane
	at   time.Duration
	what happening
}

// Divide has the nodes run side by side on all cores, 4 ms at a time. No packet is so fast,
// so none arrives in the time in which it was sent. A seed still gives one run on any
// number of cores, but not the run of an undivided world: all that concerns more than one
// node, other than a packet, waits for the end of those 4 ms. See [Node.Jointly].
//
// It is for a world that has all its nodes, and has not begun.
func (w *World) Divide() {
	for range lanes {
		w.lanes = append(w.lanes, &lane{world: w, chance: rand.New(rand.NewPCG(w.chance.Uint64(), 0))})
	}
	w.crew.queue = slices.Clone(w.lanes)
	for i, n := range w.nodes {
		n.lane = w.lanes[i%lanes]
	}
}

// divisible reports whether a connection's ends can run apart.
func (w *World) divisible(a, b *Node) bool {
	plain := func(n *Node) bool { return !n.OutboundOnly && n.line.Limit == 0 && n.line.CutAfter == 0 }
	return plain(a) && plain(b) && w.RoundTrip(a, b) >= 2*grain
}

// post adds to a lane's agenda.
func (l *lane) post(to *lane, at time.Duration, what happening) {
	if to != l && l.world.apart {
		l.outbox = append(l.outbox, letter{to, at, what})
	} else {
		to.agenda.add(at, what)
	}
}

// pass has something happen in a lane at once, or as soon as that lane can hear of it.
func (l *lane) pass(to *lane, what happening) {
	if to != l && l.world.apart {
		l.post(to, l.now, what)
	} else {
		what.happen()
	}
}

// A crew runs the lanes. Its members never sleep, since waking one can take as long as a grain's work.
type crew struct {
	queue         []*lane // the busiest first
	end           time.Duration
	waiting, left atomic.Int32 // lanes that nobody has begun, and that have not ended
}

// hire puts the other cores to work, until the function that it returns is called.
func (c *crew) hire() (dismiss func()) {
	var over atomic.Bool
	var members sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), lanes/4) - 1 {
		members.Go(func() {
			for !over.Load() {
				c.work()
			}
		})
	}
	return func() {
		over.Store(true)
		members.Wait()
	}
}

// work runs a lane, if one waits.
func (c *crew) work() {
	if waiting := c.waiting.Load(); waiting == 0 {
		runtime.Gosched()
	} else if c.waiting.CompareAndSwap(waiting, waiting-1) {
		c.queue[lanes-waiting].runTo(c.end)
		c.left.Add(-1)
	}
}

// runApart brings all lanes to a time, and then hands out their letters.
func (w *World) runApart(end time.Duration) {
	c := &w.crew
	w.apart, c.end = true, end
	c.left.Store(lanes)
	for c.waiting.Store(lanes); c.left.Load() > 0; {
		c.work()
	}
	slices.SortFunc(c.queue, func(a, b *lane) int { return cmp.Compare(b.Steps, a.Steps) })
	w.apart, w.now = false, end
	for _, l := range w.lanes {
		for _, sent := range l.outbox {
			sent.to.inbox = append(sent.to.inbox, sent)
		}
		if w.Steps += l.Steps; w.broken == nil {
			w.broken = l.broken
		}
		if w.mix(l.hash); l.trace.Len() > 0 {
			_, _ = l.trace.WriteTo(w.Trace) // as in Logf
		}
		l.outbox, l.Steps = l.outbox[:0], 0
	}
	w.readInbox()
}

func (l *lane) readInbox() {
	for _, got := range l.inbox {
		l.agenda.add(max(got.at, l.now), got.what)
	}
	l.inbox = l.inbox[:0]
}

// runTo does all that is due before end.
func (l *lane) runTo(end time.Duration) {
	defer func() {
		if cause := recover(); cause != nil {
			l.breakf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	l.readInbox()
	for l.broken == nil && l.advance(end-1) {
	}
	l.now = end
}

// advance does the next thing, if that is due by end.
func (l *lane) advance(end time.Duration) bool {
	next, due := l.agenda.next(end)
	if due {
		l.now = max(l.now, next.at)
		next.what.happen()
	}
	return due
}

func (l *lane) breakf(format string, args ...any) {
	if l.broken == nil {
		l.broken = fmt.Errorf("at %.6fs: %w", l.now.Seconds(), fmt.Errorf(format, args...))
	}
}

func (l *lane) mix(v uint64) { l.hash = (l.hash<<5 ^ l.hash>>59 ^ v) * 0x9e3779b97f4a7c15 }
