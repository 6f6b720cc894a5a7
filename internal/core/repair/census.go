package repair

import (
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// A Census is a relay's own count of a lot that it has been ordered to repair.
type Census struct {
	placement.Terms
	Roster *roster.Roster
	Lot    int
	Self   identity.ID
	Placed bool // the sender chose this relay for the lot, so it counts wherever it ranks
}

// Witnesses returns the peers whose copies can show the order to be needless: the named peers, and the lot's
// holders in stripe, which lists holders by column. It leaves out peers whose volunteer has more of the stripe
// than its share, since keepers may not credit them with this lot.
func (c Census) Witnesses(named []network.Peer, stripe [][]network.Peer) (witnesses []network.Peer) {
	volunteer := func(peer network.Peer) string {
		listed, _ := c.Roster.Get(peer.ID)
		return listed.Volunteer
	}
	held := map[string]int{}
	for column, holders := range stripe {
		for _, peer := range holders {
			held[volunteer(peer)]++
		}
		if column == c.Geometry.Column(c.Lot) {
			named = Union(slices.Clone(named), holders)
		}
	}
	share := placement.Share(c.Geometry, c.Copies, c.Among(c.Roster))
	return slices.DeleteFunc(slices.Clone(named), func(peer network.Peer) bool { return peer.ID == c.Self || held[volunteer(peer)] > share })
}

// Afforded is [placement.Afforded] for the lot. stripe lists holders by column.
func (c Census) Afforded(stripe [][]network.Peer) int {
	volunteers := make([][]string, len(stripe))
	for column, holders := range stripe {
		for _, peer := range holders {
			if listed, _ := c.Roster.Get(peer.ID); listed.Volunteer != "" && listed.Counts() && peer.ID != c.Self && !slices.Contains(volunteers[column], listed.Volunteer) {
				volunteers[column] = append(volunteers[column], listed.Volunteer)
			}
		}
	}
	return placement.Afforded(c.Roster, c.Lot, c.Copies, placement.Exposed(c.Geometry.Parity, c.Geometry.Column(c.Lot), volunteers))
}

// Judge reports whether a copy on this relay is needed, given the copies that the witnesses have proved. silent is
// the number of witnesses yet to answer, and sure says that their answers can't change the result.
func (c Census) Judge(proved []placement.Holding, silent int) (short, sure bool) {
	g, counter := c.Geometry, placement.NewCounter(c.Terms, c.Roster)
	counter.Share = g.Width()
	self, listed := c.Roster.Get(c.Self)
	n := counter.CountStripe(g.Stripe(c.Lot), proved)[g.Column(c.Lot)]
	if n.Missing(c.Copies) == 0 || listed && !c.Placed && !counter.Lacks(c.Lot, n, &self) {
		frees := listed && counter.Frees(c.Lot, &self, c.holders(proved))
		return frees, !frees || silent == 0
	}
	return true, silent == 0 || n.Anywhere+silent < c.Copies
}

func (c Census) holders(proved []placement.Holding) (relays []*roster.Relay) {
	for i := range proved {
		if proved[i].Lots.Has(c.Lot) {
			relays = append(relays, &proved[i].Relay)
		}
	}
	return relays
}

// Union appends to a the peers of b that it lacks, up to [wire.MaxPeers].
func Union(a, b []network.Peer) []network.Peer {
	for _, peer := range b {
		if len(a) < wire.MaxPeers && !slices.ContainsFunc(a, func(p network.Peer) bool { return p.ID == peer.ID }) {
			a = append(a, peer)
		}
	}
	return a
}
