package share_test

import (
	"testing"
	"time"

	"baton/internal/core/share"
)

func TestRebuildsThatShareAReadingQueueAsOne(t *testing.T) {
	o := share.NewOrders(capacity, bandwidth, time.Hour)
	rebuild := func(with *share.Repair) *share.Repair {
		m := repairBy("keeper")
		m.TurnToRebuild(80)
		m.With = with
		return m
	}
	reader := rebuild(nil)
	all := []*share.Repair{reader}
	for range 20 { // more than may run at once
		all = append(all, rebuild(reader))
	}
	for i, m := range all {
		if !o.Take(m, capacity, start) || o.Start(start) != m {
			t.Fatalf("rebuild %d has to wait", i)
		}
	}
	for i, m := range all {
		if o.Take(rebuild(nil), capacity, start) {
			t.Fatalf("a second reading is taken once %d rebuilds have ended", i)
		}
		o.End(m, share.Outcome{Stored: true}, start)
	}
	if !o.Take(rebuild(nil), capacity, start) {
		t.Error("the relay stays busy")
	}
}
