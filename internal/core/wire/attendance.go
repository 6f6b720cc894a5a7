package wire

import (
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
)

// MaxAbsences is how many relays an answer to [Attendance] names.
const MaxAbsences = 16

// Attendance returns the relays that last left a record node's view, and are not back. It is for members only.
var Attendance = Call[None, Absences]{"/v2/roster/attendance", 64, MaxAbsences * 1024}

// Absences are the relays that are away. All times are Unix milliseconds.
type Absences struct {
	Since  int64               // one that left before may be missing from the list
	Latest codec.List[Absence] // the earliest first
}

// An Absence is a relay that has left a view.
type Absence struct {
	_                 struct{} `cbor:",toarray"`
	Relay             identity.ID
	Addr              string
	Region, Volunteer string
	At                int64
}

// Cut keeps only the latest most.
func (a *Absences) Cut(most int) {
	if over := len(a.Latest) - most; over > 0 {
		a.Since, a.Latest = max(a.Since, a.Latest[over-1].At), slices.Delete(a.Latest, 0, over)
	}
}
