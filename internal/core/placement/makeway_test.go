package placement

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

// makingWay turns a model of trims into one in which each holder may also make way.
func (m *trimming) makingWay(short bool) *trimming {
	for _, c := range m.rosters {
		c.SetRoster(c.whole.WithShortage(map[bool]roster.Shortage{true: roster.Severe}[short]))
	}
	m.rule = func(c *Counter, own Witness, others []Witness) bool {
		return c.Surplus(0, own, others) != nil || c.MakesWay(0, own, others) != nil
	}
	m.least = Afforded(m.rosters[0].roster, 0, m.copies, false)
	return m
}

func TestMakingWayLeavesTwoCopiesAndKWhileThereIsRoom(t *testing.T) {
	for name, m := range map[string]*trimming{
		"3 of 4":                    newTrimming(3, 4, -1).makingWay(true),
		"3 of 4, with room":         newTrimming(3, 4, -1).makingWay(false),
		"two of one volunteer":      newTrimming(3, 4, -1).twins().makingWay(true),
		"3 of 3, the first forgets": newTrimming(3, 3, 0).makingWay(true),
		"3 of 3, the last forgets":  newTrimming(3, 3, 2).makingWay(true),
		"2 of 3":                    newTrimming(2, 3, -1).makingWay(true),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, stored, _ := m.explore()
			if t.Logf("%d states", states); stored != m.least {
				t.Errorf("at worst %d volunteers have the lot", stored)
			}
		})
	}
}

func TestOneOfALotsThreeHoldersMayMakeWayInAnyRegions(t *testing.T) {
	for _, regions := range []string{"abc", "aaa", "aab", "aba", "baa"} {
		m, may := newTrimming(3, 3, -1).makingWay(true), 0
		var holders []Witness
		for i := range m.relays {
			m.relays[i].Region = regions[i:][:1]
			holders = append(holders, Witness{Relay: &m.relays[i], Placed: true})
		}
		for i, own := range holders {
			if m.rosters[0].MakesWay(0, own, slices.Delete(slices.Clone(holders), i, i+1)) != nil {
				may++
			}
		}
		if may != 1 {
			t.Errorf("in the regions %s, %d may make way", regions, may)
		}
	}
}

// A crowding is a model of one stripe, of which any one lot may be lost. Volunteers 0 and 1 are liars: they store
// nothing, pass every check by fetching on demand, and tell each asker what they like. Each lot has a copy on an
// honest volunteer, which finds both liars before itself, and may at any time withdraw its copy, ask another honest
// volunteer what it claims, delete its copy, or take it back.
type crowding struct {
	*Counter
	relays []roster.Relay

	// The planted mistakes.
	asksFirst, claimsAside, trustsWitnesses bool
}

const crowdedLots = 4

type crowdedLot struct {
	phase phase
	heard uint8 // the lots that their honest holders claimed
}

func newCrowding() *crowding {
	m := &crowding{}
	for i := range 2 + crowdedLots {
		name := fmt.Sprint(i)
		m.relays = append(m.relays, roster.Relay{ID: identity.ID{byte(i)}, Addr: "relay:1", Volunteer: name, RankKey: roster.NameRankKey(name)})
	}
	g := geometry.Geometry{ListingBytes: 1, PieceBytes: 4096, Data: crowdedLots - 1, Parity: 1, StripeRows: 1}
	m.Counter = NewCounter(Terms{Geometry: g, Copies: 3}, roster.New(slices.Clone(m.relays)).WithShortage(roster.Severe))
	return m
}

// convinced reports whether some story of the liars makes a holder that has heard of some lots find the stripe safe.
func (m *crowding) convinced(heard uint8) bool {
	set := func(mask int) (lots delivery.LotSet) {
		for lot := range crowdedLots {
			if mask>>lot&1 > 0 {
				lots = lots.Union(delivery.Lots(lot))
			}
		}
		return lots
	}
	for story := range 1 << (2 * crowdedLots) {
		holdings := []Holding{{Relay: m.relays[0], Lots: set(story)}, {Relay: m.relays[1], Lots: set(story >> crowdedLots)}}
		for lot := range crowdedLots {
			holdings = append(holdings, Holding{Relay: m.relays[2+lot], Lots: set(int(heard) & (1 << lot))})
		}
		if m.trustsWitnesses || m.Outlasts(0, holdings) {
			return true
		}
	}
	return false
}

