package sched

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

type lot struct {
	name    frame.Lot
	sources []*source
	pieces  map[int]*piece
	queue   []*piece        // the pieces with unasked bytes: started ones first, then by rank and row
	queued  delivery.RowSet // their rows
	rank    int64           // of the queue's head, or the last that it had

	run           run
	left, unasked int
	flows         int // busy flows whose last span is of this lot
	claims        int // flows that the present plan keeps for it
	weight        float64
	deliveryLeft  *int // the bytes that were left of its delivery at the last plan
	moved         int
	served        time.Duration // for how long bytes of it have been under way
	listed, stuck bool
	strained      bool // its spliced sources are needed too
}

// A source is the scheduler's state for one peer of one lot.
type source struct {
	lot          *lot
	peer         *peer
	rows, coming delivery.RowSet
	refused      delivery.RowSet // not to be tried during the rest
	rest         backoff
	warm         delivery.RowSet
	spliced      bool // see [Scheduler.isSpliced]
	busy         bool // the refusal says nothing against the peer
}

// A backoff is a rest that doubles with each failure in a row.
type backoff struct {
	until time.Time
	wait  time.Duration
}

// fail starts a rest. Failures during one count as the same.
func (b *backoff) fail(now time.Time, least time.Duration) {
	if !b.holds(now) {
		b.wait = min(max(2*b.wait, 2*tuning.Review), tuning.Stall/4)
		b.until = now.Add(max(b.wait, min(least, tuning.Stall)))
	}
}

func (b *backoff) holds(now time.Time) bool { return now.Before(b.until) }

// cold returns 0 if the source has the lot's next row in memory, and is so near that
// its disk would be the limit. Otherwise it returns 1.
func (o *source) cold() int {
	if o.warm.Has(o.lot.queue[0].Row) && o.peer.isNear() {
		return 0
	}
	return 1
}

// usable returns the rows that may be moved with the source now.
func (o *source) usable(now time.Time) delivery.RowSet {
	if o.inReserve() {
		return o.alone(o.able(now), now)
	}
	return o.able(now)
}

func (o *source) able(now time.Time) delivery.RowSet {
	switch {
	case !o.peer.works(now):
		return delivery.RowSet{}
	case o.rest.holds(now):
		return o.rows.Without(o.refused)
	}
	return o.rows
}

func (s *Scheduler) lot(name frame.Lot) *lot {
	l := s.lots[name]
	if l == nil {
		l = &lot{name: name, pieces: map[int]*piece{}}
		s.lots[name] = l
	}
	return l
}

func (l *lot) source(id identity.ID) *source {
	for _, o := range l.sources {
		if o.peer.to.ID == id {
			return o
		}
	}
	return nil
}

func (l *lot) hasBound() bool { return len(l.queue) > 0 && l.queue[0].bound != nil }

// begun returns 1 if a piece that has started has unasked bytes, and otherwise 0.
func (l *lot) begun() int {
	if len(l.queue) > 0 && l.queue[0].started {
		return 1
	}
	return 0
}

// requeue gives c its place in the queue, if it has unasked bytes.
func (l *lot) requeue(c *piece) {
	if l.queued.Has(c.Row) {
		i := slices.Index(l.queue, c)
		l.queue = slices.Delete(l.queue, i, i+1)
		l.queued.Remove(c.Row)
	}
	if len(c.unasked) > 0 {
		i, _ := slices.BinarySearchFunc(l.queue, c, comparePieces)
		l.queue = slices.Insert(l.queue, i, c)
		l.queued.Add(c.Row)
	}
	if len(l.queue) > 0 {
		l.rank = l.queue[0].rank
	}
}

func comparePieces(a, b *piece) int { return cmp.Or(compareTurns(a, b), a.Row-b.Row) }

// compareTurns puts begun pieces first, and then the lowest rank.
func compareTurns(a, b *piece) int {
	switch {
	case a.started == b.started:
		return cmp.Compare(a.rank, b.rank)
	case a.started:
		return -1
	}
	return 1
}

// Offer adds a source to a lot, or replaces what it offered.
func (s *Scheduler) Offer(name frame.Lot, offer Source) {
	l, p := s.lot(name), s.peer(offer.Peer)
	o := l.source(p.to.ID)
	if o == nil {
		o = &source{lot: l, peer: p}
		l.sources, p.sources = append(l.sources, o), append(p.sources, o)
	}
	p.uplink, o.spliced = cmp.Or(offer.Uplink, p.uplink), s.isSpliced(p)
	s.splices = s.splices || o.spliced
	had := o.rows.Union(o.coming)
	o.rows, o.coming, o.warm = offer.Rows.Without(offer.Coming), offer.Coming, offer.Warm
	for row := range had.Without(o.rows).Without(o.coming).All() {
		if c := l.pieces[row]; c != nil {
			s.takeFrom(c, p)
		}
	}
	for _, other := range l.sources {
		for _, f := range other.peer.flows {
			s.stopWaiting(f, o)
		}
	}
	s.stale = s.stale || l.unasked > 0
}

// Withdraw takes a source from a lot, with the work that it has under way.
func (s *Scheduler) Withdraw(name frame.Lot, id identity.ID) {
	l := s.lots[name]
	if l == nil || l.source(id) == nil {
		return
	}
	o := l.source(id)
	s.Offer(name, Source{Peer: o.peer.to})
	s.refund(o.peer, name, allRows)
	same := func(other *source) bool { return other == o }
	l.sources, o.peer.sources = slices.DeleteFunc(l.sources, same), slices.DeleteFunc(o.peer.sources, same)
}

// Forget drops all rows and sources of a lot. A lot takes memory until it is forgotten.
func (s *Scheduler) Forget(name frame.Lot) {
	s.Drop(name, allRows)
	for l := s.lots[name]; l != nil && len(l.sources) > 0; {
		s.Withdraw(name, l.sources[0].peer.to.ID)
	}
	delete(s.lots, name)
}

var allRows = delivery.FirstRows(delivery.MaxRows)

// Stuck returns the needed rows of a lot that no working source offers. A source does not work while it is down or
// distrusted, or rests after a stall or a refusal. A source that says "busy" works, until it has said nothing else
// for long.
func (s *Scheduler) Stuck(name frame.Lot) (rows delivery.RowSet) {
	if l := s.lots[name]; l != nil {
		rows = s.stuckRows(l)
	}
	return rows
}

func (s *Scheduler) stuckRows(l *lot) delivery.RowSet {
	rows := l.queued
	for _, o := range l.sources {
		if rows == (delivery.RowSet{}) {
			break
		}
		if !o.peer.works(s.now) {
			continue
		}
		offered := o.rows.Union(o.coming)
		if o.rest.holds(s.now) && (!o.busy || o.rest.wait >= tuning.Stall/4) {
			offered = offered.Without(o.refused)
		}
		rows = rows.Without(offered)
	}
	return rows
}

// refuse backs off from a source after a refusal. A refused pull covers only its row, unless the source is busy. A
// refused push covers the whole lot.
func (s *Scheduler) refuse(o *source, row int, refusal *wire.Refusal, pushed bool) {
	if !o.rest.holds(s.now) {
		o.refused = delivery.RowSet{}
	}
	o.rest.fail(s.now, refusal.RetryAfter)
	o.refused.Add(row)
	if o.busy = refusal.Code == wire.Busy; o.busy || pushed {
		o.refused = allRows
	}
}
