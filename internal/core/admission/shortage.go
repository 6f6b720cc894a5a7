package admission

import (
	"math"

	"baton/internal/core/roster"
)

// A Room compares what the network has promised with its relays' disks, in stored bytes.
type Room struct {
	Promised int64 `json:"promised"` // all copies of the deliveries that are handed off
	Space    int64 `json:"space"`    // what the relays can hold
	Missing  int64 `json:"missing"`  // of Promised, beyond Space
	// MissingWithoutLargest is what would be missing if the largest volunteer left. Admission keeps it at zero.
	MissingWithoutLargest int64 `json:"missing_without_largest"`
}

// RoomOn returns the room on r for what is promised. It ignores what relays say is in use, and doubts the largest
// disks as admission does. So only relays that leave, drain or lower their capacity can make room go missing.
func RoomOn(r *roster.Roster, promised int64) Room {
	volunteers := r.Volunteers().Relays
	var sizes []int64
	for _, relays := range volunteers {
		for _, relay := range relays {
			sizes = append(sizes, max(relay.Capacity, 0))
		}
	}
	room, largest := Room{Promised: promised}, int64(0)
	sizes = believed(sizes)
	for _, relays := range volunteers {
		var own int64
		for _, size := range sizes[:len(relays)] {
			own += size
		}
		sizes, room.Space, largest = sizes[len(relays):], room.Space+own, max(largest, own)
	}
	room.Missing, room.MissingWithoutLargest = max(0, promised-room.Space), max(0, promised-room.Space+largest)
	return room
}

// shortage takes the third copy from a third of the lots as soon as room is missing, and from all once a sixth is.
// That keeps at least a tenth of the disks for the first and second copies that the next departures cost, and for
// senders who make lost lots again. journal/shrinking-network.md has the rules that kept more, and less.
func (room Room) shortage() roster.Shortage {
	if room.Missing == 0 {
		return roster.NoShortage
	}
	share := 1.0/3 + 4*float64(room.Missing)/float64(room.Promised)
	return min(roster.Shortage(math.Ceil(share*float64(roster.Severe))), roster.Severe)
}

// NoteShortage returns r, with its [roster.Shortage] if it can't hold what is promised.
func NoteShortage(r *roster.Roster, promised int64) *roster.Roster {
	if promised <= 0 {
		return r.WithShortage(roster.NoShortage)
	}
	return r.WithShortage(RoomOn(r, promised).shortage())
}
