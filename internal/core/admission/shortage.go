package admission

import (
	"maps"
	"math"
	"slices"

	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

// A Room compares what the network has promised with its relays' disks, in stored bytes.
type Room struct {
	Promised int64 `json:"promised"` // all copies of the deliveries that are handed off; see [Gate.PromisedOn]
	Space    int64 `json:"space"`    // what the relays can hold
	Missing  int64 `json:"missing"`  // of Promised, beyond Space
	// MissingWithoutLargest is what would be missing if the largest volunteer left. Admission keeps it at zero.
	MissingWithoutLargest int64 `json:"missing_without_largest"`
}

// RoomOn returns the room on r for what is promised. It ignores what relays say is in use, and doubts the largest
// disks as admission does. So only relays that leave, drain or lower their capacity can make room go missing.
func RoomOn(r *roster.Roster, promised int64) Room {
	room, largest, sizes := Room{Promised: promised}, int64(0), disksOf(r)
	for _, relays := range r.Volunteers().Relays {
		var own int64
		for _, size := range sizes[:len(relays)] {
			own += size
		}
		sizes, room.Space, largest = sizes[len(relays):], room.Space+own, max(largest, own)
	}
	room.Missing, room.MissingWithoutLargest = max(0, promised-room.Space), max(0, promised-room.Space+largest)
	return room
}

// disksOf returns the sizes that count in a [Room], volunteer by volunteer.
func disksOf(r *roster.Roster) (sizes []int64) {
	for _, relays := range r.Volunteers().Relays {
		for _, relay := range relays {
			sizes = append(sizes, max(relay.Capacity, 0))
		}
	}
	return believed(sizes)
}

// PromisedOn is [Gate.Promised], for a [Room] on r. A disk takes only whole lots, so the lots of some size and above may
// not fit although their bytes would. They then also take the end of each disk, which is too short for one of them.
func (g *Gate) PromisedOn(r *roster.Roster) int64 {
	copies := map[int64]int64{} // by the size of the lot
	for _, e := range g.offers {
		if e.stage == promised {
			copies[e.lots.bytes] += e.lots.copies
		}
	}
	taken, disks := g.Promised(), disksOf(r)
	var space, count int64
	for _, disk := range disks {
		space += disk
	}
	for _, size := range slices.Backward(slices.Sorted(maps.Keys(copies))) {
		if count += copies[size]; (count+int64(len(disks)))*size <= space {
			continue // they fit however long the ends are
		}
		withEnds := count * size
		for _, disk := range disks {
			withEnds += disk % size
		}
		if withEnds > space {
			taken = max(taken, withEnds)
		}
	}
	return taken
}

// lotFiles are the copies of a delivery's lots. Each takes at least so many bytes on a relay.
type lotFiles struct{ copies, bytes int64 }

func lotFilesOf(o Offer) lotFiles {
	const leastHead = geometry.Align
	g := o.Geometry // no lot is shorter than the first, and each piece is stored in whole blocks
	return lotFiles{int64(g.Lots() * o.Copies), leastHead + int64(g.LotRows(0))*int64(g.PieceBytes+geometry.Align)}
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
