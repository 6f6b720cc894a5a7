// Package whohas searches for wrong answers about who has what. It plays random stories on a network of
// real processes, and after each step compares every view with a model of the manual.
package whohas

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

var (
	searchFor = flag.Duration("search", 0, "how long the search goes on, from new seeds")
	firstSeed = flag.Int("seed", 0, "the seed of the first story; by default 1, or with -search a new one")
	howMany   = flag.Int("stories", 10, "how many stories are played without -search")
)

const (
	stepTimeout = time.Minute
	timeScale   = 10
	// storiesPerNetwork keeps a long search from measuring how a network of thousands of users ages.
	storiesPerNetwork = 500
	// atOncePerCore fills the cores while stories wait for their terms.
	atOncePerCore = 3
)

func TestMain(m *testing.M) { ct.Main(m) }

// A stage is the network that stories share.
type stage struct {
	*cluster.Cluster
	*tally
	dir      string
	operator sync.Mutex
	hookTime time.Duration // in which a hook must have heard of an event
}

// A tally is what a search has done, with the shortest example of each kind of finding.
type tally struct {
	played, steps, undecided atomic.Int64

	mu       sync.Mutex
	examples map[string]example
}

type example struct {
	finding
	seed, times int
}

func newStage(t *testing.T, tally *tally) *stage {
	return &stage{Cluster: ct.Start(t, cluster.Options{Relays: 3, Records: 4, TimeScale: timeScale}), tally: tally, dir: t.TempDir(), hookTime: stepTimeout}
}

func (s *stage) operate(ctx context.Context, args ...string) cluster.Result {
	s.operator.Lock()
	defer s.operator.Unlock()
	return s.Operator().Run(ctx, append([]string{"network", "--dir", s.Dir}, args...)...)
}

func (t *tally) note(log testing.TB, seed int, findings []finding) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.played.Add(1)
	for _, f := range findings {
		e, known := t.examples[f.kind]
		if !known {
			log.Logf("seed %d finds %q", seed, f.kind)
		}
		if !known || len(f.story.steps) < len(e.story.steps) {
			e.finding, e.seed = f, seed
		}
		e.times++
		t.examples[f.kind] = e
	}
}

// TestWhoHasWhat goes on past what it finds, and then reports the shortest story of each kind.
func TestWhoHasWhat(t *testing.T) {
	seed, began, tally := max(*firstSeed, 1), time.Now(), &tally{examples: map[string]example{}}
	if *searchFor > 0 && *firstSeed == 0 {
		seed = 1 + rand.IntN(1<<30)
	}
	first := seed
	more := func() bool { return time.Since(began) < *searchFor || *searchFor == 0 && seed < first+*howMany }
	ct.Binary(t)
	for more() && !t.Failed() {
		t.Run(fmt.Sprint("from seed ", seed), func(t *testing.T) {
			s := newStage(t, tally)
			var plays errgroup.Group
			plays.SetLimit(atOncePerCore * min(runtime.GOMAXPROCS(0), 8))
			for last := seed + storiesPerNetwork; seed < last && more(); seed++ {
				seed, story := seed, stories.Example(seed)
				plays.Go(func() error {
					findings, err := s.play(t.Context(), story)
					tally.note(t, seed, findings)
					return err
				})
			}
			ct.Check(t, plays.Wait())
		})
	}
	t.Logf("%d stories of %d steps from seed %d; %d ended early, where a step raced with a release", tally.played.Load(), tally.steps.Load(), first, tally.undecided.Load())
	if len(tally.examples) == 0 {
		return
	}
	s := newStage(t, tally)
	s.hookTime = short // the network is idle now, and every try that lacks an event waits this long
	for _, kind := range slices.Sorted(maps.Keys(tally.examples)) {
		e := tally.examples[kind]
		f := s.shrink(t, e)
		t.Errorf("%s, in %d stories; play one with -seed %d -stories 1\n%v\n%s", kind, e.times, e.seed, f.story, f.detail)
	}
}

// shrink has rapid look for a shorter story with the same kind of finding, for as long as -rapid.shrinktime allows.
// A play takes seconds, so only parts of the shortest story so far are played.
func (s *stage) shrink(t *testing.T, e example) finding {
	for name, value := range map[string]string{"seed": fmt.Sprint(e.seed), "checks": "1", "nofailfile": "true"} {
		ct.Check(t, flag.Set("rapid."+name, value))
	}
	whole := stories.Example(e.seed)
	shows := map[string]bool{}
	rapid.Check(unheard{t}, func(rt *rapid.T) {
		candidate := stories.Draw(rt, "")
		text := candidate.String()
		if _, tried := shows[text]; !tried && candidate.partOf(whole) {
			if shows[text] = e.story.partOf(candidate); !shows[text] {
				findings, _ := s.play(t.Context(), candidate) // one that can't be played shows nothing
				if at := slices.IndexFunc(findings, func(f finding) bool { return f.kind == e.kind }); at >= 0 {
					shows[text], e.finding = true, findings[at]
				}
			}
		}
		if shows[text] {
			rt.FailNow()
		}
	})
	return e.finding
}

// unheard keeps rapid's report of its draws out of the log.
type unheard struct{ testing.TB }

func (unheard) Errorf(string, ...any) {}
func (unheard) Logf(string, ...any)   {}
func (unheard) Log(...any)            {}
func (unheard) Failed() bool          { return false }
