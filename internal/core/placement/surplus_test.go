package placement

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

const mostHolders = 4

// A trimming is a model of one lot's holders, who are all full. Each may at any time hear
// another prove the lot, judge on any roster, and crash. One that has deleted it may get it again.
type trimming struct {
	copies  int
	least   int            // the copies that must stay
	relays  []roster.Relay // by rank
	rosters []*Counter     // with none of them in the window, the first, the first two, and so on
	forgets int            // this holder may lose its placement in a crash; -1 for none

	// The planted mistakes.
	rule                                 func(c *Counter, own Witness, others []Witness) bool
	provesOnce, keepsProofs, claimsAside bool
}

type phase uint8

const (
	claimed phase = iota
	aside
	deleted
)

type holderState struct {
	phase             phase
	placed            bool
	heard, heardPlace uint8 // sets of holders: that proved the lot, and showed a placement
}

type trimState [mostHolders]holderState

func newTrimming(copies, holders, forgets int) *trimming {
	terms := Terms{Geometry: geometry.Geometry{ListingBytes: 1, PieceBytes: 4096, Data: 4, Parity: 3, StripeRows: 1}, Copies: copies}
	all := make([]roster.Relay, Window+holders)
	for i := range all {
		name := fmt.Sprint(i)
		all[i] = roster.Relay{ID: identity.ID{byte(i)}, Addr: "relay:1", Volunteer: name, RankKey: roster.NameRankKey(name)}
	}
	order := nthOrder(delivery.ID{}, 0)
	slices.SortFunc(all, func(a, b roster.Relay) int { return cmp.Compare(order.score(b.RankWord()), order.score(a.RankWord())) })
	m := &trimming{copies: copies, least: copies, relays: all[Window:], forgets: forgets}
	for inWindow := range holders + 1 {
		m.rosters = append(m.rosters, NewCounter(terms, roster.New(slices.Clone(all[inWindow:]))))
	}
	m.rule = func(c *Counter, own Witness, others []Witness) bool { return c.Surplus(0, own, others) != nil }
	return m
}

// surplus reports whether holder i finds its copy surplus on some roster.
func (m *trimming) surplus(i int, h holderState) bool {
	var others []Witness
	for j := range m.relays {
		if h.heard>>j&1 > 0 {
			others = append(others, Witness{Relay: &m.relays[j], Placed: h.heardPlace>>j&1 > 0})
		}
	}
	return slices.ContainsFunc(m.rosters, func(c *Counter) bool { return m.rule(c, Witness{Relay: &m.relays[i], Placed: h.placed}, others) })
}

// moves returns what holder i may be after one step.
func (m *trimming) moves(s trimState, i int, surplus bool) (next []holderState) {
	h := s[i]
	next = append(next, holderState{placed: h.placed}) // it starts again, takes the lot back, or is given it anew
	if h.phase == deleted {
		return next
	}
	if i == m.forgets {
		next = append(next, holderState{})
	}
	for j, other := range s[:len(m.relays)] {
		if j != i && bits.OnesCount8(h.heard) < m.copies && (other.phase == claimed || other.phase == aside && m.claimsAside) {
			heard := h
			if heard.heard |= 1 << j; other.placed {
				heard.heardPlace |= 1 << j
			}
			next = append(next, heard)
		}
	}
	switch {
	case h.phase == claimed && surplus && m.keepsProofs:
		next = append(next, holderState{aside, h.placed, h.heard, h.heardPlace})
	case h.phase == claimed && surplus, h.phase == aside && (surplus || m.provesOnce):
		next = append(next, holderState{phase: h.phase + 1, placed: h.placed})
	}
	return next
}

// explore visits every state from every choice of placed holders. It returns the fewest
// volunteers that ever have the lot, and that ever claim it.
func (m *trimming) explore() (states, leastStored, leastClaimed int) {
	type judgement struct {
		i int
		h holderState
	}
	seen, judged := map[trimState]bool{}, map[judgement]bool{}
	var queue []trimState
	for placed := range 1 << len(m.relays) {
		var s trimState
		for i := range m.relays {
			s[i].placed = placed>>i&1 > 0
		}
		seen[s], queue = true, append(queue, s)
	}
	leastStored, leastClaimed = mostHolders, mostHolders
	for ; len(queue) > 0 && leastStored >= m.least; queue = queue[1:] {
		s := queue[0]
		leastStored, leastClaimed = min(leastStored, m.volunteers(s, aside)), min(leastClaimed, m.volunteers(s, claimed))
		for i := range m.relays {
			surplus, known := judged[judgement{i, s[i]}]
			if !known {
				surplus = m.surplus(i, s[i])
				judged[judgement{i, s[i]}] = surplus
			}
			next := s
			for _, next[i] = range m.moves(s, i, surplus) {
				if !seen[next] {
					seen[next], queue = true, append(queue, next)
				}
			}
		}
	}
	return len(seen), leastStored, leastClaimed
}

func (m *trimming) volunteers(s trimState, upTo phase) (n int) {
	for i := range m.relays {
		counted := false
		for j := range i {
			counted = counted || s[j].phase <= upTo && m.relays[j].Volunteer == m.relays[i].Volunteer
		}
		if s[i].phase <= upTo && !counted {
			n++
		}
	}
	return n
}

func (m *trimming) twins() *trimming {
	m.relays[1].Volunteer, m.relays[1].RankKey = m.relays[0].Volunteer, m.relays[0].RankKey
	return m
}

