package sim

import (
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
)

// A holding is one relay's part in a delivery, as the relay tells it.
type holding struct {
	seq           uint64
	lots, filling delivery.LotSet
	placed        delivery.LotSet // by the sender's signed word
}

// A stripe is the truth about one, which no keeper sees.
type stripe struct {
	index    int
	lotBytes int64
	seeded   int64 // of each lot, by the sender
	kept     bool  // the sender is done with it
	copies   []lotCopy
	lots     []lotState
	bare     int // lots of which no honest relay has a copy
}

// A lotCopy is one that is signed for, by a relay that is live or will return.
type lotCopy struct {
	relay  relayIndex
	column uint8
	first  bool // the sender placed it before the roll call
}

// A lotState counts a lot's copies on honest relays.
type lotState struct {
	live, stored int16 // stored includes those of relays that are away
	hostile      int16 // colluders' copies, at most
	// Since when it has had a live holder and too few, and since when only one.
	shortAt, loneAt time.Duration
}

// neglect is how long a short lot may have a live holder and not be repaired.
const neglect = time.Hour

func (d *job) cut() {
	d.stripes = make([]stripe, d.g.Stripes())
	for i := range d.stripes {
		d.stripes[i] = stripe{index: i, lotBytes: d.g.LotBytes(d.g.Lot(i, 0)), lots: make([]lotState, d.g.Width()), bare: d.g.Width()}
	}
}

func (d *job) holding(r relayIndex) *holding {
	h := d.holdings[r]
	if h == nil {
		h = &holding{}
		d.holdings[r] = h
	}
	return h
}

func (d *job) record(r relayIndex) custody.Record {
	h := d.holdings[r]
	if h == nil {
		return custody.Record{}
	}
	return custody.Record{Delivery: d.id, Boot: d.w.all[r].Boot, Seq: h.seq, Lots: h.lots}
}

// sign has a relay sign for a lot, and announce that.
func (d *job) sign(s *stripe, c lotCopy) {
	h, lot := d.holding(c.relay), d.g.Lot(s.index, int(c.column))
	if h.lots.Has(lot) {
		return
	}
	h.seq, h.lots = h.seq+1, h.lots.Union(delivery.Lots(lot))
	s.copies, d.changed = append(s.copies, c), append(d.changed, c.relay)
	if !d.w.all[c.relay].colludes {
		d.count(s, int(c.column), 1, 1)
	} else {
		s.lots[c.column].hostile++
	}
}

// follow takes in the relays that left or returned in this tick.
func (d *job) follow() {
	for _, index := range d.w.moved {
		h, r := d.holdings[index], &d.w.all[index]
		if h == nil {
			continue
		}
		live, stored := int16(-1), int16(-1)
		switch {
		case r.alive:
			live, stored, d.changed = 1, 0, append(d.changed, index)
		case r.returns:
			stored = 0
		default:
			delete(d.holdings, index)
		}
		for lot := range h.lots.All() {
			s := &d.stripes[d.g.Stripe(lot)]
			if stored < 0 {
				s.copies = slices.DeleteFunc(s.copies, func(c lotCopy) bool { return c.relay == index })
			}
			if !r.colludes {
				d.count(s, d.g.Column(lot), live, stored)
			}
		}
	}
}

// count changes the number of a lot's honest copies.
func (d *job) count(s *stripe, column int, live, stored int16) {
	l, was := &s.lots[column], s.lots[column]
	l.live, l.stored = l.live+live, l.stored+stored
	s.bare += one(l.stored == 0) - one(was.stored == 0)
	if was.live == 0 || int(was.live) >= d.copies() {
		l.shortAt = d.w.now
	}
	if l.live == 1 && was.live != 1 {
		l.loneAt = d.w.now
	}
	if !d.held || l.live > 0 {
		return
	}
	neglected := d.w.now-l.shortAt >= neglect
	d.tally.losses.Stranded += one(neglected)
	if l.stored == 0 {
		d.tally.losses.Lots++
		d.tally.losses.Neglected += one(neglected)
		d.tally.losses.Lone += one(d.w.now-l.loneAt >= neglect)
		d.judge(s)
	}
}

// judge takes a delivery for lost as soon as it would be without the colluders'
// copies, since they may drop them at any moment.
func (d *job) judge(s *stripe) {
	d.tally.mostLost = max(d.tally.mostLost, s.bare)
	if !d.lost && s.bare > d.g.Parity {
		d.lost = true
		d.countSeats() // no later count will come
	}
}

// short returns the live honest copies that are missing, and those of them that
// lots with one such copy or none wait for.
func (d *job) short() (all, endangered int) {
	for i := range d.stripes {
		if s := &d.stripes[i]; s.kept {
			for _, l := range s.lots {
				missing := max(0, d.copies()-int(l.live))
				all, endangered = all+missing, endangered+missing*one(l.live <= 1)
			}
		}
	}
	return all, endangered
}
