package repair

import (
	"testing"
	"time"

	"baton/internal/core/roster"
	"baton/internal/lab/kit/long"
)

func TestALoneLeaverGoesAheadOfAWave(t *testing.T) {
	long.Only(t)
	w := newWorld(t, 60, stripes(8), 1).handOff()
	for _, r := range w.relays {
		r.swamped = true
	}
	w.kill(w.relays[:18]...)
	const lasted = 30 * time.Minute
	w.run(lasted)
	if most := roster.KeeperCount * 2 * w.policy.InFlight(w.g) * int(1+lasted/w.policy.Turn); w.ordered > 0 || w.refused == 0 || w.refused > most {
		t.Fatalf("%d orders of the wave were taken and %d refused, where %d are enough", w.ordered, w.refused, most)
	}
	leaver := w.relays[18]
	var whole []int
	for lot := range leaver.lots {
		if len(w.holdersOf(lot)) == copies {
			whole = append(whole, lot)
		}
	}
	w.kill(leaver)
	w.run(w.policy.Grace + 2*w.policy.Turn)
	for _, lot := range whole {
		if holders := len(w.holdersOf(lot)); holders != copies {
			t.Errorf("lot %d has %d holders", lot, holders)
		}
	}
	for _, r := range w.relays {
		r.swamped = false
	}
	if w.repaired(time.Hour); len(whole) == 0 {
		t.Error("the leaver had no whole lot")
	}
}
