package repair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/wire"
)

const (
	// MaxDue bounds the lots of one round.
	MaxDue = 64
	// maxPerOrder keeps a request within its limit even if all are rebuilds.
	maxPerOrder = 16
	// rebuildPeers are named for each input of a rebuild.
	rebuildPeers = 3
)

// An Order asks Target to become a holder of some lots. Its outcome must be
// reported to [Duty.Ordered].
type Order struct {
	Target network.Peer
	Lots   []wire.MendOrder
	from   []time.Time // of each lot's turns
}

// order is one copy that this keeper has ordered.
type order struct {
	target *contact
	lot    int
}

type dueGap struct {
	Gap
	stripe *stripe
}

// Due returns the lots for which this keeper's turn has come. Another keeper may
// have ordered them or know of a holder, so the driver asks the fellows and
// probes whom they name before it calls [Duty.Orders].
func (d *Duty) Due(now time.Time) delivery.LotSet {
	var lots []int
	for _, gap := range d.due(now) {
		lots = append(lots, gap.Lot)
	}
	return delivery.Lots(lots...)
}

// due returns the gaps to order now, those of the most endangered stripe first.
func (d *Duty) due(now time.Time) (due []dueGap) {
	if d.reassess(now); len(d.troubled) == 0 || !d.Keeping() || now.Before(d.nextCheck) {
		return nil
	}
	if d.suspectsLink(now) {
		d.Start(now)
		return nil
	}
	if d.unheard { // a broken link looks like one dead holder at first
		for _, fellow := range d.Fellows() {
			if c := d.contact(fellow.ID, now); c.place >= 0 {
				d.hurry(c)
			}
		}
		return nil
	}
	d.ordered = slices.DeleteFunc(d.ordered, func(o order) bool {
		return !o.target.filling.Has(o.lot) || o.target.stalled || o.target.isDown()
	})
	room, budget := d.cfg.Policy.InFlight(d.cfg.Geometry)-len(d.ordered), d.budget
	for _, s := range d.byDanger(now) {
		for _, gap := range s.Gaps {
			if len(due) < MaxDue && d.turnHasCome(s, gap, now) && d.allows(gap, room, &budget, now) {
				due, room = append(due, dueGap{gap, s}), room-gap.Missing
			}
		}
	}
	if len(due) == 0 {
		d.nextCheck = now.Add(d.cfg.Policy.Retry)
	}
	return due
}

// byDanger returns the stripes with gaps, after ending the youth of those that
// the sender has had long enough.
func (d *Duty) byDanger(now time.Time) []*stripe {
	stripes := slices.Collect(maps.Values(d.troubled))
	for _, s := range stripes {
		if s.young && now.Sub(s.signedAt) >= d.cfg.Policy.Young {
			d.assess(s, now)
		}
	}
	stripes = slices.DeleteFunc(stripes, func(s *stripe) bool { return len(s.waits) == 0 })
	slices.SortFunc(stripes, func(a, b *stripe) int { return cmp.Or(b.Danger()-a.Danger(), a.index-b.index) })
	return stripes
}

func (d *Duty) turnHasCome(s *stripe, gap Gap, now time.Time) bool {
	from := s.waits[gap.Lot].from
	// from lies after the grace. But a keeper that found the gap open when it
	// started can't tell whether the holder is rebooting.
	found := !from.After(d.activeAt)
	if gap.Patient = found && !gap.Endangered && !gap.Leaving; found {
		from = d.activeAt
	}
	return s.rebuilds[gap.Lot] < maxRebuilds && now.Sub(from) >= d.cfg.Policy.Wait(gap, d.ahead(gap.Lot))
}

func (d *Duty) allows(gap Gap, room int, budget *Budget, now time.Time) bool {
	if gap.Endangered {
		return room > -d.cfg.Policy.InFlight(d.cfg.Geometry)
	}
	return room > 0 && budget.Take(d.cfg.Policy, d.cfg.Geometry, d.cfg.Copies, now)
}

// Orders picks new holders for those of lots that are still due, and counts the
// copies as on their way.
func (d *Duty) Orders(lots delivery.LotSet, now time.Time) (orders []Order) {
	due := slices.DeleteFunc(d.due(now), func(gap dueGap) bool { return !lots.Has(gap.Lot) })
	if len(due) == 0 {
		return nil
	}
	placer := d.placer(now)
	var noted *stripe
	var peers [][]network.Peer
	for _, gap := range due {
		if gap.stripe != noted {
			noted, peers = gap.stripe, d.note(placer, gap.stripe, now)
		}
		w := gap.stripe.waits[gap.Lot]
		for i := range gap.Missing {
			target, err := placer.Pick(gap.Lot)
			if err != nil {
				*w = wait{from: now.Add(d.cfg.Policy.Turn), parked: true}
				break
			}
			if i == 0 && !gap.Endangered {
				d.budget.Take(d.cfg.Policy, d.cfg.Geometry, d.cfg.Copies, now)
			}
			orders = d.addOrder(orders, d.contact(target.ID, now), d.mendOrder(gap.Gap, peers), w.from, now)
		}
	}
	return orders
}