// mostDeleted visits every state, and returns the most lots that are ever left to the liars alone.
func (m *crowding) mostDeleted() (most int) {
	var convinced [1 << crowdedLots]bool
	for heard := range convinced {
		convinced[heard] = m.convinced(uint8(heard))
	}
	queue := [][crowdedLots]crowdedLot{{}}
	for seen := map[[crowdedLots]crowdedLot]bool{}; len(queue) > 0; queue = queue[1:] {
		s, gone := queue[0], 0
		for i, own := range s {
			if own.phase == deleted {
				gone++
				continue
			}
			moves := []crowdedLot{{}}
			if own.phase == claimed {
				moves = append(moves, crowdedLot{aside, own.heard})
			} else if convinced[own.heard] {
				moves = append(moves, crowdedLot{phase: deleted})
			}
			for j, other := range s {
				if j != i && (own.phase == aside || m.asksFirst) && (other.phase == claimed || other.phase == aside && m.claimsAside) {
					moves = append(moves, crowdedLot{own.phase, own.heard | 1<<j})
				}
			}
			next := s
			for _, next[i] = range moves {
				if !seen[next] {
					seen[next], queue = true, append(queue, next)
				}
			}
		}
		most = max(most, gone)
	}
	return most
}

func TestLiarsWhoFetchOnDemandAreLeftNoMoreLotsThanParity(t *testing.T) {
	if m := newCrowding(); m.mostDeleted() != m.Geometry.Parity {
		t.Errorf("%d lots are left to the liars", m.mostDeleted())
	}
	for name, plant := range map[string]func(*crowding){
		"the stripe is counted before the copy is withdrawn": func(m *crowding) { m.asksFirst = true },
		"a withdrawn copy is claimed":                        func(m *crowding) { m.claimsAside = true },
		"two whole readings are enough":                      func(m *crowding) { m.trustsWitnesses = true },
	} {
		m := newCrowding()
		if plant(m); m.mostDeleted() <= m.Geometry.Parity {
			t.Errorf("the model misses it if %s", name)
		}
	}
}

func TestOutlastsAgreesWithTryingEveryLoss(t *testing.T) {
	const volunteers = 9
	rng, outcomes := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 1000 {
		g := geometry.Geometry{ListingBytes: 1, PieceBytes: 4096, Data: 16, Parity: 1 + rng.IntN(6), StripeRows: 1}
		copies, holders := 3+rng.IntN(3), make([]int, g.Width()) // sets of volunteers
		holdings := make([]Holding, 2*volunteers)                // each has two relays
		var relays []roster.Relay
		for i := range holdings {
			name := fmt.Sprint(i % volunteers)
			holdings[i].Relay = roster.Relay{ID: identity.ID{byte(i)}, Addr: "relay:1", Volunteer: name, RankKey: roster.NameRankKey(name), Draining: i == 0}
			relays = append(relays, holdings[i].Relay)
		}
		for lot := range holders {
			for range 1 + rng.IntN(5) {
				i := rng.IntN(len(holdings))
				if holdings[i].Lots = holdings[i].Lots.Union(delivery.Lots(lot)); i > 0 {
					holders[lot] |= 1 << (i % volunteers)
				}
			}
		}
		want := true
		for gone := range 1 << volunteers {
			lost := len(slices.DeleteFunc(slices.Clone(holders), func(set int) bool { return set&^gone != 0 }))
			want = want && (bits.OnesCount(uint(gone)) >= copies || lost <= g.Parity)
		}
		if outcomes[want]++; NewCounter(Terms{Geometry: g, Copies: copies}, roster.New(relays)).Outlasts(0, holdings) != want {
			t.Fatalf("with %d copies, %d lots of parity and the holders %b, the answer is not %v", copies, g.Parity, holders, want)
		}
	}
	if outcomes[true] < 50 || outcomes[false] < 50 {
		t.Errorf("the outcomes are one-sided: %v", outcomes)
	}
}
