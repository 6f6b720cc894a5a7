package admission

import (
	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
)

// A sender may place a sparePart-th more copies than were admitted at no charge,
// since it replaces holders that fall silent, and some of those return.
const sparePart = 10

// FreeCopies returns how many copies of lots a sender may place for a delivery before the rest are charged.
func FreeCopies(g geometry.Geometry, copies int) int {
	admitted := copies * g.Lots()
	return admitted + admitted/sparePart
}

// Placed notes that relays hold so many copies of lots that the sender of o gave them.
// Those beyond [FreeCopies] count against its invite's quota until the next call, or the delivery's end.
// They take no room from other invites, since relays drop such copies when the room is wanted.
func (g *Gate) Placed(o Offer, copies int) {
	e, admitted := g.offers[o.ID]
	if !admitted {
		return
	}
	beyond := max(0, copies-FreeCopies(o.Geometry, o.Copies))
	if beyond == 0 {
		delete(e.account.excess, o.ID)
		return
	}
	e.account.excess[o.ID] = int64(float64(e.charge.quota()) * float64(beyond) / float64(o.Copies*o.Geometry.Lots()))
}

// An excess is the quota that an invite's deliveries take with the copies beyond their offers.
type excess map[delivery.ID]int64

func (e excess) total() (bytes int64) {
	for _, n := range e {
		bytes += n
	}
	return bytes
}
