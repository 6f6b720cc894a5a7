package allowance_test

import (
	"testing"
	"time"

	"baton/internal/core/allowance"
	"baton/internal/core/roster"
)

// Twelve relays each need half an hour for their own lots, and the three that stay need two hours for all.
func TestRelaysThatRestTogetherLeaveInTimeForThoseThatStay(t *testing.T) {
	const uplink, held = 1e6, 1440e6
	terms, closes := allowance.Terms{Hours: hours(t, "22-8")}, time.Date(2027, 1, 5, 8, 0, 0, 0, time.UTC)
	relays := make([]roster.Relay, 15)
	for i := range relays {
		r := &relays[i]
		if r.ID[0], r.Capacity, r.Uplink = byte(i), held, uplink; i < 12 {
			r.Away = terms.Away(closes, held, uplink)
		}
	}
	relays[0].Capacity = 1e15 // one boast changes nothing
	others := roster.New(relays)
	for before, want := range map[time.Duration]allowance.State{131 * time.Minute: allowance.Working, 129 * time.Minute: allowance.Leaving} {
		now := closes.Add(-before)
		if got := terms.Judge(new(allowance.Ledger), now, held, uplink, terms.Rush(now, others)); got.State != want {
			t.Errorf("%s before its hours end: %+v", before, got)
		}
	}
}
