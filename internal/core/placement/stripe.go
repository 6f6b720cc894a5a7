package placement

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
)

// A key stands for an id or a name. The seed is secret, so nobody can make two
// keys collide, and no result depends on it.
type key uint64

var keySeed = maphash.MakeSeed()

func nameKey(name string) key { return key(maphash.String(keySeed, name)) }

func idKey(id *identity.ID) key { return key(maphash.Bytes(keySeed, id[:])) }

// A holding is one copy of a lot.
type holding struct {
	relay, volunteer key
	region           uint32
	column           uint8
}

// A stripe is the copies of one. A keeper notes all of them for each lot that it
// mends, so they are a flat list with no pointers.
type stripe struct {
	held []holding
	// recalled has what an upload took back. Its signed placements still stand.
	recalled []holding
	// seen has a bit for each copy, by hash, and spares most searches for one.
	seen [64]uint64
}

func (s *stripe) bit(relay key, column uint8) (word *uint64, mask uint64) {
	n := (uint64(relay) + uint64(column)) % uint64(64*len(s.seen))
	return &s.seen[n/64], 1 << (n % 64)
}

// find returns the place of a copy in s.held, or -1.
func (s *stripe) find(relay key, column uint8) int {
	if word, mask := s.bit(relay, column); *word&mask == 0 {
		return -1
	}
	return slices.IndexFunc(s.held, func(h holding) bool { return h.relay == relay && h.column == column })
}

func (s *stripe) add(h holding) {
	word, mask := s.bit(h.relay, h.column)
	*word |= mask
	s.held = append(s.held, h)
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
