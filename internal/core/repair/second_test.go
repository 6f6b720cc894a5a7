package repair

import (
	"slices"
	"testing"
	"time"
)

func TestAKeeperThatReachesHalfOfTheRelaysOrdersNothingForAPeriod(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, 60, stripes(1), seed).handOff()
		keepers := w.keepers()
		keepers[0].halfHidden = true
		if !slices.ContainsFunc(keepers[1:], keepers[0].reaches) {
			continue
		}
		w.run(10 * time.Minute)
		early := w.ordered
		if w.run(w.policy.Distrust - 10*time.Minute); early > 10 || w.ordered > early {
			t.Fatalf("seed %d: %d copies were ordered at first, and %d in all", seed, early, w.ordered)
		}
		w.kill(w.holdersOf(0)...)
		w.repaired(time.Hour)
	}
}

// They stay on the roster, and a keeper that no longer probes goes on naming them.
func TestOneKeepersWordKeepsNoSilentHoldersCounted(t *testing.T) {
	w := newWorld(t, 60, stripes(1), 1).handOff()
	keepers := w.keepers()
	keepers[0].stale = true
	for i, r := range w.relays {
		r.dead = i%5 < 2 && !slices.Contains(keepers, r)
	}
	w.repaired(time.Hour)
}

func TestAllFellowsWordKeepsSilentHoldersCountedForOnePeriod(t *testing.T) {
	w := newWorld(t, 60, stripes(1), 1).handOff()
	keepers := w.keepers()
	for _, k := range keepers[1:] {
		k.stale = true
	}
	for i, r := range w.relays {
		r.dead = i%5 < 2 && !slices.Contains(keepers, r)
	}
	w.repaired(w.policy.Distrust + 90*time.Minute) // one keeper alone needs an hour
}
