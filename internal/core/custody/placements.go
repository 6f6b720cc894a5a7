package custody

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// MaxPlacements bounds [Placements]. An honest sender needs a second one only when it
// places lots on a relay before it has learned what an earlier run placed there.
const MaxPlacements = 8

// Placements together name every lot that a sender has given one relay. They are the
// evidence of how much the sender has stored there, which one placement alone is not,
// since a sender could leave its earlier lots out of each new one. The newest is first.
type Placements []Placement

// CheckPlacements is like [Placement.Check], for the placement that a relay shows, and for any further ones.
func CheckPlacements(network identity.ID, a *statement.Admitted, relay identity.ID, shown Placement, further []Placement) error {
	if len(further) > MaxPlacements {
		return fault.Integrity.Errorf("it shows more than %d placements", MaxPlacements)
	}
	for _, p := range append([]Placement{shown}, further...) {
		if err := p.Check(network, a, relay); err != nil {
			return err
		}
	}
	return nil
}

// Has reports whether p is one of them.
func (ps Placements) Has(p Placement) bool {
	return slices.ContainsFunc(ps, func(known Placement) bool { return known.Signature == p.Signature && known.Lots.Equal(p.Lots) })
}

// Lots returns all the lots that they name.
func (ps Placements) Lots() (lots delivery.LotSet) {
	for _, p := range ps {
		lots = lots.Union(p.Lots)
	}
	return lots
}

// With adds a checked placement, and keeps an earlier one only if it names a held lot
// that no newer one does. It returns ps unchanged if more than [MaxPlacements] would be left.
func (ps Placements) With(p Placement, held delivery.LotSet) Placements {
	kept, unnamed := Placements{p}, held.Without(p.Lots)
	for _, earlier := range ps {
		if rest := unnamed.Without(earlier.Lots); rest.Len() < unnamed.Len() {
			kept, unnamed = append(kept, earlier), rest
		}
	}
	if len(kept) > MaxPlacements {
		return ps
	}
	return kept
}
