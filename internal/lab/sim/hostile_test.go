package sim

import (
	"testing"
	"time"

	"baton/internal/lab/kit/long"
)

// smallCollusion has twice the share of colluders that the design allows for, and
// runs for three days, in which a lot that they own loses its honest copies.
func smallCollusion(seed uint64, tactics ...Tactic) Scenario {
	s := Collusion(400, gb)
	s.Seed, s.Colluders, s.Hold, s.Duration = seed, 8, 3*day, 4*day
	s.Jobs[0].Bandwidth, s.Tick = 10*mbit, 2*time.Minute
	if len(tactics) > 0 {
		s.Tactics = tactics
	}
	return s
}

func TestColludersDestroyNothing(t *testing.T) {
	long.Only(t)
	t.Parallel()
	scenarios := []Scenario{smallCollusion(1), smallCollusion(2, Hoard), smallCollusion(3, Stall, Blink), smallCollusion(4)}
	for _, s := range scenarios[:3] {
		s.Keepers = 1
		scenarios = append(scenarios, s)
	}
	reports, err := RunAll(t.Context(), scenarios, func(*Report) {})
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range reports {
		if r.Lost > 0 || r.Released != 1 || r.Repairs == 0 {
			t.Errorf("against %v:\n%s", r.Scenario.Tactics, r)
		}
	}
}

// The scenario must be able to fail.
func TestEnoughColludersDestroyADelivery(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := smallCollusion(1)
	s.Colluders = s.Relays / 3
	s.Tactics = []Tactic{Creep}
	if r := run(t, s); r.Lost != 1 || r.MostOwned <= 6 {
		t.Errorf("a third of the volunteers owned %d lots of a stripe:\n%s", r.MostOwned, r)
	}
}

func TestBlockersKeepNobodyOut(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := Blockade(400, 60)
	s.Tick, s.Coarse = 5*time.Minute, 32
	s.Duration, s.Hold, s.Smallest, s.Biggest = 26*time.Hour, 12*time.Hour, 200*gb, 500*gb
	calm := s
	calm.Hostility = Hostility{}
	c := Comparison{run(t, calm), run(t, s)}
	if admitted, handedOff := c.Kept(); admitted < 0.95 || handedOff < 0.95 || c.Attacked.Lost > 0 || c.Attacked.End.Promised < c.Calm.End.Promised+40*tb {
		t.Error(c)
	}
}

func TestLotsWithALiveHolderOutlastAnAbsence(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, share := range []float64{0.3, 0.5} {
		s := Absence(400, share)
		s.Deliveries, s.Smallest, s.Biggest, s.Hold = 4, 50*gb, 200*gb, 1000*day
		if r := run(t, s); r.Lost > 0 || r.Losses.Stranded > 0 || r.Outages[0].Backlog == 0 || r.Outages[0].Recovery == 0 {
			t.Errorf("with %.0f%% away:\n%s", 100*share, r)
		}
	}
}

// A small package has a small pool, in which a few relays that boast weigh most.
func TestBoastersOwnNoSmallDelivery(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for seed := range uint64(10) {
		s := Collusion(2000, 2*gb)
		s.Seed, s.Keepers, s.Tick, s.Duration = seed, 0, 30*time.Minute, 2*day
		if r := run(t, s); len(r.Handoffs) != 1 || r.MostOwned > 2 {
			t.Errorf("seed %d: the colluders own %d lots of one stripe", seed, r.MostOwned)
		}
	}
}
