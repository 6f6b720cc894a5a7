package limits

import (
	"flag"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/statement"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/farline"
)

var (
	full    = flag.Bool("full", false, "search at the stated limits, and judge times too")
	only    = flag.String("stories", "", "play only the stories that match this `pattern`")
	years   = flag.Float64("years", 10, "the old network's age with -full, at 876,000 joins and 100,000 deliveries a year")
	epochs  = flag.Int("epochs", 40, "the old network's epochs with -full")
	live    = flag.Int("live", 1024, "a sender's live deliveries with -full")
	entries = flag.Int("entries", 2_000_000, "the largest package's entries with -full")
)

// A scale is how far the search goes.
type scale struct {
	sizes map[measure]int
	link  farline.Shape
	age   age
}

// The slice has a sixth of the recipients and under a third of the rate. So its largest
// messages still outlast any deadline that is meant for a small one.
func chooseScale() scale {
	if !*full {
		return scale{
			map[measure]int{recipients: 156, packageEntries: 2000, liveDeliveries: 8},
			farline.Shape{Rate: 75_000, RoundTrip: 250 * time.Millisecond}, age{joins: 1200, deliveries: 20},
		}
	}
	return scale{
		map[measure]int{recipients: statement.MaxRecipients, packageEntries: *entries, liveDeliveries: *live},
		farline.Shape{Rate: 250_000, RoundTrip: 250 * time.Millisecond}, age{int(876_000 * *years), int(100_000 * *years), *epochs},
	}
}

// Each story is played small, before and after the network has grown old. It is also played at
// a quarter of its limit, at its limit, and at its limit behind the slow link: on the old network,
// or in the slice meanwhile on another. No story has a figure of its own, since each play is
// judged by another.
func TestLimitsAndAge(t *testing.T) {
	s := chooseScale()
	ct.Reserve(t, 2*nodes)
	chosen := slices.DeleteFunc(slices.Clone(stories), func(s story) bool {
		return s.sliceDivisor() == 0 || !regexp.MustCompile(*only).MatchString(s.name)
	})
	if *full {
		ageNetwork(t, chosen, s.age).playAllLarge(t, chosen, s)
		return
	}
	together(t, map[string]func(*testing.T){
		"age":    func(t *testing.T) { ageNetwork(t, chosen, s.age) },
		"limits": func(t *testing.T) { startNetwork(t).playAllLarge(t, chosen, s) },
	})
}

// ageNetwork returns an old network, and judges what its age costs.
func ageNetwork(t *testing.T, stories []story, a age) *network {
	n := startNetwork(t)
	n.addMembers(t, smallest)
	young := n.playSmall(t, stories)
	n.grow(t, a)
	old := n.playSmall(t, stories)
	for _, command := range slices.Sorted(maps.Keys(old)) {
		t.Logf("%-32s young: %s; old: %s", command, young[command], old[command])
		judgeAge(t, command, young[command], old[command], a)
	}
	return n
}

func (n *network) playAllLarge(t *testing.T, stories []story, s scale) {
	n.addMembers(t, s.sizes[recipients])
	plays := map[string]func(*testing.T){}
	for _, story := range stories {
		if size := s.sizes[story.measure] / story.sliceDivisor(); size > 0 {
			plays[story.name] = func(t *testing.T) { n.playLarge(t, story, size, s.link) }
		}
	}
	together(t, plays)
}

// together runs subtests side by side, however few cores there are: they mostly wait for a link.
// Where times are judged, each gets eight cores, or it would wait for the others' signatures.
func together(t *testing.T, tests map[string]func(*testing.T)) {
	var group errgroup.Group
	if *full {
		group.SetLimit(max(1, runtime.GOMAXPROCS(0)/8))
	}
	for name, test := range tests {
		group.Go(func() error { t.Run(name, test); return nil })
	}
	_ = group.Wait() // a failure is the subtest's
}

