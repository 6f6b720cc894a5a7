// Package placement chooses the relays that hold a lot, and counts the copies
// that a lot has. Senders, keepers, record nodes and the simulator share it.
package placement

import (
	"cmp"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

const (
	// MeanLife is how long a relay is expected to stay, until that has been measured.
	// All that it holds must be copied once in that time.
	MeanLife = 20 * time.Hour
	// LongestLife is the longest mean life that is ever assumed. A fuller network has no space for surplus copies,
	// and none left on its long-lived relays, so each further byte needs more repair than the last.
	LongestLife = 31 * time.Hour
	// Repair may take one part in this many of a relay's uplink.
	repairPart = 3
	// assumedUplink, 100 Mbit/s, stands in for an uplink that was not declared.
	assumedUplink = 12_500_000
	// A declared uplink is cut to this, 100 Gbit/s, so that sums over a roster can't overflow.
	mostUplink = 12_500_000_000
)

// Uplink returns the bytes a second that r is taken to send.
func Uplink(r *roster.Relay) int64 {
	if r.Uplink <= 0 {
		return assumedUplink
	}
	return min(r.Uplink, mostUplink)
}

// Usable returns the bytes that r can hold and still keep up with repair: the
// lesser of its disk and what a third of its uplink moves in a mean life.
func Usable(r *roster.Relay) int64 { return UsableFor(r, MeanLife) }

// UsableFor is like [Usable], for relays whose mean life is life.
func UsableFor(r *roster.Relay, life time.Duration) int64 {
	if !r.Counts() {
		return 0
	}
	return max(0, min(r.Capacity, Repairable(r, life)))
}

// Repairable returns what a third of r's uplink moves in life.
func Repairable(r *roster.Relay, life time.Duration) int64 {
	return Uplink(r) * int64(life/time.Second) / repairPart
}

// Room returns the part of r's usable capacity that is free.
func Room(r *roster.Relay) int64 { return RoomFor(r, MeanLife) }

// RoomFor is like [Room], for relays whose mean life is life.
func RoomFor(r *roster.Relay, life time.Duration) int64 {
	used := r.Capacity - min(max(r.Free, 0), r.Capacity)
	return max(0, UsableFor(r, life)-used)
}

// Feasible reports whether r has enough volunteers for the copies, and enough with an
// open port. If not, the error is of class [fault.Later]. Space is for admission to judge.
func Feasible(_ geometry.Geometry, copies int, r *roster.Roster) error {
	return cmp.Or(checkVolunteers(copies, r), CheckPorts(copies, r))
}

func checkVolunteers(copies int, r *roster.Roster) error {
	if have := countVolunteers(r, copies, (*roster.Relay).Counts); have < copies {
		return tooFewVolunteers(have, copies)
	}
	return nil
}

func tooFewVolunteers(have, copies int) error {
	return fault.WithHint(
		fault.ForLackOfRelays(fault.Later.Errorf("only %d of %d volunteers are up; each copy needs a relay of a different volunteer", have, copies)),
		"try again when more volunteers are up, or ask for fewer --copies")
}

// SpareBytes returns how much an upload may place beside holders that are only
// slow. Both may sign, and surplus goes only when a relay is nearly full, so spares
// must fit in what admission leaves for repair: a twentieth of the delivery, or
// a two-hundredth of r's room if that is more. Beyond a quarter of the delivery,
// they would feed the overload that makes holders slow.
func SpareBytes(g geometry.Geometry, copies int, r *roster.Roster) int64 {
	var room int64
	relays := r.Relays()
	for i := range relays {
		room += Room(&relays[i])
	}
	const harmlessBytes = 32 << 20
	stored := g.UploadBytes() * int64(copies)
	return max(stored/20, min(room/200, max(stored/4, harmlessBytes)))
}
