package placement_test

import (
	"math/rand/v2"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// A signed placement stands after the lot is turned down.
func TestTurningLotsDownEarnsNoMorePlacements(t *testing.T) {
	const colluders, copies = 20, 3
	colludes := map[identity.ID]bool{}
	r := network(2000, func(i int, r *roster.Relay) {
		if i < colluders {
			r.Capacity, r.Free, r.Uplink, colludes[r.ID] = 1e15, 1e15, 1e10, true
		}
	})
	g := plan(t, 1e12)
	p := placement.New(placement.Config{Geometry: g, Copies: copies, Spread: placement.HandoffSpread(g, copies)}, r, rand.New(rand.NewPCG(1, 2)))
	for id := range colludes {
		p.Prefer([]identity.ID{id})
	}
	signed := 0
	for placed := 0; placed < g.Lots()*copies; {
		relay, err := p.Pick(placed / copies)
		if err != nil {
			t.Fatal(err)
		}
		if colludes[relay.ID] {
			signed++
			p.Drop(placed/copies, relay.ID)
		} else {
			placed++
		}
	}
	if each := float64(signed) / colluders / float64(g.Stripes()); each > 1.1 {
		t.Errorf("each colluder has placements for %.1f lots of a stripe", each)
	}
}
