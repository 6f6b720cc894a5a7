package admission

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"baton/internal/core/geometry"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
)

// A Promise is what the deliveries that are handed off take on relays, in stored bytes.
type Promise struct {
	Bytes int64 // all their copies; see [Gate.PromisedOn]
	// Layers has the least that their first copies take, then their second copies, and so on. It is zero where that is
	// not known.
	Layers [statement.MaxCopies]int64
}

// Filled returns a copy of the layers that are not empty.
func (p Promise) Filled() []int64 {
	return slices.DeleteFunc(p.Layers[:], func(bytes int64) bool { return bytes == 0 })
}

// A Room compares what the network has promised with its relays' disks, in stored bytes.
type Room struct {
	Promised int64 `json:"promised"` // see [Promise]
	Space    int64 `json:"space"`    // what the relays can hold; while room is missing, what they can hold of Promised
	Missing  int64 `json:"missing"`  // of Promised, beyond Space
	// MissingWithoutLargest is what would be missing if the largest volunteer left. Admission keeps it at zero.
	MissingWithoutLargest int64 `json:"missing_without_largest"`
}

// RoomOn returns the room on r for what is promised. It ignores what relays say is in use, and doubts the largest
// disks as admission does. So only relays that leave, drain or lower their capacity can make room go missing.
func RoomOn(r *roster.Roster, p Promise) Room {
	room, sizes := Room{Promised: p.Bytes}, disksOf(r)
	var largest []int64 // falling, and one more than there are layers
	for _, relays := range r.Volunteers().Relays {
		var own int64
		for _, size := range sizes[:len(relays)] {
			own += size
		}
		at, _ := slices.BinarySearchFunc(largest, own, func(a, b int64) int { return cmp.Compare(b, a) })
		largest = slices.Insert(largest, at, own)
		sizes, room.Space, largest = sizes[len(relays):], room.Space+own, largest[:min(len(largest), len(p.Layers)+1)]
	}
	room.Missing = p.missing(room.Space, largest)
	if room.MissingWithoutLargest = room.Missing; len(largest) > 0 {
		room.MissingWithoutLargest = max(room.Missing, p.missing(room.Space-largest[0], largest[1:]))
	}
	if room.Missing > 0 {
		room.Space = p.Bytes - room.Missing
	}
	return room
}

// missing returns how much of p has no place in some space, whose largest volunteers have these falling sizes. None
// holds two copies of a lot. So however large the first few are, they take one layer each, and the others must have room
// for the remaining layers. A layer that lacks a volunteer does not lack room.
func (p Promise) missing(space int64, largest []int64) int64 {
	layers, missing := p.Layers[:min(len(largest), len(p.Layers))], max(0, p.Bytes-space)
	var need int64
	for _, layer := range layers {
		need += layer
	}
	for i, layer := range layers {
		need, space = need-layer, space-largest[i]
		missing = max(missing, min(need-space, p.Bytes))
	}
	return missing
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
func (g *Gate) PromisedOn(r *roster.Roster) (p Promise) {
	copies := map[int64]int64{} // by the size of the lot
	for _, e := range g.offers {
		if e.stage == promised {
			copies[e.lots.bytes] += e.lots.count * int64(e.lots.copies)
			for layer := range min(e.lots.copies, len(p.Layers)) {
				p.Layers[layer] += e.lots.count * e.lots.bytes
			}
		}
	}
	p.Bytes = g.Promised()
	disks := disksOf(r)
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
			p.Bytes = max(p.Bytes, withEnds)
		}
	}
	return p
}

// lotFiles are a delivery's lots, in so many copies. Each takes at least so many bytes on a relay.
type lotFiles struct {
	count, bytes int64
	copies       int
}

func lotFilesOf(o Offer) lotFiles {
	const leastHead = geometry.Align
	g := o.Geometry // no lot is shorter than the first, and each piece is stored in whole blocks
	return lotFiles{int64(g.Lots()), leastHead + int64(g.LotRows(0))*int64(g.PieceBytes+geometry.Align), o.Copies}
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
func NoteShortage(r *roster.Roster, p Promise) *roster.Roster {
	if p.Bytes <= 0 {
		return r.WithShortage(roster.NoShortage)
	}
	return r.WithShortage(RoomOn(r, p).shortage())
}
