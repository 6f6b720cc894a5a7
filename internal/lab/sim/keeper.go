package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/core/roster"
)

// keeping is the state of a delivery's keepers. They share one view of it.
type keeping struct {
	ranked  []roster.Relay
	keepers []*keeper // of ranked
	share   int
	shareOf *roster.Roster

	dirty    []*stripe
	troubled []*stripe // with gaps
	columns  [][]repair.Copy
	shunned  []shunning
	// mending is the copies under way, and mendingUrgent those of endangered lots.
	mending, mendingUrgent int
	refusals               int // in a row, in this tick
}

// After mostRefusals in a row, a delivery's keepers wait for the next tick.
const mostRefusals = 16

type keeper struct {
	index    relayIndex
	inFlight int
	budget   repair.Budget
}

type gap struct {
	repair.Gap
	from time.Duration // when the first keeper's turn starts
}

func (d *job) touch(s *stripe) {
	if s.kept && !s.dirty {
		s.dirty, d.dirty = true, append(d.dirty, s)
	}
}

// follow takes in the changes of the roster.
func (d *job) follow() {
	for _, gone := range d.w.noticed {
		for _, index := range d.holders[gone] {
			d.touch(&d.stripes[index])
		}
		delete(d.holders, gone)
	}
	gone := func(k *keeper) bool { return !d.w.all[k.index].listed }
	outranks := func(i relayIndex) bool {
		return roster.Rank(d.id, d.w.all[i].Serial) > roster.Rank(d.id, d.ranked[len(d.ranked)-1].Serial)
	}
	if len(d.ranked) < roster.KeeperCount || slices.ContainsFunc(d.keepers, gone) || slices.ContainsFunc(d.w.newcomers, outranks) {
		d.rank()
	}
}

func (d *job) rank() {
	before := d.keepers
	d.ranked = d.w.roster.Ranked(d.id, roster.KeeperCount, func(r roster.Relay) bool { return d.w.all[indexOf(r.ID)].listed })
	d.keepers = nil
	for _, r := range d.ranked {
		k := &keeper{index: indexOf(r.ID)}
		if at := slices.IndexFunc(before, func(old *keeper) bool { return old.index == k.index }); at >= 0 {
			k = before[at]
		} else if before != nil {
			d.tally.toNewKeepers += len(d.holders)
		}
		d.keepers = append(d.keepers, k)
	}
}

// repair judges the stripes that changed, and orders the copies that are due.
func (d *job) repair() {
	for _, s := range d.dirty {
		d.assess(s)
	}
	d.dirty = d.dirty[:0]
	d.troubled = slices.DeleteFunc(d.troubled, func(s *stripe) bool { return len(s.gaps) == 0 })
	slices.SortFunc(d.troubled, func(a, b *stripe) int { return cmp.Or(b.danger-a.danger, a.index-b.index) })
	d.troubled = slices.Compact(d.troubled)

	var placer *placement.Placer
	d.refusals = 0
	for _, s := range d.troubled {
		if d.refusals == mostRefusals {
			return
		}
		noted := false
		s.gaps = slices.DeleteFunc(s.gaps, func(g gap) bool {
			k := d.whoseTurn(g)
			if k == nil {
				return false
			}
			if placer == nil {
				placer = d.repairPlacer()
			}
			if !noted {
				noted = true
				d.note(placer, s, func(r *relay) bool { return r.listed })
			}
			return d.order(k, placer, s, g)
		})
	}
}

func (d *job) assess(s *stripe) {
	w := d.w
	if d.shareOf != w.roster {
		d.share, d.shareOf = placement.Share(d.g, w.Copies, w.roster), w.roster
	}
	a := repair.Assess(d.g, w.Copies, d.share, s.index, d.view(s))
	d.tally.mostLost = max(d.tally.mostLost, a.Lost)
	d.lost = d.lost || a.Unmendable
	old := s.gaps
	s.dirty, s.danger, s.gaps = false, a.Danger(), nil
	for _, g := range a.Gaps {
		from := w.now + w.policy.Wait(g, 0)
		if at := slices.IndexFunc(old, func(o gap) bool { return o.Lot == g.Lot }); at >= 0 {
			from = min(from, old[at].from)
		}
		g.Patient = false // from lies after the grace
		s.gaps = append(s.gaps, gap{g, from})
	}
	if len(old) == 0 {
		d.troubled = append(d.troubled, s)
	}
}

