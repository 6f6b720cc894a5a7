package sim

import (
	"testing"
	"time"

	"baton/internal/lab/kit/long"
)

// shrinking is a network as full as admission allows, for whose first leavers nobody joins.
func shrinking(seed uint64, share float64) Scenario {
	s := Peak(100)
	s.Seed, s.Duration, s.Tick, s.Coarse, s.Keepers, s.StandIn = seed, day, 2*time.Minute, 128, 1, true
	s.Deliveries, s.Smallest, s.Biggest, s.Disk, s.Largest, s.Hold, s.Shrink = 30, 15*gb, 25*gb, 20*gb, 0, 3000*day, share
	return s
}

// Room for two and a half copies is left, and one relay in twenty goes on being replaced each hour.
func TestANetworkThatHasShrunkLosesNothing(t *testing.T) {
	if r := run(t, shrinking(1, 0.3)); r.Lost > 0 || r.End.Short == 0 {
		t.Errorf("report:\n%s", r)
	}
}

// Nobody joins, until there is room for fewer than two copies. Two volunteers hold all that they can, and serve none of it.
func TestThirdCopiesMakeWayWhileANetworkShrinks(t *testing.T) {
	long.Only(t)
	s := shrinking(1, 0.45)
	s.Duration, s.Tick, s.Churn = 56*time.Hour, 5*time.Minute, 0.01
	s.Hostility = Hostility{Colluders: 2, Tactics: []Tactic{Hoard, Creep, Withhold, Roam, Lurk}}
	if r := run(t, s); r.Lost > 0 || r.MadeWay == 0 {
		t.Errorf("report:\n%s", r)
	}
}

func TestNoCopyMakesWayInANightsOutage(t *testing.T) {
	long.Only(t)
	s := shrinking(1, 0)
	s.Duration, s.Churn, s.Outages = 12*time.Hour, 0.01, []Outage{{At: time.Hour, Share: 0.35, For: 10 * time.Hour}}
	if r := run(t, s); r.MadeWay > 0 || r.Outages[0].Backlog == 0 {
		t.Errorf("report:\n%s", r)
	}
}
