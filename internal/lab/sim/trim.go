package sim

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/placement"
)

// trimEvery is how often full relays look for surplus, and how long they keep what they withdraw.
const trimEvery = 10 * time.Minute

// A surplus is a copy that its relay may drop.
type surplus struct {
	stripe *stripe
	lotCopy
}

// trim has the full relays delete what they have withdrawn, and withdraw more.
func (w *world) trim() {
	for _, index := range w.trimming {
		r := &w.all[index]
		r.Free, r.withdrawn = r.Free+r.withdrawn, 0
	}
	w.trimming = w.trimming[:0]
	cramped := map[string]bool{}
	for _, name := range w.regions() {
		if placement.SpaceIsWanted(w.roster, name) {
			cramped[name] = true
		}
	}
	if len(cramped) == 0 {
		return
	}
	inParallel(w.jobs, (*job).findSurplus)
	for _, d := range w.jobs {
		for _, c := range d.surplus {
			if r := &w.all[c.relay]; r.isFull() && cramped[r.Region] {
				r.withdrawn, w.trimming = r.withdrawn+c.stripe.lotBytes, append(w.trimming, c.relay)
				w.report.Trimmed += c.stripe.lotBytes
				d.withdraw(c)
			}
		}
	}
}

func (r *relay) isFull() bool {
	return r.alive && !r.colludes && placement.Excess(r.Capacity, r.Capacity-r.Free-r.withdrawn) > 0
}

// findSurplus has all holders judge at the same instant.
func (d *job) findSurplus() {
	d.surplus = d.surplus[:0]
	for i := 0; i < len(d.stripes) && d.held; i++ {
		s := &d.stripes[i]
		for _, c := range s.copies {
			if int(s.lots[c.column].live)+int(s.lots[c.column].hostile) > d.copies() && d.w.all[c.relay].isFull() && d.judgeCopy(s, c, d.counter().Surplus) {
				d.surplus = append(d.surplus, surplus{s, c})
			}
		}
	}
}

// judgeCopy reports whether a rule lets own go.
func (d *job) judgeCopy(s *stripe, own lotCopy, rule placement.Rule) bool {
	lot := d.g.Lot(s.index, int(own.column))
	witness := func(c lotCopy) placement.Witness {
		return placement.Witness{Relay: &d.w.all[c.relay].Relay, Placed: d.holdings[c.relay].placed.Has(lot)}
	}
	var others []placement.Witness
	for _, c := range s.copies {
		if c.column == own.column && c != own && d.w.all[c.relay].alive {
			others = append(others, witness(c))
		}
	}
	if rule(lot, witness(own), others) == nil { // before the dearer count of shares
		return false
	}
	for _, c := range s.copies {
		for i, r := 0, &d.w.all[c.relay]; i < len(others) && r.alive; i++ {
			others[i].StripeLots += one(others[i].Relay.RankKey == r.RankKey)
		}
	}
	return rule(lot, witness(own), others) != nil
}

func (d *job) withdraw(c surplus) {
	h, s := d.holdings[c.relay], c.stripe
	h.seq, h.lots = h.seq+1, h.lots.Without(delivery.Lots(d.g.Lot(s.index, int(c.column))))
	s.copies, d.changed = slices.DeleteFunc(s.copies, func(other lotCopy) bool { return other == c.lotCopy }), append(d.changed, c.relay)
	d.count(s, int(c.column), -1, -1)
}
