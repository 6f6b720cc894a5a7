package world

import "unsafe"

// A run spends most of its time waiting for memory, since each event is of another connection.
// But a core can wait for thirty places at once. So the agenda shows its next entries, and
// these ask for what they will need: in each round, for what lies one pointer further.
const (
	aheadEntries = 24
	aheadRounds  = 4
)

// A foreseer is a happening that can say what it will need. It reads only what its own
// node may, and changes nothing.
type foreseer interface{ foresee(round int) }

func foresee(entries []entry) {
	var known [aheadEntries]foreseer
	all := known[:0]
	for _, e := range entries {
		if f, is := e.what.(foreseer); is {
			all = append(all, f)
		}
	}
	for round := range aheadRounds {
		for _, f := range all {
			f.foresee(round)
		}
	}
}

// need starts to bring something into the cache, if it is not nil.
func need[T any](p *T) {
	if p != nil {
		prefetch(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

func (q *fifo[T]) need(number int) {
	if len(q.ring) > 0 {
		need(q.at(number))
	}
}

func (t *train) foresee(round int) {
	switch round {
	case 0:
		need(t)
	case 1:
		need(t.pipe)
		need(t.to)
	case 2:
		p := t.pipe
		need(t.to.node)
		need(t.to.process)
		p.shared.Lock()
		p.spans.need(t.span)
		p.items.need(p.items.head)
		p.shared.Unlock()
		if t.to.lane == t.from {
			p.acks.need(p.acks.tail)
		}
	case 3:
		t.to.out.needToSend()
	}
}

func (a *ack) foresee(round int) {
	switch round {
	case 0:
		need(a)
	case 1:
		need(a.pipe)
	case 2:
		a.pipe.acks.need(a.pipe.acks.tail)
		if !a.pipe.acks.empty() {
			a.pipe.acks.need(a.pipe.acks.head)
		}
		need(&a.pipe.node.down)
	case 3:
		if !a.pipe.acks.empty() {
			need(&(*a.pipe.acks.first()).ackAt)
		}
	}
}

func (p *pipe) foresee(round int) {
	switch round {
	case 0:
		need(p)
	case 1:
		if p.wakeAt != never {
			need(&p.from.open)
			need(&p.node.up)
			need(&p.to.down)
			p.needToSend()
		}
	case 2:
		for i := p.acks.head; i < min(p.acks.tail, p.acks.head+2); i++ {
			need(*p.acks.at(i))
		}
	}
}

func (p *pipe) needToSend() {
	if b, is := p.control.(*bbr); is {
		need(b)
	}
	p.acks.need(p.acks.head)
	p.spans.need(p.spans.tail)
	p.items.need(p.taken)
}
