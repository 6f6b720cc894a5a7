package placement

import (
	"hash/maphash"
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

func idKey(id *identity.ID) key { return key(maphash.Bytes(keySeed, id[:])) }

// A Holder is what placement knows of a relay that has a copy.
type Holder struct {
	relay, volunteer key
	region           uint32
	reach            float32 // see [reachOf]
}

// HolderOf returns r as a holder.
func HolderOf(r *roster.Relay) Holder {
	return Holder{idKey(&r.ID), nameKey(r.Volunteer), uint32(nameKey(r.Region)), reachOf(r)}
}

// A holding is one copy of a lot.
type holding struct {
	relay, volunteer key
	region           uint32
	column           uint8
	reach            float32
}

// Holders are the copies of one stripe. Each pick reads all of them, so they are
// a flat list with no pointers. The zero value has none.
type Holders struct{ held []holding }

// Add notes a copy.
func (h *Holders) Add(column int, by Holder) {
	h.held = append(h.held, holding{by.relay, by.volunteer, by.region, uint8(column), by.reach})
}

// Clear forgets the copies of one lot.
func (h *Holders) Clear(column int) {
	for i := len(h.held) - 1; i >= 0; i-- {
		if last := len(h.held) - 1; int(h.held[i].column) == column {
			h.held[i], h.held = h.held[last], h.held[:last]
		}
	}
}

// A stripe is a placer's view of one.
type stripe struct {
	*Holders
	// recalled has what an upload took back. Its signed placements still stand.
	recalled []holding
}

// find returns the place of a copy in s.held, or -1.
func (s *stripe) find(relay key, column uint8) int {
	return slices.IndexFunc(s.held, func(h holding) bool { return h.relay == relay && h.column == column })
}

// columnsOf returns the lots that a relay holds, and those that its volunteer holds.
func (s *stripe) columnsOf(relay, volunteer key) (ofRelay, ofVolunteer columns) {
	for i := range s.held {
		if h := &s.held[i]; h.volunteer == volunteer {
			if ofVolunteer.add(h.column); h.relay == relay {
				ofRelay.add(h.column)
			}
		}
	}
	return ofRelay, ofVolunteer
}

// everGiven returns how many lots a volunteer that now holds these has ever been given.
func (s *stripe) everGiven(volunteer key, now columns) int {
	for _, h := range s.recalled {
		if h.volunteer == volunteer {
			now.add(h.column)
		}
	}
	return now.count()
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
