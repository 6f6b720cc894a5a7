package repair

import (
	"time"

	"baton/internal/core/placement"
)

// A copy is late either because its relay stalls, or because its holders have many others to pass on first. To order
// it again helps against the first, and makes the second worse: the new order reads from the same holders, and takes a
// place in another relay's queue. Each late copy then makes more copies late, until repair stands with idle lines.

// fullestLine is the most that a holder is believed to store, as time on its uplink. Admission allows no more.
const fullestLine = placement.LongestLife / 3

// patience returns for how long a relay is believed to be fetching a lot. Beyond the time for the lot itself, that is
// what half of its holders' uplinks need for their backlog. The stripe is a sample of all that they hold, so the
// backlog is the same share of that as is short here. In a calm or an empty network it is next to nothing.
func (d *Duty) patience(l *shortage) time.Duration {
	g := d.cfg.Geometry
	s, column := d.stripes[g.Stripe(l.lot)], g.Column(l.lot)
	held, uplink := d.loadOfSources(s.columns[column : column+1])
	if uplink == 0 { // a rebuild reads from the whole stripe
		held, uplink = d.loadOfSources(s.columns)
	}
	seconds := min(held/max(uplink, 1), fullestLine.Seconds()) * float64(s.Short) / float64(g.Width())
	return d.cfg.Policy.FetchTimeout(g) + time.Duration(2*seconds*float64(time.Second))
}

// loadOfSources sums what the sources of some lots say that they store, and their uplinks.
func (d *Duty) loadOfSources(columns []column) (held, uplink float64) {
	for i := range columns {
		for _, p := range columns[i].parts {
			if !p.counts || p.copy.State != placement.Held && p.copy.State != placement.Leaving {
				continue
			}
			if r, listed := d.roster.Get(p.contact.relay.ID); listed {
				held, uplink = held+float64(max(0, r.Capacity-r.Free)), uplink+float64(placement.Uplink(&r))
			}
		}
	}
	return held, uplink
}