func TestTrimmingLeavesKCopies(t *testing.T) {
	for name, m := range map[string]*trimming{
		"1 of 4":                    newTrimming(1, 4, -1),
		"2 of 4":                    newTrimming(2, 4, -1),
		"3 of 4":                    newTrimming(3, 4, -1),
		"two of one volunteer":      newTrimming(2, 4, -1).twins(),
		"1 of 3, the first forgets": newTrimming(1, 3, 0),
		"1 of 3, the last forgets":  newTrimming(1, 3, 2),
		"2 of 3, the first forgets": newTrimming(2, 3, 0),
		"2 of 4, the first forgets": newTrimming(2, 4, 0),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, stored, claims := m.explore()
			if t.Logf("%d states", states); stored != m.copies || claims != m.copies && m.forgets < 0 {
				t.Errorf("at worst %d volunteers have the lot and %d claim it", stored, claims)
			}
		})
	}
}

// The best copy outside a region has only copies inside it before itself, so it stays whatever the others do.
func TestTrimmingLeavesTwoRegions(t *testing.T) {
	for outside := 1; outside < 1<<mostHolders-1; outside++ {
		for _, copies := range []int{2, 3} {
			m := newTrimming(copies, mostHolders, -1)
			for i := range m.relays {
				m.relays[i].Region = fmt.Sprint(outside >> i & 1)
			}
			for placed := range 1 << mostHolders {
				var s trimState
				left := map[string]int{}
				for i := range m.relays {
					s[i] = holderState{placed: placed>>i&1 > 0, heard: (1<<mostHolders - 1) &^ (1 << i), heardPlace: uint8(placed)}
					if !m.surplus(i, s[i]) {
						left[m.relays[i].Region]++
					}
				}
				if len(left) < 2 || left["0"]+left["1"] > copies+1 {
					t.Fatalf("%d copies, regions %04b, placed %04b: %v stay", copies, outside, placed, left)
				}
			}
		}
	}
}

func TestTheModelCatchesPlantedMistakes(t *testing.T) {
	// The rule as it was first designed: a copy that does not count may rely on any that do.
	straysRelyOnAny := func(c *Counter, own Witness, others []Witness) bool {
		stray := !own.Placed && c.Stray(0, own.Relay, delivery.LotSet{})
		order, enough := c.ranking.order(0), 0
		for _, w := range others {
			if (w.Placed || !c.Stray(0, w.Relay, delivery.LotSet{})) && (stray || order.score(w.Relay.RankWord()) > order.score(own.Relay.RankWord())) {
				enough++
			}
		}
		return enough >= c.Copies
	}
	for name, c := range map[string]struct {
		model *trimming
		plant func(*trimming)
		loses bool // a file, and not only a claim
	}{
		"strays rely on any copy":      {newTrimming(2, 3, -1), func(m *trimming) { m.rule = straysRelyOnAny }, false},
		"that, and one proof":          {newTrimming(2, 3, -1), func(m *trimming) { m.rule, m.provesOnce = straysRelyOnAny, true }, true},
		"one proof":                    {newTrimming(2, 3, 0), func(m *trimming) { m.provesOnce = true }, true},
		"the first proofs count again": {newTrimming(2, 3, 0), func(m *trimming) { m.keepsProofs = true }, true},
		"a withdrawn lot is proved":    {newTrimming(2, 3, 0), func(m *trimming) { m.claimsAside = true }, true},
		"no order": {newTrimming(2, 3, -1), func(m *trimming) {
			m.rule = func(c *Counter, _ Witness, others []Witness) bool { return len(others) >= c.Copies }
		}, false},
		"relays count, not volunteers": {newTrimming(2, 3, -1).twins(), func(m *trimming) {
			m.rule = func(c *Counter, own Witness, others []Witness) bool {
				return own.Relay == &m.relays[2] && len(others) >= c.Copies
			}
		}, true},
	} {
		c.plant(c.model)
		if _, stored, claims := c.model.explore(); claims >= c.model.copies || c.loses != (stored < c.model.copies) {
			t.Errorf("%s: at worst %d volunteers have the lot and %d claim it", name, stored, claims)
		}
	}
}

func TestWhoseCopyMakesNoneSurplus(t *testing.T) {
	for name, spoil := range map[string]func(*Counter, []Witness){
		"":               func(*Counter, []Witness) {},
		"format 1":       func(c *Counter, _ []Witness) { c.Unplaced = true },
		"draining":       func(_ *Counter, w []Witness) { w[0].Relay.Draining = true },
		"over its share": func(c *Counter, w []Witness) { w[1].StripeLots = c.Share + 1 },
		"a stray":        func(_ *Counter, w []Witness) { w[1].Placed = false },
		"not allowed":    func(c *Counter, w []Witness) { c.Holders.Volunteers = []string{w[0].Relay.Volunteer} },
		"none reachable": func(_ *Counter, w []Witness) {
			for i := range w {
				w[i].Relay.Addr = network.Via("middle:1")
			}
		},
	} {
		m := newTrimming(2, 3, -1)
		c, others := m.rosters[0], []Witness{{Relay: &m.relays[0], Placed: true}, {Relay: &m.relays[1], Placed: true}}
		spoil(c, others)
		if surplus := c.Surplus(0, Witness{Relay: &m.relays[2]}, others) != nil; surplus != (name == "") {
			t.Errorf("%q: surplus is %v", name, surplus)
		}
	}
}
