package sim

import (
	"maps"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/core/wire"
)

// A plea is a lot for which a keeper has asked a full relay to make room.
type plea struct {
	by, target relayIndex
	order      wire.RepairOrder
	at         time.Duration
}

func (d *job) notePleas(k *keeper, o repair.Order) {
	for _, order := range o.Lots {
		d.pleas = append(d.pleas, plea{k.index, indexOf(o.Target.ID), order, d.w.now})
	}
}

// makeWay has the relays answer the pleas that are a round old, one after another. That stands for the round in
// which a real relay's copy is withdrawn. The reading of that copy from two other holders costs nothing here.
func (w *world) makeWay() {
	for _, index := range w.live {
		w.all[index].shortage.Observe(w.policy, w.roster, true, trimEvery)
	}
	for _, d := range w.jobs {
		d.pleas = slices.DeleteFunc(d.pleas, func(p plea) bool {
			due := w.now-p.at >= trimEvery
			if due && w.all[p.target].shortage.Stays(w.policy) && d.needs(p) && w.freeUp(p.target, d.g.LotBytes(p.order.Lot)) {
				d.startOrder(p.by, p.target, p.order)
				w.accept(d)
			}
			return due
		})
	}
}

// needs is the relay's own check of a plea.
func (d *job) needs(p plea) bool {
	lot, sources, r := p.order.Lot, 0, &d.w.all[p.target]
	for _, c := range d.stripes[d.g.Stripe(lot)].copies {
		if int(c.column) == d.g.Column(lot) && d.w.all[c.relay].alive {
			sources++
		}
	}
	h := d.holdings[p.target]
	return r.alive && !r.colludes && !d.lost && r.Free < d.g.LotBytes(lot) && (h == nil || !h.lots.Has(lot) && !h.filling.Has(lot)) &&
		d.counter().Needs(lot, sources, &r.Relay)
}

// freeUp has a relay give up copies until it has so many bytes free, and reports whether it has.
func (w *world) freeUp(index relayIndex, bytes int64) bool {
	r, first := &w.all[index], w.chance.IntN(len(w.jobs))
	for i := range w.jobs {
		d := w.jobs[(first+i)%len(w.jobs)]
		if d.holdings[index] == nil || !d.held {
			continue
		}
		for lot := range d.holdings[index].lots.All() {
			s := &d.stripes[d.g.Stripe(lot)]
			own := s.copies[slices.IndexFunc(s.copies, func(c lotCopy) bool { return c.relay == index && int(c.column) == d.g.Column(lot) })]
			if d.judgeCopy(s, own, d.counter().MakesWay) && d.counter().Outlasts(s.index, d.holdingsWithout(s, own)) {
				d.withdraw(surplus{s, own})
				r.Free, w.report.MadeWay = r.Free+s.lotBytes, w.report.MadeWay+1
			}
			if r.Free >= bytes {
				return true
			}
		}
	}
	return false
}

// holdingsWithout returns what the live holders of a stripe show once a copy is withdrawn.
func (d *job) holdingsWithout(s *stripe, withdrawn lotCopy) (holdings []placement.Holding) {
	lots := map[relayIndex][]int{}
	for _, c := range s.copies {
		if c != withdrawn && d.w.all[c.relay].alive {
			lots[c.relay] = append(lots[c.relay], d.g.Lot(s.index, int(c.column)))
		}
	}
	for _, index := range slices.Sorted(maps.Keys(lots)) {
		holdings = append(holdings, placement.Holding{Relay: d.w.all[index].Relay, Lots: delivery.Lots(lots[index]...), Placed: d.holdings[index].placed})
	}
	return holdings
}
