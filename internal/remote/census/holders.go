package census

import (
	"math/rand/v2"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// ShownBy returns what a relay has shown, which may be nothing.
func (r Report) ShownBy(id identity.ID) placement.Holding {
	if at := slices.IndexFunc(r.Evidence.Shown, func(h placement.Holding) bool { return h.Relay.ID == id }); at >= 0 {
		return r.Evidence.Shown[at]
	}
	return placement.Holding{}
}

// HoldersOf returns the relays that have shown a lot.
func (r Report) HoldersOf(lot int) (holders []network.Peer) {
	for _, h := range r.Evidence.Shown {
		if h.Lots.Has(lot) {
			holders = append(holders, h.Relay.Peer())
		}
	}
	return holders
}

// Placer returns a placer that knows all holders, and picks only among the relays that terms allow.
func (r Report) Placer(config placement.Config, terms placement.Terms, rng *rand.Rand) *placement.Placer {
	placer := placement.New(config, terms.Among(r.Roster), rng)
	for _, h := range r.Evidence.Shown {
		for lot := range h.Lots.All() {
			placer.Note(lot, h.Relay)
		}
	}
	return placer
}

// IsReported reports whether the keepers have a recipient's word that a holder refuses downloads.
func (c *Census) IsReported(id identity.ID) bool { return c.named[id].Refusing }

// PlacedOn returns the lots of the sender's placement that a relay has shown, even if it has none of them whole.
func (c *Census) PlacedOn(id identity.ID) delivery.LotSet { return c.answers[id].Placement.Lots }

// Begun returns the relays that say they have set a lot's space aside: they have a damaged copy, or are filling it
// for the sender. With forAnyone, any fill counts, though it may be a keeper's rebuild.
func (c *Census) Begun(lot int, forAnyone bool) (relays []roster.Relay) {
	for id, answer := range c.answers {
		damaged := slices.ContainsFunc(answer.Remnants, func(r custody.Remnant) bool { return r.Lot == lot })
		if damaged || answer.Filling.Has(lot) && (forAnyone || answer.Placement.Lots.Has(lot)) {
			if relay, listed := c.Roster.Get(id); listed {
				relays = append(relays, relay)
			}
		}
	}
	return relays
}
