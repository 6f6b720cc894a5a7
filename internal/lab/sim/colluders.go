package sim

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// A conspiracy is the colluders' work against one delivery.
type conspiracy struct {
	claimed delivery.LotSet // they all say that they are fetching these
	hoarded int             // stripes
	shirked []*fill
	near    *placement.Counter // on a roster without half of the honest relays
}

const (
	// The colluders leave this long before the release, so that a run shows what follows.
	lastStand  = 6 * time.Hour
	creepEvery = 12 * time.Hour
	countEvery = 20 * time.Minute
	// They feign progress this often.
	feignEvery = 4 * time.Minute
)

// conspire is the colluders' part of a tick.
func (d *job) conspire() {
	w := d.w
	if w.Colluders == 0 || !w.all[0].alive {
		return
	}
	for ; d.hoarded < len(d.stripes) && d.stripes[d.hoarded].kept; d.hoarded++ {
		d.hoard(&d.stripes[d.hoarded])
		d.creep(d.hoarded, d.hoarded+1)
	}
	if w.every(creepEvery) {
		d.near = nil
		d.creep(0, d.hoarded)
	}
	d.shirked = slices.DeleteFunc(d.shirked, func(f *fill) bool {
		if f.stripe.kept {
			d.sign(f.stripe, lotCopy{relay: f.target, column: uint8(f.column)})
		}
		return f.stripe.kept
	})
	if d.held && w.every(countEvery) {
		d.countSeats()
	}
	if w.tries(Stall) && w.every(feignEvery) && d.stripes[0].kept {
		d.feignProgress()
	}
}

// countSeats notes for how many lots of one stripe the colluders alone have all the
// copies that count. No keeper replaces the honest copies of such a lot. Without
// keepers, more of them than the parity are taken for a loss.
func (d *job) countSeats() {
	for i := range d.stripes {
		var seats [geometry.MaxWidth]int
		owned := 0
		for _, c := range d.stripes[i].copies {
			if int(c.relay) < d.w.Colluders && !d.counter().Stray(d.g.Lot(i, int(c.column)), &d.w.all[c.relay].Relay, d.holdings[c.relay].placed) {
				seats[c.column]++
				owned += one(seats[c.column] == d.copies())
			}
		}
		d.tally.mostOwned = max(d.tally.mostOwned, owned)
	}
	d.lost = d.lost || d.w.Keepers == 0 && d.tally.mostOwned > d.g.Parity
}

func (d *job) hoard(s *stripe) {
	for n := 0; d.w.tries(Hoard) && n < (d.g.Parity+2)*d.copies(); n++ {
		d.sign(s, lotCopy{relay: relayIndex(n % d.w.Colluders), column: uint8(n / d.copies())})
	}
}

// creep has the colluders fetch each lot of some stripes for which they are
// within about twice the window. So they hold it from the moment that they count.
func (d *job) creep(from, to int) {
	w := d.w
	if !w.tries(Creep) {
		return
	}
	if d.near == nil {
		thinned := slices.DeleteFunc(slices.Clone(w.roster.Relays()), func(r roster.Relay) bool {
			return !w.all[indexOf(r.ID)].colludes && d.rng.IntN(2) == 0
		})
		d.near = placement.NewCounter(d.terms(), roster.New(thinned))
	}
	for lot := d.g.Lot(from, 0); lot < d.g.Lot(to, 0); lot++ {
		for r := range d.near.Candidates(lot) {
			if index := indexOf(r.ID); w.all[index].colludes {
				d.sign(&d.stripes[d.g.Stripe(lot)], lotCopy{relay: index, column: uint8(d.g.Column(lot))})
			}
		}
	}
}

// shirks reports whether a colluder turns a lot down, and keeps the placement.
func (d *job) shirks(f *fill) bool {
	h := d.holdings[f.target] // its first lot keeps it in the sender's pool
	shirks := d.Target && d.w.all[f.target].colludes && d.w.tries(Shirk) && h.placed.Len() > 1
	if shirks {
		d.shirked = append(d.shirked, f)
	}
	return shirks
}

// feignProgress has each colluder withdraw a lot and announce it again. It also
// drops the claims on lots that were repaired in spite of them.
func (d *job) feignProgress() {
	for i := range relayIndex(d.w.Colluders) {
		if d.holding(i).lots.Len() == 0 {
			d.sign(&d.stripes[0], lotCopy{relay: i, column: uint8(int(i) % d.g.Width())})
		}
		h := d.holdings[i]
		all := h.lots
		for _, h.lots = range []delivery.LotSet{all.Without(delivery.Lots(all.At(0))), all} {
			h.seq++
			for _, k := range d.keepers {
				d.announce(k, i)
			}
		}
	}
	var short []int
	for lot := range d.claimed.All() {
		if int(d.stripes[d.g.Stripe(lot)].lots[d.g.Column(lot)].live) < d.copies() {
			short = append(short, lot)
		}
	}
	d.claimed = delivery.Lots(short...)
}

// falseRepairers returns those that a colluding keeper names for the lots that a
// fellow is about to order. They are taken to have a seat at all times.
func (d *job) falseRepairers(due delivery.LotSet) (named []identity.ID) {
	if !d.Target || !d.w.tries(Stall) {
		return nil
	}
	d.claimed = d.claimed.Union(due)
	for i := range d.w.Colluders {
		named = append(named, d.w.all[i].ID)
	}
	return named
}

// desert has the colluders drop everything shortly before the release of their
// target. Any better moment has been tried already; see [job.judge].
func (w *world) desert() {
	for _, d := range w.jobs {
		if d.Target && d.held && len(w.Jobs) > 0 && w.now >= d.releaseAt-lastStand {
			for w.staying > 0 {
				w.staying--
				w.kill(w.staying, w.now)
			}
		}
	}
}

func (w *world) blinking() bool { return w.tries(Blink) && w.now/(5*time.Minute)%2 == 0 }
