package hold_test

import (
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

func TestWhatAReaderAskedForBeforeItWasBarredIsNotServed(t *testing.T) {
	const rows = 64
	r := newRig(t)
	p := r.parcel(1, 1, rows, 1<<20)
	n, reader, barred := r.relay(mbit(10), p.lot(0)), r.user(mbit(10)), false
	n.machine.Bars = func(delivery.ID, identity.ID) bool { return barred }
	conn := reader.dial(n, p.ticket())
	for row := range rows {
		reader.say(conn, frame.Want{Range: p.whole(0, row)})
	}
	r.run(5 * time.Second)
	before := reader.DataIn
	barred = true
	r.run(2 * time.Minute)
	lacks := all[frame.Lack](reader)
	if before == 0 || reader.DataIn-before > 2<<20 || len(lacks) == 0 || lacks[0].Refusal.Code != wire.Forbidden {
		t.Errorf("it got %d bytes, and then %d more and %d refusals", before, reader.DataIn-before, len(lacks))
	}
}
