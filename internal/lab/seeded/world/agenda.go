package world

import "time"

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
	slotShift = 19 // half a millisecond
	slots     = 2048
)

// An agenda gives entries by time, and in the order of adding among equals. Nearly
// all are due within a second, and wait unsorted in the slot of their time.
type agenda struct {
	added   uint64
	slot    time.Duration // the number of the slot that is in current
	current entryHeap
	wheel   [slots][]entry
	inWheel int
	far     entryHeap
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
	for len(a.current) == 0 {
		if a.slot > end>>slotShift || a.inWheel+len(a.far) == 0 {
			return entry{}, false
		}
		a.slot++
		if a.inWheel == 0 {
			a.slot = min(a.far[0].at, end+1<<slotShift) >> slotShift
		}
		waiting := &a.wheel[a.slot%slots]
		for _, e := range *waiting {
			a.current.push(e)
		}
		a.inWheel -= len(*waiting)
		*waiting = (*waiting)[:0]
		for len(a.far) > 0 && a.far[0].at>>slotShift <= a.slot {
			a.current.push(a.far.pop())
		}
	}
	if a.current[0].at > end {
		return entry{}, false
	}
	return a.current.pop(), true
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
