package placement_test

import (
	"math/rand/v2"
	"testing"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// repairers returns the relay that a keeper picks for each lot of 100 GB, of which none has a holder.
func repairers(t *testing.T, r *roster.Roster, rebuilds bool) (picked []roster.Relay) {
	g := plan(t, 1e11)
	counter, rng := placement.NewCounter(terms(g, 3), r), rand.New(rand.NewPCG(1, 2))
	for lot := range g.Lots() {
		relay, err := placement.New(placement.Config{Geometry: g, Copies: 3, Counter: counter, Rebuilds: rebuilds}, r, rng).Pick(lot)
		if err != nil {
			t.Fatal(err)
		}
		picked = append(picked, relay)
	}
	return picked
}

func TestARebuildGoesToAFastLink(t *testing.T) {
	const slow, fast = 12.5e6, 125e6
	r := network(2000, func(i int, r *roster.Relay) {
		if r.Capacity, r.Free, r.Uplink = 2e12, 2e12, slow; i%3 == 0 {
			r.Free, r.Uplink = 5e10, fast
		}
	})
	counter := placement.NewCounter(terms(plan(t, 1e11), 3), r)
	for lot, picked := range repairers(t, r, true) {
		for relay, place := range counter.Candidates(lot) {
			if picked.Uplink == slow && relay.Uplink == fast && place < placement.Window/2 {
				t.Fatalf("lot %d is rebuilt on a slow link, with a fast one at place %d", lot, place)
			}
		}
	}
}

func TestABoastWinsFewOrders(t *testing.T) {
	const boast, onePer = 1e15, 50
	r := network(2000, func(i int, r *roster.Relay) {
		if r.Capacity, r.Free, r.Uplink = 2e12, 2e12, 37.5e6; i%onePer == 0 {
			r.Capacity, r.Free, r.Uplink = boast, boast, 1e10
		}
	})
	picked, won := repairers(t, r, false), 0
	for _, relay := range picked {
		if relay.Capacity == boast {
			won++
		}
	}
	if won > 4*len(picked)/onePer {
		t.Errorf("one volunteer in %d wins %d of %d orders", onePer, won, len(picked))
	}
}

// A copy in the second half of a window often drops out of it, and is then made twice.
// On a full network that fills the disks, which sends more copies there.
func TestAFullNetworkStillMendsAtTheTopOfAWindow(t *testing.T) {
	r := network(2000, func(i int, r *roster.Relay) {
		if r.Capacity, r.Free, r.Uplink = 2e12, 1e12, 37.5e6; i%10 == 0 {
			r.Free = r.Capacity
		}
	})
	counter := placement.NewCounter(terms(plan(t, 1e11), 3), r)
	for lot, picked := range repairers(t, r, false) {
		for relay, place := range counter.Candidates(lot) {
			if relay.ID == picked.ID && place >= placement.Window/2 {
				t.Fatalf("lot %d goes to place %d", lot, place)
			}
		}
	}
}
