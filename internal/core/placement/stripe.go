package placement

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

// A key stands for an id or a name. The seed is secret, so nobody can make two
// keys collide, and no result depends on it.
type key uint64

var keySeed = maphash.MakeSeed()

func nameKey(name string) key { return key(maphash.String(keySeed, name)) }

func regionKey(r *roster.Relay) uint32 { return uint32(nameKey(r.Region)) }

func idKey(id *identity.ID) key { return key(maphash.Bytes(keySeed, id[:])) }

// A Holder is what placement knows of a relay that has a copy.
type Holder struct {
	relay, volunteer key
	region           uint32
	reach            float32 // see [reachOf]
	away             roster.HourSet
}

// HolderOf returns r as a holder.
func HolderOf(r *roster.Relay) Holder {
	return Holder{idKey(&r.ID), nameKey(r.Volunteer), regionKey(r), reachOf(r), r.Away}
}

// A holding is one copy of a lot.
type holding struct {
	relay, volunteer key
	region           uint32
	column           uint8
	reach            float32
	away             roster.HourSet
}

// Holders are the copies of one stripe. The zero value has none.
type Holders struct {
	held []holding
	// A pick looks up many volunteers in held. These slices have one byte for each copy, so they are quick to search:
	// the copy's column, and the low byte of its volunteer's key.
	columns, tags []uint8
}

// places yields the indexes at which list has b.
func places(list []uint8, b uint8) iter.Seq[int] {
	return func(yield func(int) bool) {
		for at := 0; ; at++ {
			skipped := bytes.IndexByte(list[at:], b)
			if at += skipped; skipped < 0 || !yield(at) {
				return
			}
		}
	}
}

// Add notes a copy.
func (h *Holders) Add(column int, by Holder) {
	h.held = append(h.held, holding{by.relay, by.volunteer, by.region, uint8(column), by.reach, by.away})
	h.columns, h.tags = append(h.columns, uint8(column)), append(h.tags, uint8(by.volunteer))
}

// Clear forgets the copies of one lot.
func (h *Holders) Clear(column int) {
	found := make([]int, 0, 8)
	for at := range places(h.columns, uint8(column)) {
		found = append(found, at)
	}
	for _, at := range slices.Backward(found) {
		last := len(h.held) - 1
		h.held[at], h.columns[at], h.tags[at] = h.held[last], h.columns[last], h.tags[last]
		h.remove(last)
	}
}

func (h *Holders) remove(at int) {
	h.held, h.columns, h.tags = slices.Delete(h.held, at, at+1), slices.Delete(h.columns, at, at+1), slices.Delete(h.tags, at, at+1)
}

// A stripe is a placer's view of one stripe of the delivery.
type stripe struct {
	*Holders
	// recalled has the copies that an upload took back. Their signed placements are still valid.
	recalled []holding
}

// find returns the place of a copy in s.held, or -1.
func (s *stripe) find(relay key, column uint8) int {
	for at := range places(s.columns, column) {
		if s.held[at].relay == relay {
			return at
		}
	}
	return -1
}

// columnsOf returns the lots that a relay holds, and those that its volunteer holds.
func (s *stripe) columnsOf(relay, volunteer key) (ofRelay, ofVolunteer columns) {
	for at := range places(s.tags, uint8(volunteer)) {
		if h := &s.held[at]; h.volunteer == volunteer {
			if ofVolunteer.add(h.column); h.relay == relay {
				ofRelay.add(h.column)
			}
		}
	}
	return ofRelay, ofVolunteer
}

// everGiven returns how many of the stripe's lots a volunteer has ever been given. now has the lots that it holds at
// present.
func (s *stripe) everGiven(volunteer key, now columns) int {
	for _, h := range s.recalled {
		if h.volunteer == volunteer {
			now.add(h.column)
		}
	}
	return now.count()
}

// recalledOf returns how many copies of a lot were taken back.
func (s *stripe) recalledOf(column uint8) (n int) {
	for i := range s.recalled {
		if s.recalled[i].column == column {
			n++
		}
	}
	return n
}

// columns is a set of one stripe's lots.
type columns [(geometry.MaxWidth + 63) / 64]uint64

func (c *columns) add(column uint8) { c[column/64] |= 1 << (column % 64) }

func (c *columns) has(column uint8) bool { return c[column/64]&(1<<(column%64)) != 0 }

func (c *columns) and(other columns) *columns {
	for i := range c {
		other[i] &= c[i]
	}
	return &other
}

func (c *columns) count() (n int) {
	for _, word := range c {
		n += bits.OnesCount64(word)
	}
	return n
}
