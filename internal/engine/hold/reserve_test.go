package hold_test

import (
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// A sender has the lot reserved on more connections than may follow it.
func TestAReservationThatCouldNotBeFollowedIsRefused(t *testing.T) {
	r := newRig(t)
	n, p := r.relay(mbit(100)), r.parcel(2, 1, 2, 4096)
	for range wire.MaxPeers + 1 {
		p.reserve(n, 0)
		r.run(time.Second)
	}
	haves := all[frame.Have](p.sender)
	if last := haves[len(haves)-1]; last.Refusal == nil || last.Refusal.Code != wire.Busy {
		t.Errorf("the last reservation is answered with %+v", last)
	}
}
