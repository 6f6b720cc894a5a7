package repair

import (
	"iter"
	"slices"
	"sort"
	"time"

	"baton/internal/core/delivery"
)

// maxRebuilds that came to nothing mean that the sender's parity is bad.
const maxRebuilds = 3

// A stripe is the keeper's view of one.
type stripe struct {
	index    int
	contacts []*contact // those with a part in it, and some that had one
	dirty    bool
	whole    bool      // it once had all its copies
	young    bool      // its short lots may still be filling from the sender
	signedAt time.Time // when enough of it was first signed for to mend it
	Assessment
	waits    map[int]*wait // by lot, for the gaps
	rebuilds map[int]int   // by lot: orders that were taken since it was lost
}

// A wait is the time that a gap has been left to the keepers.
type wait struct {
	from   time.Time // when the first keeper's turn starts
	parked bool      // no relay can take the lot; the turns start again when one may
}

// join notes that c has a part in lot's stripe.
func (d *Duty) join(c *contact, lot int) {
	index := d.cfg.Geometry.Stripe(lot)
	if d.stripes[index] == nil {
		d.stripes[index] = &stripe{index: index}
	}
	s := d.stripes[index]
	if !slices.Contains(s.contacts, c) {
		s.contacts = append(s.contacts, c)
	}
	d.touch(s)
}

func (d *Duty) touch(s *stripe) {
	if s != nil && !s.dirty {
		s.dirty, d.dirty = true, append(d.dirty, s)
	}
}

// part is one contact's part in a lot.
type part struct {
	*contact
	column int
	state  State
}

// parts yields the copies that s has, counts on, or has just lost.
func (d *Duty) parts(s *stripe, now time.Time) iter.Seq[part] {
	return func(yield func(part) bool) {
		for _, c := range s.contacts {
			state := Held
			switch {
			case c.distrusted(), c.isDown() && (c.draining || now.Sub(c.downAt) >= d.cfg.Policy.Grace):
				continue
			case c.isDown():
				state = Away
			case c.draining:
				state = Leaving
			}
			for column := range d.columns(s, c.lots) {
				if state == Held && c.dropped.Has(d.cfg.Geometry.Lot(s.index, column)) {
					continue
				}
				if !yield(part{c, column, state}) {
					return
				}
			}
			for column := range d.columns(s, c.filling) {
				if state == Held && !c.stalled && !yield(part{c, column, Filling}) {
					return
				}
			}
		}
	}
}

// columns yields the columns of those lots that are in s.
func (d *Duty) columns(s *stripe, lots delivery.LotSet) iter.Seq[int] {
	first, width := d.cfg.Geometry.Lot(s.index, 0), d.cfg.Geometry.Width()
	return func(yield func(int) bool) {
		i := sort.Search(lots.Len(), func(i int) bool { return lots.At(i) >= first })
		for i < lots.Len() && lots.At(i) < first+width && yield(lots.At(i)-first) {
			i++
		}
	}
}

// reassess brings the stripes that changed up to date.
func (d *Duty) reassess(now time.Time) {
	for _, s := range d.dirty {
		d.assess(s, now)
		d.nextCheck = time.Time{}
	}
	d.dirty = d.dirty[:0]
	if !d.uploaded && d.whole == len(d.stripes) {
		d.uploaded = true
	}
}

func (d *Duty) assess(s *stripe, now time.Time) {
	g := d.cfg.Geometry
	s.contacts = slices.DeleteFunc(s.contacts, func(c *contact) bool {
		for _, lots := range []delivery.LotSet{c.lots, c.filling} {
			for range d.columns(s, lots) {
				return false
			}
		}
		return true
	})
	columns := make([][]Copy, g.Width())
	for p := range d.parts(s, now) {
		columns[p.column] = append(columns[p.column], Copy{p.relay.Volunteer, p.state})
	}
	lost := s.Lost
	s.Assessment, s.dirty = Assess(g, d.cfg.Copies, d.share, s.index, columns), false
	if s.Lost < lost {
		s.rebuilds = nil
	}
	if !s.Unmendable && s.signedAt.IsZero() {
		s.signedAt, d.seenAt, d.seen = now, now, d.seen+1
	}
	unexplained := func(lot int) bool {
		copies := columns[g.Column(lot)]
		return count(copies, Leaving) == 0 || sources(copies) < d.cfg.Copies
	}
	if !s.Unmendable && !s.whole && !slices.ContainsFunc(s.Short, unexplained) {
		s.whole, d.whole = true, d.whole+1
	}
	s.young = !s.whole && d.attended && !d.uploaded && now.Sub(s.signedAt) < d.cfg.Policy.Young
	delete(d.troubled, s.index)
	if len(s.Short) > 0 {
		d.troubled[s.index] = s
	}
	d.timeGaps(s, now)
}

// timeGaps starts the turns of new gaps, and keeps those of the old ones.
func (d *Duty) timeGaps(s *stripe, now time.Time) {
	old := s.waits
	if s.waits = nil; s.young || len(s.Gaps) == 0 {
		return
	}
	s.waits = make(map[int]*wait, len(s.Gaps))
	for _, gap := range s.Gaps {
		from := now.Add(d.cfg.Policy.Wait(gap, 0))
		w := old[gap.Lot]
		if w == nil {
			w = &wait{from: from}
		} else if !w.parked && from.Before(w.from) {
			w.from = from
		}
		s.waits[gap.Lot] = w
	}
}

// unpark starts the turns again for the gaps that no relay could take. If all
// keepers just tried again, a new relay would get each order eight times.
func (d *Duty) unpark(now time.Time) {
	for _, s := range d.troubled {
		for _, w := range s.waits {
			if w.parked {
				*w, d.nextCheck = wait{from: now}, time.Time{}
			}
		}
	}
}

// Backlog returns the short lots for which this keeper comes first, and how many
// of them are endangered. Summed over the keepers, each lot counts once. Lots
// that are still being uploaded, wait for a reboot or can't be mended are left
// out: repair is not behind with them.
func (d *Duty) Backlog(now time.Time) (lots, endangered int) {
	if d.reassess(now); !d.Keeping() {
		return 0, 0
	}
	for _, s := range d.troubled {
		for _, lot := range s.Short {
			w := s.waits[lot]
			inGrace := w != nil && !w.parked && now.Before(w.from)
			if s.young || inGrace || s.rebuilds[lot] >= maxRebuilds || d.ahead(lot) > 0 {
				continue
			}
			if lots++; slices.Contains(s.Endangered, lot) {
				endangered++
			}
		}
	}
	return lots, endangered
}

func (d *Duty) ahead(lot int) int {
	return Turn(d.cfg.Delivery, lot, d.keepers, d.keepers[d.self].Serial)
}
