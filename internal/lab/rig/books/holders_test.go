package books

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

func TestScatteredCopiesCountAndReachEveryProcess(t *testing.T) {
	const played, timed = 1000, 100
	troupe := newTroupe(part{First: realKeepers, Count: timed, Relays: played})
	for n := range troupe.actors {
		troupe.actors[n] = troupe.newActor(n)
	}
	troupe.listEveryone()
	var listed []roster.Relay
	for n := range realKeepers + played {
		m := troupe.Relay(n)
		relay := roster.Relay{ID: m.ID(), Volunteer: m.Name, Addr: troupe.addr(n), Capacity: capacity, Free: capacity, Uplink: uplink}
		sum := sha256.Sum256([]byte(m.Name))
		copy(relay.RankKey[:], sum[:])
		listed = append(listed, relay)
	}
	relays := roster.New(listed)
	p := &parcel{Delivery: troupe.Offer(troupe.User("sender", 0), 50e9, statement.Offer{Salt: recordtest.Salt(1)})}
	terms := placement.Terms{Delivery: p.ID, Geometry: p.Geometry, Copies: copies}
	if err := troupe.scatter(p, terms, relays, rand.New(rand.NewPCG(1, 0))); err != nil {
		t.Fatal(err)
	}
	var holdings []placement.Holding
	for _, a := range p.holders {
		if a.passesBy {
			t.Errorf("%s holds lots, and may leave", a.Name)
		}
		relay, _ := relays.Get(a.ID())
		holdings = append(holdings, placement.Holding{Relay: relay, Lots: a.held[p.ID]})
	}
	for lot, n := range placement.NewCounter(terms, relays).Count(holdings) {
		if n.Copies != copies {
			t.Fatalf("lot %d has %d copies that count", lot, n.Copies)
		}
	}
	if _, most := troupe.holdings.spread(); most != len(holdings) || most <= timed {
		t.Errorf("%d holders are reported of %d, and the first process plays %d", most, len(holdings), timed)
	}
}
