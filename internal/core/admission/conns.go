package admission

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// uploadConns is how many connections the uploads may keep to a reachable relay, on average. It is a quarter of what a
// relay accepts. Senders add further flows, and holders and recipients need the rest.
const uploadConns = 256

// openingTime is how long an upload keeps the flows that it dials at its start, before it knows its line's rate.
const openingTime = 30 * time.Second

// leastSilence outlasts the time between a sender's signs of life, at any time scale.
const leastSilence = 5 * time.Second

// Begin is [Gate.Decide] for an upload that has no grant yet. That also waits until the relays have connections for it.
func (g *Gate) Begin(o Offer, r *roster.Roster, now time.Time) error {
	return g.decide(o, r, now, true)
}

// Heard notes a sign of life from the sender of an admitted offer. A sender that gives none has no connections.
func (g *Gate) Heard(id delivery.ID, now time.Time) {
	if e, admitted := g.offers[id]; admitted {
		e.heard = now
		g.offers[id] = e
	}
}

// holdersOf returns about how many relays an upload uses, if there are enough.
func holdersOf(o Offer) int {
	return min(placement.HandoffSpread(o.Geometry, o.Copies), o.Geometry.Lots()*o.Copies)
}

// flows returns how many times an upload counts. If a new one counted only once, all that wait would begin together
// when many end together, and their first flows would push out the others' connections.
func (e *entry) flows(now time.Time) float64 {
	if now.Sub(e.since) < openingTime {
		return 2
	}
	return 1
}

// connects reports whether the relays have connections for me, beside the running uploads and those that have waited
// longer for connections. Until own has a twentieth of them, each other invite counts for no more than that, so a few
// users' offers can't keep anyone out.
func (g *Gate) connects(own *account, me waiter, r *roster.Roster, now time.Time) bool {
	on, conns := connsOn{r, me.holders, map[string]relaySet{}}, map[*account]float64{}
	for _, e := range g.offers {
		if e.stage == uploading && now.Sub(e.heard) < g.silence && (e.account == own || e.account.uploads.good()) {
			conns[e.account] += on.of(e.holders, e.spread) * e.flows(now)
		}
	}
	for _, a := range g.accounts {
		for id, w := range a.line {
			if w.unconnected && w.before(me) && !g.Admitted(id) {
				conns[a] += on.of(w.holders, w.spread)
			}
		}
	}
	const part = float64(uploadConns) / leftPart
	var all float64
	for _, n := range conns {
		if conns[own] < part {
			n = min(n, part)
		}
		all += n
	}
	return all < uploadConns
}

// connsOn works out what uploads take of some relays' connections.
type connsOn struct {
	r    *roster.Roster
	some roster.Filter
	sets map[string]relaySet // by the key of an upload's filter
}

// A relaySet is the relays that an upload may use.
type relaySet struct {
	relays int
	// each is what one connection to the set adds to the mean of the relays in question.
	each float64
}

// of returns the connections that an upload to spread of the relays in holders adds to each reachable relay in
// question. The connection to an outbound-only holder takes a place on its middle relay.
func (c *connsOn) of(holders roster.Filter, spread int) float64 {
	set, known := c.sets[holders.Key()]
	if !known {
		theirs := c.r.Within(holders)
		shared := float64(reachable(theirs.Within(c.some))) / float64(max(1, reachable(theirs)))
		set = relaySet{len(theirs.Relays()), shared / float64(max(1, reachable(c.r.Within(c.some))))}
		c.sets[holders.Key()] = set
	}
	return float64(min(spread, set.relays)) * set.each
}

func reachable(r *roster.Roster) (n int) {
	relays := r.Relays()
	for i := range relays {
		if relays[i].Reachable() {
			n++
		}
	}
	return n
}
