package checker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"baton/internal/lab/kit/long"
)

// randomTimeline returns reads of a true record, of which some are given a wrong time.
func randomTimeline(random *rand.Rand, reads, width, wrong int) (t timeline) {
	around := func(second int) span {
		return span{at(second - random.IntN(width)), at(second + random.IntN(width))}
	}
	written := map[facts]int{named: random.IntN(30), collected: 20 + random.IntN(30), complete: 50 + random.IntN(50)}
	for _, f := range []facts{named, collected, complete} {
		during := around(written[f])
		t.write(f, during.start, during.end)
	}
	for i := range reads {
		second := random.IntN(100)
		s := step{percent: second / 25 * 25}
		for f, since := range written {
			s.facts |= when(since <= second, f)
		}
		if random.IntN(5) == 0 {
			s = step{facts: s.facts & named, blind: ^named}
		}
		if i < wrong {
			second = random.IntN(100)
		}
		t.read(command{around(second), goodStory()["late"].Command}, s)
	}
	return t
}

func TestTheEssenceOfATimelineHasItsVerdict(t *testing.T) {
	long.Only(t)
	verdicts := map[bool]int{}
	for seed := range uint64(3000) {
		whole := randomTimeline(rand.New(rand.NewPCG(seed, 0)), 25, 12, int(seed%3))
		want := porcupine.CheckOperations(model, whole)
		if got := porcupine.CheckOperations(model, whole.essence()); got != want {
			t.Fatalf("seed %d: the essence passes: %t; the whole: %t%s", seed, got, want, whole)
		}
		verdicts[want]++
	}
	if min(verdicts[true], verdicts[false]) < 500 {
		t.Errorf("the timelines are too alike: %v", verdicts)
	}
}

func TestACrowdOfReadersGetsAVerdict(t *testing.T) {
	for wrong, want := range map[int]porcupine.CheckResult{0: porcupine.Ok, 200: porcupine.Illegal} {
		crowd := randomTimeline(rand.New(rand.NewPCG(1, 0)), 4000, 5, wrong)
		if got := porcupine.CheckOperationsTimeout(model, crowd.essence(), time.Minute); got != want {
			t.Errorf("with %d wrong reads: %s, want %s", wrong, got, want)
		}
	}
}
