package repair

import "testing"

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
		w.mended(w.policy.Distrust)
	}
}

// Urgent orders go before all others on every link, so each that could wait delays one that can't.
func TestOnlyWhatCannotWaitIsUrgent(t *testing.T) {
	for _, c := range []struct{ lots, holdersLeft, ordered, urgent int }{{1, 1, 2, 1}, {1, 0, 1, 0}, {5, 0, 5, 5}} {
		w := newWorld(t, 2000, stripes(1), 1).handOff()
		w.copyTime = 5 * w.policy.Probe
		for lot := range c.lots {
			w.kill(w.holdersOf(lot)[c.holdersLeft:]...)
		}
		if w.run(w.copyTime); w.ordered != c.ordered || w.urgent != c.urgent {
			t.Errorf("%+v: %d of %d orders are urgent", c, w.urgent, w.ordered)
		}
		w.mended(w.policy.Distrust)
	}
}
