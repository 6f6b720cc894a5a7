package placement

import (
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

// promisedCopies is the number of copies with which a package is promised to bear that many relays vanish at once.
const promisedCopies = 3

// bearsAThird reports whether g has the parity for a third of the relays to vanish. Any other shape bears a tenth.
func bearsAThird(g geometry.Geometry) bool { return 6*g.Parity >= g.Data }

// evenLots returns the most lots that an upload over so many relays gives one of them, or 0 for any number. The shapes
// of one stripe bear a third only just, and only if no few relays hold much of it. Half as much again as an even share
// still lets an upload pass over the slowest third.
func evenLots(g geometry.Geometry, copies, relays int) int {
	if !bearsAThird(g) || g.Stripes() > 1 || copies < promisedCopies || relays < 3*copies { // among fewer, a third never has all copies of a lot
		return 0
	}
	all := g.Width() * copies
	return max((all+relays-1)/relays, 3*all/(2*relays))
}

// Unborne names the losses that a delivery is promised to bear, and would not as it is placed. The zero value has none.
type Unborne struct {
	Regions []string // each has at most half of the relays
	Part    string   // "a third" or "a tenth", if that part of the relays is too likely to take the delivery with it
}

// Text returns words that can follow "it", or "" if all losses are borne.
func (u Unborne) Text() string {
	var losses []string
	for _, region := range u.Regions {
		losses = append(losses, fmt.Sprintf("the region %q", region))
	}
	verb := "would"
	if u.Part != "" {
		verb, losses = "might", append(losses, u.Part+" of the relays")
	}
	if len(losses) == 0 {
		return ""
	}
	return verb + " not outlast the loss of " + strings.Join(losses, ", or of ") + ", since the other relays hold too little of it"
}

// Unborne checks each stripe of which the holdings have some lots against each loss that is promised to be borne.
func (c *Counter) Unborne(holdings []Holding) (u Unborne) {
	g, holders := c.Geometry, make([][]int, c.Geometry.Lots())
	holdings = slices.DeleteFunc(slices.Clone(holdings), func(h Holding) bool { return h.Lots.Len() == 0 })
	for i := range holdings {
		for lot := range holdings[i].Lots.All() {
			holders[lot] = append(holders[lot], i)
		}
	}
	stripes := slices.DeleteFunc(slices.Collect(slices.Chunk(holders, g.Width())), func(lots [][]int) bool { return len(slices.Concat(lots...)) == 0 })
	fatal := map[string]bool{}
	for _, lots := range stripes {
		for region, confined := range confinedLots(lots, holdings) {
			if confined > g.Parity && bearsLossOf(c.roster, region) {
				fatal[region] = true
			}
		}
	}
	u.Regions = slices.Sorted(maps.Keys(fatal))
	relays, part, name := max(c.roster.Volunteers().Counting, len(holdings)), 10, "a tenth"
	if bearsAThird(g) {
		part, name = 3, "a third"
	}
	if c.Copies >= promisedCopies && relays/part >= c.Copies && fatalDraws(stripes, g.Parity, drawVanished(len(holdings), relays, relays/part)) >= tooManyFatal {
		u.Part = name
	}
	return u
}

// confinedLots counts, by region, the lots that have all their holders there.
func confinedLots(lots [][]int, holdings []Holding) map[string]int {
	confined := map[string]int{}
	for _, holders := range lots {
		elsewhere := func(i int) bool { return holdings[i].Relay.Region != holdings[holders[0]].Relay.Region }
		if len(holders) > 0 && !slices.ContainsFunc(holders, elsewhere) {
			confined[holdings[holders[0]].Relay.Region]++
		}
	}
	return confined
}

// The chance of a loss is estimated from a fixed series of draws. With the promised chance, under two of them are
// fatal, and tooManyFatal is all but impossible. With ten times that chance it is the rule.
const drawWords, tooManyFatal = 256, 12

// draws has a bit for each draw.
type draws [drawWords]uint64

// drawVanished returns for each of the first holders of so many relays the draws in which it is among those that go.
func drawVanished(holders, relays, going int) []draws {
	rng, vanished := rand.New(rand.NewPCG(1, 1)), make([]draws, holders)
	for draw := range drawWords * 64 {
		for i, left := 0, going; i < holders && left > 0; i++ {
			if rng.IntN(relays-i) < left {
				vanished[i][draw/64] |= 1 << (draw % 64)
				left--
			}
		}
	}
	return vanished
}

// fatalDraws counts the draws in which some stripe loses every holder of more lots than its parity.
func fatalDraws(stripes [][][]int, parity int, vanished []draws) (n int) {
	over := make([]uint64, parity+1) // over[i] has the draws in which more than i lots are gone
	for word := range drawWords {
		var fatal uint64
		for _, lots := range stripes {
			clear(over)
			for _, holders := range lots {
				gone := ^uint64(0)
				for _, i := range holders {
					gone &= vanished[i][word]
				}
				for i := 0; i <= parity && gone != 0; i++ {
					over[i], gone = over[i]|gone, over[i]&gone
				}
			}
			fatal |= over[parity]
		}
		n += bits.OnesCount64(fatal)
	}
	return n
}

// UnborneOn returns what a package of g would not bear if it were sent over r now, with the usual copies. It names
// nothing if the package would find no holders at all.
func UnborneOn(g geometry.Geometry, r *roster.Roster) Unborne {
	placer := New(ForUpload(g, promisedCopies, 1, r), r, rand.New(rand.NewPCG(1, 1)))
	var holdings []Holding
	for i := range promisedCopies * g.Lots() {
		relay, err := placer.Pick(i % g.Lots())
		if err != nil {
			return Unborne{}
		}
		at := slices.IndexFunc(holdings, func(h Holding) bool { return h.Relay.ID == relay.ID })
		if at < 0 {
			at, holdings = len(holdings), append(holdings, Holding{Relay: relay})
		}
		holdings[at].Lots = holdings[at].Lots.Union(delivery.Lots(i % g.Lots()))
	}
	return NewCounter(Terms{Geometry: g, Copies: promisedCopies}, r).Unborne(holdings)
}
