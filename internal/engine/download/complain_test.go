package download_test

import (
	"testing"
	"time"

	"baton/internal/core/wire"
)

func TestOnlyAHolderThatRefusesForLongIsReportedAndOnlyOnce(t *testing.T) {
	for refusing, want := range map[time.Duration]int{time.Minute: 0, 290 * time.Second: 1} {
		r := small(t, 3)
		holder := evadingHolder(r, wire.Busy)
		r.After(refusing, func() { holder.refusal = "" })
		r.fetch(time.Hour).mustSucceed(t, 15*time.Minute, 10)
		if len(r.complaints) != want || want > 0 && r.complaints[0] != holder.ID {
			t.Errorf("after refusals for %s it reports %v", refusing, r.complaints)
		}
	}
}
