package wire

import (
	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

// MaxAbsences is how many relays an answer to [AttendanceWithin] names.
const MaxAbsences = 16

// AttendanceWithin returns the relays that most recently left a record node's view and may come back, among those
// that a filter allows. It is for members only.
var AttendanceWithin = Call[Allowed, Absences]{"/v2/roster/attendance-within", 4 << 10, MaxAbsences * 1024}

// DrainedRelays returns the invites of the relays whose last word to a record node was that their drain is finished.
// It is for members only.
var DrainedRelays = Call[None, codec.List[network.Serial]]{"/v2/roster/drained", 16, 4 << 20}

// Allowed is a [roster.Filter] as a request.
type Allowed struct {
	Regions, Volunteers codec.List[string]
}

// Absences are the relays that are away. All times are Unix milliseconds.
type Absences struct {
	Since  int64               // a relay that left before this time may be missing from the list
	Latest codec.List[Absence] // the earliest first
}

// An Absence is a relay that has left a view.
type Absence struct {
	Relay  identity.ID    `cbor:"1,keyasint"`
	At     int64          `cbor:"2,keyasint"`
	Serial network.Serial `cbor:"3,keyasint,omitzero"`
	Addr   string         `cbor:"4,keyasint,omitempty"`

	Region    string `cbor:"5,keyasint,omitempty"`
	Volunteer string `cbor:"6,keyasint,omitempty"`
}

// Within reports whether f allowed the relay when it left.
func (a *Absence) Within(f roster.Filter) bool {
	return f.Allows(&roster.Relay{Addr: a.Addr, Region: a.Region, Volunteer: a.Volunteer})
}

// UnmarshalCBOR also decodes the pair that record nodes have saved with earlier views.
func (a *Absence) UnmarshalCBOR(data []byte) error {
	type plain Absence
	type pair struct {
		_     struct{} `cbor:",toarray"`
		Relay identity.ID
		At    int64
	}
	return codec.DecodeEither(data, (*plain)(a), func(old pair) plain { return plain{Relay: old.Relay, At: old.At} })
}

// Cut drops all but the latest absences, so that at most the given number remain.
func (a *Absences) Cut(most int) {
	if over := len(a.Latest) - most; over > 0 {
		a.Since, a.Latest = max(a.Since, a.Latest[over-1].At), a.Latest[over:]
	}
}
