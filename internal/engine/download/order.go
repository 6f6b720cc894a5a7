package download

import (
	"encoding/binary"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/engine/tuning"
)

// leastTurns is the fewest stripes for which it pays to begin at another stripe than the first.
const leastTurns = 4

// OwnStripe returns a [Plan.First] for a recipient. Many recipients that began at the same stripe would stay
// together, and use only one stripe's holders at a time.
func OwnStripe(g geometry.Geometry, recipient identity.ID) int {
	if g.Stripes() < leastTurns || g.ContentBytes <= tuning.OrderedBytes {
		return 0
	}
	return int(binary.BigEndian.Uint32(recipient[:]) % uint32(g.Stripes()))
}

// leads reports whether a row comes before the first stripe of the plan. Those rows are asked for beside the
// listing, and keep the downlink busy until that stripe's holders answer.
func (m *Machine) leads(stripe, row int) bool {
	return stripe == 0 && row <= m.g.ListingPieces()/m.g.Data+1
}

// inBands reports whether pieces are fetched in order, band by band. That is not needed for a package that fits in
// the user's page cache, and whose holders read little.
func (m *Machine) inBands() bool { return m.g.ContentBytes > tuning.OrderedBytes }

// rank orders the pulls by bands of rows, so that the user's disk can be written in order.
func (m *Machine) rank(stripe, row int) int64 {
	turn, bands := stripe-m.first, (m.g.StripeRows+geometry.BandRows-1)/geometry.BandRows
	switch {
	case !m.inBands():
		return int64(stripe)
	case m.first > 0 && m.leads(stripe, row):
		return 0
	case turn < 0:
		turn += m.g.Stripes()
	}
	return int64(turn*bands + row/geometry.BandRows)
}

// nextStripe returns the first stripe, in that order, with pieces that are wanted.
func (m *Machine) nextStripe() int {
	index, found := m.wanted.firstFrom(m.g.FirstRow(m.first) * m.g.Data)
	if !found {
		index, _ = m.wanted.firstFrom(0)
	}
	lot, _ := m.g.Locate(index)
	return m.g.Stripe(lot)
}
