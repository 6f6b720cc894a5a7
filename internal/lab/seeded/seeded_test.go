package seeded

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/kit/long"
)

// quickSeeds is the share of the random runs that every test run makes.
const quickSeeds = 100

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range long.Or[uint64](quickSeeds, 8) {
		result := randomFaults.Run(seed, nil)
		if result.Broken != nil {
			t.Errorf("batonlab seeded random --seed %d: %v", seed, result.Broken)
		}
		if seed%4 == 0 && randomFaults.Run(seed, nil).Hash != result.Hash {
			t.Errorf("seed %d does not replay", seed)
		}
	}
}

// Two throttles at once leave a recipient 266 bit/s. What was queued then must not hold its line once they end.
func TestALinkRecoversWhenItsThrottlesEnd(t *testing.T) {
	t.Parallel()
	if result := randomFaults.Run(3876, nil); result.Broken != nil {
		t.Error(result.Broken)
	}
}

func TestRandomFaultsAmongOutboundOnlyRelaysBreakNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range long.Or[uint64](quickSeeds/4, 2) {
		if result := randomHomes.Run(seed, nil); result.Broken != nil {
			t.Errorf("batonlab seeded random-homes --seed %d: %v", seed, result.Broken)
		}
	}
}

var tested = slices.Concat(faultScenarios, sendScenarios, routerScenarios, parityScenarios, diskScenarios, []Scenario{manyHolders(), manyLossyHolders()})

// speedSeeds is how many seeds it takes to say that a goal of speed is missed.
const speedSeeds = 7

// besidesSpeed returns the missed goals that are not about speed.
func besidesSpeed(missed error) (rest error) {
	if joined, ok := missed.(interface{ Unwrap() []error }); ok {
		for _, part := range joined.Unwrap() {
			rest = errors.Join(rest, besidesSpeed(part))
		}
	} else if !isSlow(missed) {
		rest = missed
	}
	return rest
}

func isSlow(missed error) bool {
	_, is := errors.AsType[slowError](missed)
	return is
}

func TestOnlyGoalsOfSpeedMayBeMissedByOneSeed(t *testing.T) {
	missed := errors.Join(slow(false, "late"), errors.Join(miss(false, "wasteful"), slow(false, "later")))
	if rest := besidesSpeed(missed); rest == nil || rest.Error() != "wasteful" || besidesSpeed(slow(false, "late")) != nil {
		t.Errorf("what is left: %v", rest)
	}
}

// BenchmarkSpeedGoals reports the share of seeds on which a scenario misses a goal of speed. It fails if that is half or more.
func BenchmarkSpeedGoals(b *testing.B) {
	for _, s := range tested {
		b.Run(s.Name, func(b *testing.B) {
			seeds, slowSeeds := max(s.seeds+1, speedSeeds), 0
			for seed := range uint64(seeds) {
				if result := s.Run(seed+1, nil); result.Broken != nil {
					b.Errorf("batonlab seeded %s --seed %d: %v", s.Name, seed+1, result.Broken)
				} else if isSlow(result.Missed) {
					slowSeeds++
					b.Logf("batonlab seeded %s --seed %d: %v", s.Name, seed+1, result.Missed)
				}
			}
			if b.ReportMetric(100*float64(slowSeeds)/float64(seeds), "%slow"); 2*slowSeeds >= seeds {
				b.Errorf("%d of %d seeds are too slow", slowSeeds, seeds)
			}
		})
	}
}

func TestScenariosMeetTheirGoals(t *testing.T) {
	long.Only(t)
	for _, s := range tested {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			// One slow seed may be chance, so more are run for as long as half of them are slow.
			var slowSeeds []error
			seeds := 0
			for seeds <= s.seeds || seeds < speedSeeds && 2*len(slowSeeds) >= seeds {
				seeds++
				result := s.Run(uint64(seeds), nil)
				if result.Broken != nil || besidesSpeed(result.Missed) != nil {
					t.Errorf("batonlab seeded %s --seed %d: broken: %v; missed: %v", s.Name, seeds, result.Broken, result.Missed)
				}
				if isSlow(result.Missed) {
					slowSeeds = append(slowSeeds, fmt.Errorf("batonlab seeded %s --seed %d: %w", s.Name, seeds, result.Missed))
				}
			}
			if len(slowSeeds) > 0 {
				t.Log(errors.Join(slowSeeds...))
			}
			if 2*len(slowSeeds) >= seeds {
				t.Errorf("%d of %d seeds are too slow", len(slowSeeds), seeds)
			}
		})
	}
}

// In these seeds the roll call's dials lose so many packets that most holders seem to be behind a router's limit.
func TestABurstOfDialsMakesNoReceiptCountLonger(t *testing.T) {
	long.Only(t)
	t.Parallel()
	scattered := sendScenarios[slices.IndexFunc(sendScenarios, func(s Scenario) bool { return s.Name == "send-scattered" })]
	for _, seed := range []uint64{6, 12} {
		if result := scattered.Run(seed, nil); result.Broken != nil {
			t.Errorf("batonlab seeded send-scattered --seed %d: %v", seed, result.Broken)
		}
	}
}

// In these seeds many holders that never sign are told all again, and their answers passed for the ends of long waits.
func TestAnswersOnNewConnectionsMakeNoJam(t *testing.T) {
	long.Only(t)
	t.Parallel()
	unsigned := sendScenarios[slices.IndexFunc(sendScenarios, func(s Scenario) bool { return s.Name == "send-half-unsigned" })]
	for _, seed := range []uint64{222, 314, 353} {
		if result := unsigned.Run(seed, nil); result.Broken != nil {
			t.Errorf("batonlab seeded send-half-unsigned --seed %d: %v", seed, result.Broken)
		}
	}
}

func TestTheRollCallsDialsCallNoSoundRelayDown(t *testing.T) {
	long.Only(t)
	t.Parallel()
	scattered := sendScenarios[slices.IndexFunc(sendScenarios, func(s Scenario) bool { return s.Name == "send-scattered" })]
	for _, seed := range []uint64{6, 7, 12} {
		var trace strings.Builder
		result := scattered.Run(seed, func(net *Network) error { return net.Follow(&trace, "send0") })
		if down := strings.Count(trace.String(), "it does not answer"); result.Broken != nil || down > 20 {
			t.Errorf("batonlab seeded send-scattered --seed %d: %d of 1,000 sound relays are called down: %v", seed, down, result.Broken)
		}
	}
}

// In this seed two of the four open ports are lost during two sends.
func TestASendEndsOnceThereAreEnoughOpenPortsAgain(t *testing.T) {
	long.Only(t)
	t.Parallel()
	if result := randomHomes.Run(7200258, nil); result.Broken != nil {
		t.Error(result.Broken)
	}
}

// In these seeds all the holders of some lots that answer the roll call are outbound-only.
func TestASendGivesEveryLotAReachableHolder(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, seed := range []uint64{50837, 50881, 51868} {
		if result := randomHomes.Run(seed, nil); result.Broken != nil {
			t.Errorf("batonlab seeded random-homes --seed %d: %v", seed, result.Broken)
		}
	}
}
