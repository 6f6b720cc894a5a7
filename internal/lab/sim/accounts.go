package sim

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/share"
)

// accounts is what a relay has taken on, in the daemon's own books.
type accounts struct {
	orders   *share.Orders
	queue    []*fill // ordered, and waiting for their turn
	reserved []*fill // for senders

	space     *share.Space
	spaceTurn int
	besieged
}

func (d *job) shareOffer() share.Offer {
	o := d.offer()
	var sender identity.ID
	copy(sender[:], o.Invite[:])
	return share.Offer{Sender: share.Sender(sender), Quota: o.Quota, Geometry: d.g, Copies: o.Copies}
}

// reserve has the target of f set room aside for it, or refuse it.
func (w *world) reserve(f *fill) bool {
	r := &w.all[f.target]
	switch {
	case !r.alive:
		return false
	case r.colludes:
		f.running = true
		return true
	case r.offers() < f.stripe.lotBytes:
		return false
	case f.ordered:
		if reader := f.reader(); reader != nil {
			f.repairTask.With = &reader.repairTask
		}
		if !r.orders.Take(&f.repairTask, r.Free, w.clock()) {
			return false
		}
		if r.queue = append(r.queue, f); f.joint != nil {
			*f.joint = append(*f.joint, f)
		}
		w.startRepairs(r)
	default:
		if r.spaceTurn != w.turn {
			r.space, r.spaceTurn = w.newSpace(f.target), w.turn
		}
		if r.space.Reserve(f.delivery.id, f.delivery.shareOffer(), f.lot(), r.evict) != nil {
			return false
		}
		r.reserved, f.running = append(r.reserved, f), true
	}
	r.Free -= f.stripe.lotBytes
	return true
}

func (w *world) startRepairs(r *relay) {
	for m := r.orders.Start(w.clock()); m != nil; m = r.orders.Start(w.clock()) {
		if at := slices.IndexFunc(r.queue, func(f *fill) bool { return &f.repairTask == m }); at >= 0 {
			r.queue[at].running = true
			r.queue = slices.Delete(r.queue, at, at+1)
		}
	}
}

// newSpace leaves out the signed lots of honest deliveries that are handed off. Their
// senders have no other, and they take a tiny part of a relay's tables.
func (w *world) newSpace(index relayIndex) *share.Space {
	r := &w.all[index]
	holdings := slices.Clone(r.squats)
	for _, d := range w.senders {
		if h := d.holdings[index]; h != nil && h.lots.Len() > 0 {
			lots := h.lots.Len()
			holdings = append(holdings, share.Holding{Delivery: d.id, Sender: d.shareOffer().Sender, Lots: lots, Bytes: int64(lots) * d.stripes[0].lotBytes})
		}
	}
	for _, f := range r.reserved {
		d := f.delivery
		holdings = append(holdings, share.Holding{
			Delivery: d.id, Sender: d.shareOffer().Sender, Lots: 1, Bytes: f.stripe.lotBytes, Filling: 1, Rows: d.g.RowsIn(f.stripe.index),
		})
	}
	return share.NewSpace(r.Capacity, r.Free, w.crowd(), holdings)
}

func (w *world) crowd() share.Crowd {
	if w.crowdOn != w.roster {
		w.lastCrowd, w.crowdOn = share.CrowdOf(w.roster), w.roster
	}
	return w.lastCrowd
}

// evict is the relay's [share.Evictor]. A hostile user takes its place again
// before the next tick.
func (a *accounts) evict(id delivery.ID) (rows int) {
	for _, f := range a.reserved {
		if f.delivery.id == id && !f.abandoned {
			f.abandoned = true
			return f.delivery.g.RowsIn(f.stripe.index)
		}
	}
	if at := slices.IndexFunc(a.squats, func(h share.Holding) bool { return h.Delivery == id && h.Filling > 0 }); at >= 0 {
		return a.squats[at].Rows / a.squats[at].Filling
	}
	return 0
}

// unreserve closes the account of a fill that was reserved.
func (w *world) unreserve(f *fill) {
	r, stored := &w.all[f.target], f.moved == f.need
	if r.colludes {
		return
	}
	if !stored {
		r.Free += f.stripe.lotBytes
	}
	isThis := func(other *fill) bool { return other == f }
	if f.joint != nil {
		*f.joint = slices.DeleteFunc(*f.joint, isThis)
	}
	if r.reserved, r.queue = slices.DeleteFunc(r.reserved, isThis), slices.DeleteFunc(r.queue, isThis); f.ordered {
		r.orders.End(&f.repairTask, share.Outcome{Stored: stored, Read: f.moved}, w.clock())
		w.startRepairs(r)
	}
}

func newAccounts(c RelayClass, timeScale int) accounts {
	return accounts{orders: share.NewOrders(c.Disk, c.Bandwidth, time.Hour/time.Duration(timeScale))}
}