// placer returns one that passes over the relays that are no use as targets.
// During an upload it keeps to the delivery's holders, since a roll call over
// thousands of relays would never find them all alive.
func (d *Duty) placer(now time.Time) *placement.Placer {
	cfg := placement.Config{Geometry: d.cfg.Geometry, Copies: d.cfg.Copies}
	if !d.uploaded && (d.seen < len(d.stripes) || d.attended && now.Sub(d.seenAt) < d.cfg.Policy.Refill) {
		cfg.Pool, _ = d.Holders(delivery.LotSet{})
	}
	placer := placement.New(cfg, d.roster, d.rng)
	for id, c := range d.contacts {
		if c.standing() != (standing{}) || c.strikes > 0 || c.unproved().Len() > 0 || now.Before(c.shunnedUntil) {
			placer.Exclude(id)
		}
	}
	return placer
}

// note tells placer of a stripe's holders, and returns the sources of each column.
func (d *Duty) note(placer *placement.Placer, s *stripe, now time.Time) [][]network.Peer {
	peers := make([][]network.Peer, d.cfg.Geometry.Width())
	for p := range d.parts(s, now) {
		if p.state == Held || p.state == Filling {
			placer.Note(d.cfg.Geometry.Lot(s.index, p.column), p.relay)
		}
		if (p.state == Held || p.state == Leaving) && len(peers[p.column]) < wire.MaxPeers {
			peers[p.column] = append(peers[p.column], p.relay.Peer())
		}
	}
	return peers
}

func (d *Duty) mendOrder(gap Gap, peers [][]network.Peer) wire.MendOrder {
	g := d.cfg.Geometry
	mend := wire.MendOrder{LotOrder: wire.LotOrder{Lot: gap.Lot, Peers: peers[g.Column(gap.Lot)]}, Endangered: gap.Endangered}
	for column, sources := range peers {
		if gap.Sources == 0 && len(sources) > 0 {
			lot := g.Lot(g.Stripe(gap.Lot), column)
			mend.Stripe = append(mend.Stripe, wire.LotOrder{Lot: lot, Peers: sources[:min(len(sources), rebuildPeers)]})
		}
	}
	return mend
}

func (d *Duty) addOrder(orders []Order, target *contact, mend wire.MendOrder, from, now time.Time) []Order {
	at := slices.IndexFunc(orders, func(o Order) bool { return o.Target.ID == target.relay.ID && len(o.Lots) < maxPerOrder })
	if at < 0 {
		at, orders = len(orders), append(orders, Order{Target: target.relay.Peer()})
		target.ordering++
	}
	orders[at].Lots, orders[at].from = append(orders[at].Lots, mend), append(orders[at].from, from)
	target.mending = true
	d.setFilling(target, target.filling.Union(delivery.Lots(mend.Lot)), now)
	d.ordered = append(d.ordered, order{target, mend.Lot})
	return orders
}

// Ordered takes the answer to an order: the lots that the target accepted, and
// whether it said that the others can't be rebuilt. Those are due again at once,
// from another relay.
func (d *Duty) Ordered(o Order, accepted delivery.LotSet, impossible bool, now time.Time) {
	c := d.contacts[o.Target.ID]
	if c == nil {
		return
	}
	c.ordering, c.news = max(0, c.ordering-1), c.news+1
	for i, mend := range o.Lots {
		s, taken := d.stripes[d.cfg.Geometry.Stripe(mend.Lot)], accepted.Has(mend.Lot)
		if len(mend.Peers) == 0 && (taken || impossible) {
			if s.rebuilds == nil {
				s.rebuilds = map[int]int{}
			}
			s.rebuilds[mend.Lot]++
		}
		if taken {
			continue
		}
		c.shunnedUntil = now.Add(d.cfg.Policy.Turn)
		d.setFilling(c, c.filling.Without(delivery.Lots(mend.Lot)), now)
		if s.waits == nil {
			s.waits = map[int]*wait{}
		}
		s.waits[mend.Lot] = &wait{from: o.from[i]}
		d.touch(s)
	}
	if c.place >= 0 && now.Add(d.period(c)).Before(c.probeAt) {
		d.schedule(c, now.Add(d.period(c)))
	}
	if accepted.Len() < len(o.Lots) { // it may be dead, or hold the lots already
		d.hurry(c)
	}
}
