package repair

import (
	"testing"
	"time"

	"baton/internal/core/roster"
	"baton/internal/lab/kit/long"
)

// A rebuild moves as much as 64 copies, so after a wide outage it comes last.
func TestCopiesComeBeforeRebuilds(t *testing.T) {
	for _, c := range []struct{ gone, atOnce int }{{2, 0}, {5, 2}} {
		w := newWorld(t, 2000, stripes(1), 1).handOff()
		w.copyTime = 5 * w.policy.Probe
		for lot := range c.gone {
			w.kill(w.holdersOf(lot)...)
		}
		for lot := c.gone; lot < w.g.Lots()/2; lot++ {
			w.kill(w.holdersOf(lot)[1:]...)
		}
		w.run(w.copyTime)
		if w.ordered == 0 || w.rebuilt > c.atOnce {
			t.Errorf("with %d lots gone, %d of the first %d orders are rebuilds", c.gone, w.rebuilt, w.ordered)
		}
		w.repaired(w.policy.Distrust)
	}
}

// Urgent orders go before all others on every line, so each that could wait delays one that can't.
func TestOnlyWhatCannotWaitIsUrgent(t *testing.T) {
	for _, c := range []struct{ lots, holdersLeft, ordered, urgent int }{{1, 1, 1, 1}, {1, 0, 1, 0}, {5, 0, 5, 5}} {
		w := newWorld(t, 2000, stripes(1), 1).handOff()
		w.copyTime = 5 * w.policy.Probe
		for lot := range c.lots {
			w.kill(w.holdersOf(lot)[c.holdersLeft:]...)
		}
		if w.run(w.copyTime); w.ordered != c.ordered || w.urgent != c.urgent {
			t.Errorf("%+v: %d of %d orders are urgent", c, w.urgent, w.ordered)
		}
		w.repaired(w.policy.Distrust)
	}
}

// The stripe has many lots that need a copy, as all have for as long as churn is high.
func TestOutsideAWaveAStripeIsLeftWithoutAThirdOfItsParityAtMost(t *testing.T) {
	for gone, atOnce := range map[int]int{2: 0, 3: 1} {
		w := newWorld(t, 2000, stripes(6), 1).handOff()
		w.copyTime = 5 * w.policy.Probe
		for lot := range gone {
			w.kill(w.holdersOf(lot)...)
		}
		for lot := gone; lot <= gone+w.g.Parity; lot++ {
			w.kill(w.holdersOf(lot)[0])
		}
		if w.run(w.copyTime); w.rebuilt != atOnce {
			t.Errorf("with %d lots gone, %d rebuilds were ordered", gone, w.rebuilt)
		}
		w.repaired(w.policy.Distrust)
	}
}

// Each repairer takes half as long again as a keeper waits for it.
func TestALateCopyIsNotOrderedByEveryKeeper(t *testing.T) {
	w := newWorld(t, 2000, stripes(1), 1).handOff()
	w.copyTime = 3 * w.policy.FetchTimeout(w.g) / 2
	w.kill(w.holdersOf(0)[1:]...)
	for len(w.holdersOf(0)) == 1 {
		w.run(tick)
	}
	if w.urgent > 2 {
		t.Errorf("the second copy was ordered %d times", w.urgent)
	}
}

func TestKeepersAskLessWhileAllRelaysRefuse(t *testing.T) {
	long.Only(t)
	w := newWorld(t, 200, stripes(8), 1).handOff()
	for _, r := range w.relays {
		r.refuses = true
	}
	for _, leaver := range w.relays[:10] {
		w.kill(leaver)
		w.run(w.policy.Grace)
	}
	before := w.refused
	const lasted = time.Hour
	w.run(lasted)
	each := w.policy.InFlight(w.g) * int(1+lasted/w.policy.Turn/triesTurns+1)
	if refused := w.refused - before; refused == 0 || refused > roster.KeeperCount*each {
		t.Errorf("%d routine orders were refused, where each keeper has %d tries", refused, each)
	}
	for _, r := range w.relays {
		r.refuses = false
	}
	w.repaired(w.policy.Distrust)
}
