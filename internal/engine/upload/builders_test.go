package upload

import (
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/engine/tuning"
)

func TestABuilderWaitsLongerForAnOutboundOnlyHolderWhileRowsSpreadSlowly(t *testing.T) {
	r := newRig(t, 12, 100, 0, 20*time.Minute)
	r.run(30 * time.Second)
	l := r.m.lot(0)
	l.copies[0].relay.Addr = network.Via("127.0.0.1:1")
	l.copies[0].rows.Remove(0)
	for _, c := range []struct {
		usual, waited time.Duration
		waits         bool
	}{
		{time.Second, 2 * time.Second, true},
		{time.Second, 4 * time.Second, false},
		{6 * time.Second, 10 * time.Second, true},
		{6 * time.Second, 13 * time.Second, false},
		{time.Minute, tuning.Stall - 5*time.Second, false},
	} {
		r.m.usual = c.usual
		if waits := r.m.awaitsOutbound(&rowParity{fedAt: r.m.now.Add(-c.waited)}, l); waits != c.waits {
			t.Errorf("with a usual wait of %v, it waits after %v: %v", c.usual, c.waited, waits)
		}
	}
}
