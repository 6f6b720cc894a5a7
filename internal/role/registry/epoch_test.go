package registry

import (
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/wire"
)

func TestANewNodeVouchesForNoTimeBeforeItsEpoch(t *testing.T) {
	handoff := time.Now().Add(-time.Minute)
	s := &Service{timers: network.DefaultTimers(1), departures: wire.Absences{Since: handoff.Add(-time.Hour).UnixMilli()}}
	if s.Begin(); s.departures.Since <= handoff.UnixMilli() {
		t.Error("its list of departures seems to go back to a handoff that it never saw")
	}
}