// whoseTurn returns a keeper whose turn for g has come and whose limits allow
// the order, or nil.
func (d *job) whoseTurn(g gap) *keeper {
	w := d.w
	if w.now < g.from || d.refusals == mostRefusals {
		return nil
	}
	limit := w.policy.InFlight(d.g)
	if g.Endangered {
		limit *= 2
	}
	for i, k := range d.keepers {
		if k.inFlight < limit && w.all[k.index].alive &&
			w.now-g.from >= w.policy.Wait(g.Gap, repair.Turn(d.id, g.Lot, d.ranked, d.ranked[i].Serial)) &&
			(g.Endangered || k.budget.Take(w.policy, d.g, w.Copies, epoch.Add(w.now))) {
			return k
		}
	}
	return nil
}

func (d *job) repairPlacer() *placement.Placer {
	config := placement.Config{Geometry: d.g, Copies: d.w.Copies}
	if !d.held {
		config.Pool = make([]identity.ID, 0, len(d.holders))
		for _, i := range slices.Sorted(maps.Keys(d.holders)) {
			config.Pool = append(config.Pool, d.w.all[i].ID)
		}
	}
	p := placement.New(config, d.w.roster, d.rng)
	d.shunned = slices.DeleteFunc(d.shunned, func(s shunning) bool { return s.until <= d.w.now })
	for _, s := range d.shunned {
		p.Exclude(d.w.all[s.relay].ID)
	}
	return p
}

// note tells p of the copies in s on relays that count.
func (d *job) note(p *placement.Placer, s *stripe, counts func(*relay) bool) {
	for _, c := range s.copies {
		if r := &d.w.all[c.relay]; counts(r) {
			p.Note(d.g.Lot(s.index, int(c.column)), r.Relay)
		}
	}
}

// order has k order the copies that g lacks, and reports whether it placed any.
func (d *job) order(k *keeper, p *placement.Placer, s *stripe, g gap) bool {
	for placed := range g.Missing {
		target, found := d.findMender(p, g)
		if !found {
			return placed > 0 && d.leaveRest(s)
		}
		c := routine
		if g.Endangered {
			c, d.mendingUrgent = urgent, d.mendingUrgent+1
		}
		f := d.start(s, d.g.Column(g.Lot), target, c)
		if f.rebuild = g.Sources == 0; f.rebuild {
			f.need *= int64(d.g.Data)
		}
		f.keeper, k.inFlight, d.mending = k, k.inFlight+1, d.mending+1
	}
	return true
}

// findMender picks relays until one is not busy.
func (d *job) findMender(p *placement.Placer, g gap) (target relayIndex, found bool) {
	for d.refusals < mostRefusals {
		target, err := d.pick(p, g.Lot)
		if err != nil {
			d.refusals = mostRefusals
			break
		}
		r := &d.w.all[target]
		if !r.busy(g.Endangered) {
			d.refusals = 0
			return target, true
		}
		p.Drop(g.Lot, r.ID)
		p.Exclude(r.ID)
		d.shun(target)
		d.refusals++
	}
	return 0, false
}

// A shunning passes over a relay that refused an order, for a turn.
type shunning struct {
	relay relayIndex
	until time.Duration
}

func (d *job) shun(r relayIndex) {
	d.shunned = append(d.shunned, shunning{r, d.w.now + d.w.policy.Turn})
	d.tally.refusals++
}

// leaveRest has s judged again, for the copies that found no place.
func (d *job) leaveRest(s *stripe) bool {
	d.touch(s)
	return true
}

func (d *job) settleOrder(f *fill, done bool) {
	f.keeper.inFlight--
	if d.mending--; f.class == urgent {
		d.mendingUrgent--
	}
	if !done {
		if f.moved == 0 && d.w.all[f.target].alive {
			d.shun(f.target)
		}
		return
	}
	d.tally.repairs++
	d.tally.repairedPieces += d.g.RowsIn(f.stripe.index)
	d.tally.fetching.add(d.w.now - f.began)
	if f.rebuild {
		d.tally.rebuilds++
	}
}

// backlog returns the copies that are missing or under way, and those of them
// that endangered lots wait for.
func (d *job) backlog() (all, endangered int) {
	all, endangered = d.mending, d.mendingUrgent
	for _, s := range d.troubled {
		for _, g := range s.gaps {
			if all += g.Missing; g.Endangered {
				endangered += g.Missing
			}
		}
	}
	return all, endangered
}
