package hold_test

import (
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

// The sender and the relay that it has let in may learn of a widening before the other holders do.
func TestANewlyAllowedRelayGetsItsRowsOnceAHolderLearnsOfIt(t *testing.T) {
	const lots = 3
	r := newRig(t)
	p := r.parcel(lots-1, 1, 1, 4096)
	holder, added := r.relay(mbit(100)), r.relay(mbit(100))
	p.Holders, holder.bars = roster.Filter{Volunteers: []string{holder.Name, added.Name}}, added.ID
	for lot := range lots {
		p.put(p.reserve(holder, lot), p.whole(lot, 0))
	}
	r.until("the holder signs", time.Second, func() bool { return len(holder.signed) == lots })
	for lot := range lots {
		p.reserve(added, lot, holder)
	}
	if r.run(2 * time.Second); added.DataIn > 0 {
		t.Fatalf("a relay that is not known to be allowed got %d bytes", added.DataIn)
	}
	holder.bars = identity.ID{}
	r.until("the added relay signs", time.Second, func() bool { return len(added.signed) == lots })
	r.settles()
}
