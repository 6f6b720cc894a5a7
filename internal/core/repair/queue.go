package repair

import "time"

// A probeQueue is a heap of contacts, the one that is due first on top.
type probeQueue []queued

type queued struct {
	probeAt time.Time
	contact *contact
}

func (q probeQueue) Len() int           { return len(q) }
func (q probeQueue) Less(i, j int) bool { return q[i].probeAt.Before(q[j].probeAt) }

func (q probeQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].contact.place, q[j].contact.place = i, j
}

func (q *probeQueue) Push(x any) {
	c := x.(*contact)
	c.place, *q = len(*q), append(*q, queued{c.probeAt, c})
}

func (q *probeQueue) Pop() any {
	last := len(*q) - 1
	c := (*q)[last].contact
	(*q)[last] = queued{}
	c.place, *q = -1, (*q)[:last]
	return c
}
