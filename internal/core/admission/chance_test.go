package admission_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"baton/internal/core/admission"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

const churningLife = placement.MeanLife - time.Second

// lines returns relays with disks to spare, and these uplinks in Mbit/s.
func lines(mbits ...int64) []roster.Relay {
	all := relays(slices.Repeat([]int64{1e16}, len(mbits))...)
	for i := range all {
		all[i].Uplink = mbits[i] * 125_000
	}
	return all
}

// hoursPromised returns the limit in hours of the relays' uplinks.
func hoursPromised(all []roster.Relay, life time.Duration) float64 {
	var uplink float64
	for i := range all {
		uplink += float64(all[i].Uplink)
	}
	return float64(admission.Measure(roster.New(slices.Clone(all)), 3, 0, life).Limit) / uplink / 3600
}

func TestFewVolunteersPromiseLessEvenInACalm(t *testing.T) {
	for n, hours := range map[int]float64{27: 2.56, 40: 3.06, 64: 3.51, 200: 4.22} {
		for _, life := range []time.Duration{churningLife, placement.MeanLife, placement.LongestLife} {
			if got := hoursPromised(lines(slices.Repeat([]int64{100}, n)...), life); math.Abs(got-hours) > 0.02 {
				t.Errorf("%d volunteers who stay for %v promise %.2f hours of their uplinks, want %.2f", n, life, got, hours)
			}
		}
	}
}

func TestTheMarginGoesByVolunteersSharesAndNotByHeads(t *testing.T) {
	even := hoursPromised(lines(slices.Repeat([]int64{1000}, 16)...), churningLife)
	crowded := lines(append(slices.Repeat([]int64{1000}, 16), slices.Repeat([]int64{10}, 84)...)...)
	grouped := lines(slices.Repeat([]int64{125}, 128)...)
	for i := range grouped {
		grouped[i].Volunteer, grouped[i].RankKey = grouped[i%16].Volunteer, grouped[i%16].RankKey
	}
	for name, all := range map[string][]roster.Relay{"beside 84 slow ones": crowded, "with eight relays each": grouped} {
		if got := hoursPromised(all, churningLife); got < 0.99*even || got > 1.2*even {
			t.Errorf("16 volunteers promise %.2f hours of their uplinks, and %.2f %s", even, got, name)
		}
	}
}

// Or one volunteer could close the network, and an operator would gain by turning others away.
func TestNoFurtherVolunteerLowersTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := lines(rapid.SliceOfN(rapid.Int64Range(10, 1000), 5, 48).Draw(t, "uplinks")...)
		all[len(all)-1].Uplink *= rapid.SampledFrom([]int64{1, 1000}).Draw(t, "boast")
		life := rapid.SampledFrom([]time.Duration{churningLife, placement.MeanLife}).Draw(t, "life")
		before := admission.Measure(roster.New(slices.Clone(all[:len(all)-1])), 3, 0, life)
		after := admission.Measure(roster.New(all), 3, 0, life)
		if after.Limit < before.Limit-before.Limit/1000 || after.Bearable > after.Limit || life == churningLife && after.Bearable != after.Limit {
			t.Fatalf("one more volunteer turns %+v into %+v", before, after)
		}
	})
}

func TestFourServersCarryAMasterUntilTheyChurn(t *testing.T) {
	w, servers := newWatch(4), roster.New(relays(3e12, 3e12, 3e12, 3e12))
	admits := func() bool {
		gate := gateWith()
		gate.Heed(w.Life)
		return gate.Decide(offer(1, 2e12), servers, start) == nil
	}
	w.pass(2*day, 0)
	w.replace(0)
	w.pass(day, 0)
	if c := admission.Measure(servers, 3, 0, w.Life()); !admits() || c.Bearable >= c.Limit/4 {
		t.Errorf("after one server was replaced: %+v", c)
	}
	if w.pass(14*day, 0.05); admits() {
		t.Error("four relays that stay for 20 hours take on 2 TB")
	}
}

func TestASmallNetworkThatChurnsAssumesThePromisedRate(t *testing.T) {
	w := newWatch(16)
	w.pass(30*day, 0)
	within(t, "after three days of 3% an hour", w.pass(3*day, 0.03), 0.05, 0.06)
}
