package sim

import (
	"testing"
	"time"

	"baton/internal/lab/kit/long"
)

// restless is a new network of 150 relays with slow lines, which is offered far more than it can keep.
// One keeper stands in for all, since these runs test admission.
func restless(churn float64) Scenario {
	s := Peak(150)
	s.Keepers, s.Classes = 1, []RelayClass{{1, 20 * mbit, tb}}
	s.Churn, s.Largest, s.Empty, s.StandIn, s.Tick, s.Duration = churn, 0, true, true, 2*time.Minute, 16*time.Hour
	s.Deliveries, s.Smallest, s.Biggest, s.Coarse = 60, 20*gb, 40*gb, 4
	return s
}

func TestANewNetworkPromisesWhatItsChurnAllows(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r := run(t, restless(0.2))
	last := r.Samples[len(r.Samples)-1]
	if r.Lost > 0 || len(r.Handoffs) == 0 || last.Promised > last.Bearable || last.Promised < last.Bearable/2 {
		t.Errorf("the relays can bear %s:\n%s", size(last.Bearable), r)
	}
}

func TestFullRelaysDropWhatReturningOnesMakeSurplus(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := restless(0.05)
	s.Classes, s.Empty, s.Shape, s.Returns = []RelayClass{{1, 100 * mbit, 25 * gb}}, false, 0.5, 0.7
	if r := run(t, s); r.Lost > 0 || r.Trimmed == 0 || r.End.Short > r.End.Lots/10 {
		t.Error(r)
	}
}

func TestLimitedRelaysLoseNothingAndKeepTheirLimits(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := restless(0.05)
	s.Empty, s.Limited, s.Duration = false, 0.33, 26*time.Hour
	if r := run(t, s); r.Lost > 0 || r.MostSpent == 0 || r.MostSpent > 1 {
		t.Error(r)
	}
}

// With the rules of commit b613c1b this network loses its first delivery in the twentieth hour.
func TestADayOfDoubledChurnOnAFullNetworkLosesNothing(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := Peak(100)
	s.Seed, s.Deliveries, s.Largest, s.Coarse, s.Tick = 1002, 19, 0, 8, time.Minute
	s.History, s.DoublesAt, s.Duration = 30*day, 2*time.Hour, 26*time.Hour
	s.Inherited = []int{0, 1, 2, 6, 10, 11, 13, 16, 17} // all that fitted before admission kept a margin for surges
	r := run(t, s)
	surge := r.Samples[len(r.Samples)/4]
	if r.Lost > 0 || r.MostLost > 4 || r.Refusals > 5*r.Repairs || surge.Promised < surge.Bearable*6/5 {
		t.Errorf("%s were promised where the relays could bear %s:\n%s", size(surge.Promised), size(surge.Bearable), r)
	}
}

// If admission counts every relay as full, this network loses a delivery on the second day.
func TestTwoDaysOfDoubledChurnLoseNothingWhereDisksMatchLines(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := Peak(70)
	s.Classes, s.Deliveries, s.Biggest, s.Largest, s.Coarse, s.Tick = []RelayClass{{1, 300 * mbit, 900 * gb}}, 30, 3*tb, 0, 8, 2*time.Minute
	s.History, s.DoublesAt, s.Duration = 30*day, 2*time.Hour, 50*time.Hour
	if r := run(t, s); r.Lost > 0 || r.MostLost > 3 || r.Samples[0].Waiting == 0 {
		t.Error(r)
	}
}

// If the 80 recipients of its two crowds go ahead of repair, this network loses a delivery in the thirtieth hour.
func TestCrowdsDuringDoubledChurnLoseNothing(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := Peak(100)
	s.Deliveries, s.Largest, s.Coarse, s.Tick = 19, 0, 8, 2*time.Minute
	s.History, s.DoublesAt, s.Duration = 30*day, 2*time.Hour, 34*time.Hour
	if r := run(t, s); r.Lost > 0 || r.MostLost > 3 {
		t.Error(r)
	}
}

// Every relay declares twice its speed, and no router shows a queue. If none tests its line, a stripe lacks 8 lots in the
// thirteenth hour, and four deliveries are lost by the twenty-first.
func TestOverstatedLinesAreMeasuredAndLoseNothingAtDoubledChurn(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := Peak(200)
	s.Seed, s.Deliveries, s.Largest, s.Coarse, s.Tick, s.Keepers, s.StandIn = 6371, 38, 0, 32, 2*time.Minute, 1, true
	s.History, s.DoublesAt, s.Duration, s.Overstated = 30*day, 2*time.Hour, 13*time.Hour, 2
	if r := run(t, s); r.Lost > 0 || r.MostLost > 4 {
		t.Error(r)
	}
}

// With no margin for chance among few, this network loses 19 deliveries.
func TestFullSmallNetworksBearDoubledChurn(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := Peak(27)
	for i := range s.Classes {
		s.Classes[i].Bandwidth /= 20
	}
	s.Deliveries, s.Smallest, s.Biggest, s.Largest, s.Coarse, s.Tick = 38, 8*gb, 40*gb, 0, 8, 2*time.Minute
	s.History, s.DoublesAt, s.Duration = 30*day, 2*time.Hour, 14*time.Hour
	if r := run(t, s); r.Lost > 0 || r.MostLost > 8 || r.load() < 1.5 {
		t.Error(r)
	}
}
