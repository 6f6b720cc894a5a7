package seeded

import (
	"maps"
	"slices"
)

// A draw is what some readers take of one lot, in bits a second, and how that is split among its holders.
type draw struct {
	rate    float64
	holders []*Relay
	split   []float64
}

// fluidBound returns the multiple of the recipients' demand that would fill some holders' uplinks, if the
// recipients were spread evenly over their packages, and each lot's readers perfectly over its holders.
func (net *Network) fluidBound() float64 {
	const rounds = 60 // each draw in turn levels its holders, which converges on the least peak
	draws, busy := net.draws(), map[*Relay]float64{nil: 0}
	for range rounds {
		for _, d := range draws {
			d.level(busy)
		}
	}
	return 1 / slices.Max(slices.Collect(maps.Values(busy)))
}

// draws has two for each data lot: that of the readers who reach its outbound-only holders, and that of the others.
func (net *Network) draws() (draws []draw) {
	for _, d := range net.Deliveries {
		g, rate := d.Geometry, 0.0
		for _, t := range d.Recipients {
			rate += t.Trip.Mbit * 1e6 / float64(g.Stripes()*g.Data)
		}
		holders := make([][]*Relay, g.Lots())
		for _, r := range net.Relays {
			if h := r.store.byID[d.ID]; h != nil {
				for lot := range h.signed.All() {
					holders[lot] = append(holders[lot], r)
				}
			}
		}
		for lot, all := range holders {
			open := slices.DeleteFunc(slices.Clone(all), func(r *Relay) bool { return r.OutboundOnly })
			for _, part := range []draw{{rate: rate * net.PunchShare, holders: all}, {rate: rate * (1 - net.PunchShare), holders: open}} {
				if part.split = make([]float64, len(part.holders)); part.rate > 0 && g.Column(lot) < g.Data {
					draws = append(draws, part)
				}
			}
		}
	}
	return draws
}

// level splits d anew, so that those of its holders which get any are equally busy.
func (d draw) level(busy map[*Relay]float64) {
	level := 0.0
	for i, r := range d.holders {
		busy[r] -= d.split[i] / r.Line().Up
		level = max(level, busy[r]+d.rate/r.Line().Up)
	}
	for range d.holders { // each round leaves out those that are busier than the level without d
		load, lines := d.rate, 0.0
		for _, r := range d.holders {
			if busy[r] < level {
				load, lines = load+busy[r]*r.Line().Up, lines+r.Line().Up
			}
		}
		level = load / lines
	}
	for i, r := range d.holders {
		d.split[i] = max(level-busy[r], 0) * r.Line().Up
		busy[r] = max(busy[r], level)
	}
}
