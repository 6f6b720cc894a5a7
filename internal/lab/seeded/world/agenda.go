package world

import (
	"slices"
	"time"
)

type happening interface{ happen() }

type call func()

func (c call) happen() { c() }

type entry struct {
	at    time.Duration
	order uint64
	what  happening
}

func (e entry) before(other entry) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

const (
	slotShift = 22 // 4 ms
	slots     = 256
)

// An agenda gives entries by time, and in the order of adding among equals. Nearly
// all are due within a second, and wait unsorted in the slot of their time.
type agenda struct {
	added    uint64
	slot     time.Duration // the number of the slot that is in sorted and current
	sorted   []entry       // those that were in it when its time came
	given    int           // of those
	foreseen int
	current  entryHeap // those that were added since
	wheel    [slots][]entry
	inWheel  int
	far      entryHeap
}

func (a *agenda) add(at time.Duration, what happening) {
	a.added++
	e := entry{at, a.added, what}
	switch slot := at >> slotShift; {
	case slot <= a.slot:
		a.current.push(e)
	case slot < a.slot+slots:
		a.wheel[slot%slots] = append(a.wheel[slot%slots], e)
		a.inWheel++
	default:
		a.far.push(e)
	}
}

// next removes the first entry, if it is due by end.
func (a *agenda) next(end time.Duration) (entry, bool) {
	for a.given == len(a.sorted) && len(a.current) == 0 {
		if a.slot >= end>>slotShift || a.inWheel+len(a.far) == 0 {
			return entry{}, false
		}
		a.turn(end)
	}
	if len(a.current) > 0 && (a.given == len(a.sorted) || a.current[0].before(a.sorted[a.given])) {
		if a.current[0].at > end {
			return entry{}, false
		}
		return a.current.pop(), true
	}
	e := a.sorted[a.given]
	if e.at > end {
		return entry{}, false
	}
	if a.given == a.foreseen {
		a.foreseen = min(a.given+aheadEntries, len(a.sorted))
		foresee(a.sorted[a.given:a.foreseen])
	}
	a.given++
	return e, true
}

// turn goes on to the next slot that may have entries, but not beyond that of end.
func (a *agenda) turn(end time.Duration) {
	if a.slot++; a.inWheel == 0 {
		a.slot = min(a.far[0].at, end) >> slotShift
	}
	waiting := &a.wheel[a.slot%slots]
	a.inWheel -= len(*waiting)
	clear(a.sorted)
	a.sorted, *waiting = *waiting, a.sorted[:0]
	for len(a.far) > 0 && a.far[0].at>>slotShift <= a.slot {
		a.sorted = append(a.sorted, a.far.pop())
	}
	slices.SortFunc(a.sorted, func(e, other entry) int {
		if e.before(other) {
			return -1
		}
		return 1
	})
	a.given, a.foreseen = 0, 0
}

// An entryHeap does without container/heap, which would allocate for each entry.
type entryHeap []entry

func (h *entryHeap) push(e entry) {
	*h = append(*h, e)
	all, i := *h, len(*h)-1
	for ; i > 0 && e.before(all[(i-1)/2]); i = (i - 1) / 2 {
		all[i] = all[(i-1)/2]
	}
	all[i] = e
}

func (h *entryHeap) pop() entry {
	all, n := *h, len(*h)-1
	first, last, i := all[0], all[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && all[child+1].before(all[child]) {
			child++
		}
		if !all[child].before(last) {
			break
		}
		all[i], i = all[child], child
	}
	all[i] = last
	*h = all[:n]
	return first
}

// A fifo is a queue whose items keep their numbers.
type fifo[T any] struct {
	ring       []T
	head, tail int
}

func (q *fifo[T]) empty() bool      { return q.head == q.tail }
func (q *fifo[T]) at(number int) *T { return &q.ring[number&(len(q.ring)-1)] }
func (q *fifo[T]) first() *T        { return q.at(q.head) }

func (q *fifo[T]) push(item T) {
	if q.tail-q.head == len(q.ring) {
		old := *q
		q.ring = make([]T, max(4, 2*len(q.ring)))
		for i := q.head; i < q.tail; i++ {
			*q.at(i) = *old.at(i)
		}
	}
	*q.at(q.tail) = item
	q.tail++
}

func (q *fifo[T]) pop() T {
	var none T
	item := *q.first()
	*q.first() = none
	q.head++
	return item
}
