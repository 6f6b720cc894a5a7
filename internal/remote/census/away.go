package census

import (
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/engine/tuning"
)

// dateSlack is how long before the handoff's date a holder may have left: its receipt is older than that date.
const dateSlack = tuning.ReceiptLife

// Absent are the relays that have left the roster since a handoff, and are neither drained nor withdrawn. Repair may
// have given lots to any of them. The zero value says that they are not known.
type Absent struct {
	Relays   []network.Peer // the latest first
	Complete bool           // there are no others
}

// AbsentSince returns those of absences that matter to a delivery.
func AbsentSince(absences wire.Absences, handoff time.Time) Absent {
	absent := Absent{Complete: absences.Since <= handoff.UnixMilli()}
	for _, left := range slices.Backward(absences.Latest) {
		if left.At >= handoff.Add(-dateSlack).UnixMilli() {
			absent.Relays = append(absent.Relays, network.Peer{ID: left.Relay, Addr: left.Addr})
		}
	}
	return absent
}

// None reports whether it is known that no relay is absent.
func (a Absent) None() bool { return a.Complete && len(a.Relays) == 0 }

// Told returns r as users and operators are told it. A census judges by the roster, but a relay that the roster has
// dropped for its silence has given no answer either. So a loss is [custody.Unknown], unless noneAbsent confirms it.
func (r Report) Told(noneAbsent func() bool) Report {
	if r.Verdict == placement.Lost && !noneAbsent() {
		r.Verdict, r.Health.Lost = custody.Unknown, 0
	}
	return r
}

// Covers reports whether the roster of a census has every relay of a later one.
func Covers(judged, later *roster.Roster) bool {
	return !slices.ContainsFunc(later.Relays(), func(relay roster.Relay) bool {
		_, listed := judged.Get(relay.ID)
		return !listed
	})
}