func (n *network) playSmall(t *testing.T, stories []story) map[string]cost {
	costs := map[string]cost{}
	for _, story := range stories {
		for command, c := range n.play(t, story, smallest, farline.Shape{}, true) {
			costs[story.name+": "+command] = c
		}
	}
	return costs
}

func (n *network) playLarge(t *testing.T, story story, size int, link farline.Shape) {
	var quarter, whole, far map[string]cost
	together(t, map[string]func(*testing.T){
		"near": func(t *testing.T) {
			quarter, whole = n.play(t, story, size/4, farline.Shape{}, false), n.play(t, story, size, farline.Shape{}, false)
		},
		"far": func(t *testing.T) { far = n.play(t, story, size, link, false) },
	})
	for _, command := range slices.Sorted(maps.Keys(whole)) {
		t.Logf("%s: %-16s at %d: %s; at %d: %s; far: %s", story.name, command, size/4, quarter[command], size, whole[command], far[command])
		judgeSize(t, command, quarter[command], whole[command])
		judgeLink(t, command, whole[command], far[command], link)
	}
}

// A cost is what one command took.
type cost struct {
	bytes, turns int64
	stored       int64 // the most of its store that a record node touched, if that was measured
	cluster.Usage
	wall time.Duration
	safe int // verdicts in its answer
}

func (c cost) String() string {
	text := fmt.Sprintf("%d kB, %d turns, %.1f s, %.1f CPU s", c.bytes/1000, c.turns, c.wall.Seconds(), c.CPU.Seconds())
	if c.stored > 0 {
		text += fmt.Sprintf(", %d kB of a store", c.stored/1000)
	}
	return text
}

// What differs between two plays by chance: which nodes answer first, what is asked of a
// second one meanwhile, how many connections that opens, and the nodes' own upkeep.
const (
	chanceBytes  = 400_000
	chanceTurns  = 150
	chanceStored = 1_800_000
)

// within reports whether got is at most so many times base, and a margin.
func within(got, base int64, times float64, margin int64) bool {
	return got <= int64(times*float64(base))+margin
}

// judgeAge allows a store's deeper trees, and the chain of epochs from each node.
func judgeAge(t *testing.T, command string, young, old cost, a age) {
	const epochBytes = 5 * 4000
	if !within(old.bytes, young.bytes, 1.5, chanceBytes+int64(a.epochs)*epochBytes) || !within(old.turns, young.turns, 1.5, chanceTurns) ||
		!within(old.stored, young.stored, 1, chanceStored) {
		t.Errorf("the cost of %q follows the network's age: %s, against %s", command, old, young)
	}
}

func judgeSize(t *testing.T, command string, quarter, whole cost) {
	const growth = 4 * 2.5 // a node that is late can double a read, and the square would be 16
	slower := *full && !within(int64(whole.CPU), int64(quarter.CPU), growth, int64(2*time.Second))
	if slower || !within(whole.bytes, quarter.bytes, growth, chanceBytes) || !within(whole.turns, quarter.turns, growth, chanceTurns) {
		t.Errorf("the cost of %q grows faster than its size: %s, against %s for a quarter", command, whole, quarter)
	}
}

// judgeLink takes more bytes for a sign that a deadline cut a message off.
func judgeLink(t *testing.T, command string, near, far cost, link farline.Shape) {
	if !within(far.bytes, near.bytes, 2, chanceBytes) {
		t.Errorf("%q moves more on a slow link: %s, against %s", command, far, near)
	}
	if far.safe < near.safe {
		t.Errorf("%q finds %d deliveries safe on a slow link, against %d", command, far.safe, near.safe)
	}
	const roundTrips = 40
	need := time.Duration(far.bytes) * time.Second / time.Duration(link.Rate)
	if *full && !within(int64(far.wall), int64(need+near.wall), 1.5, int64(roundTrips*link.RoundTrip)) {
		t.Errorf("%q takes longer than its bytes: %s, which need %s", command, far, need)
	}
}
