package repair

import (
	"testing"
	"time"
)

// slowRepair returns the orders for each copy that was lost, if three of 27 relays leave and every copy takes an hour.
// Each relay says that it holds what its uplink moves in the time full.
func slowRepair(t *testing.T, full time.Duration) float64 {
	w := newWorld(t, 27, stripes(1), 1).handOff()
	lost := 0
	for _, r := range w.relays {
		r.Uplink = 1 << 20
		r.Free = r.Capacity - r.Uplink*int64(full/time.Second)
	}
	for _, r := range w.relays[:3] {
		lost += len(r.lots)
	}
	w.copyTime = time.Hour
	w.kill(w.relays[:3]...)
	w.run(50 * time.Minute)
	return float64(w.ordered) / float64(lost)
}

func TestACopyFromBusyHoldersIsOrderedOnce(t *testing.T) {
	if orders := slowRepair(t, 4*time.Hour); orders > 1.1 {
		t.Errorf("each lost copy was ordered %.1f times", orders)
	}
}

func TestALateCopyFromIdleHoldersIsOrderedAgain(t *testing.T) {
	if orders := slowRepair(t, 0); orders < 2 {
		t.Errorf("each lost copy was ordered only %.1f times", orders)
	}
}
