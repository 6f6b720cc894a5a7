package sim

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

// A conspiracy is the colluders' work against one delivery.
type conspiracy struct {
	claimed delivery.LotSet // they all say that they are fetching these
	hoarded int             // stripes
}

const (
	// The colluders leave this long before the release, so that a run shows what follows.
	lastStand = 6 * time.Hour
	// They feign progress this often.
	feignEvery = 4 * time.Minute
)

// conspire is the colluders' part of a tick.
func (d *job) conspire() {
	w := d.w
	if w.Colluders == 0 || !w.all[0].alive {
		return
	}
	for ; w.tries(Hoard) && d.hoarded < len(d.stripes) && d.stripes[d.hoarded].kept; d.hoarded++ {
		for n := range (d.g.Parity + 2) * d.copies() {
			d.sign(&d.stripes[d.hoarded], lotCopy{relay: relayIndex(n % w.Colluders), column: uint8(n / d.copies())})
		}
	}
	if w.tries(Stall) && w.every(feignEvery) && d.stripes[0].kept {
		d.feignProgress()
	}
}

// feignProgress has each colluder withdraw a lot and announce it again. It also
// drops the claims on lots that were mended in spite of them.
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

// falseMenders returns those that a colluding keeper names for the lots that a
// fellow is about to order. They are taken to have a seat at all times.
func (d *job) falseMenders(due delivery.LotSet) (named []identity.ID) {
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
