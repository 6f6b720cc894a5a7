package roster

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
)

// Volunteers are those of a roster's volunteers that have a relay that counts.
type Volunteers struct {
	Keys   []uint64   // from [Relay.RankWord], in rising order
	Relays [][]*Relay // for each key, those that count, by id
	// Counting is the number of all those relays, and InRegion that of each region.
	Counting int
	InRegion map[string]int
}

// RankWord returns the part of r's rank key by which lots rank its volunteer.
func (r *Relay) RankWord() uint64 { return binary.BigEndian.Uint64(r.RankKey[:]) }

// Volunteers returns the roster's [Volunteers]. They are computed once for all deliveries, so the caller must not
// change them.
func (r *Roster) Volunteers() Volunteers {
	r.volunteers.once.Do(func() { r.volunteers.Volunteers = groupVolunteers(r.relays) })
	return r.volunteers.Volunteers
}

type lazyVolunteers struct {
	once sync.Once
	Volunteers
}

func groupVolunteers(relays []Relay) Volunteers {
	type entry struct {
		key   uint64
		index int
	}
	entries := make([]entry, 0, len(relays))
	inRegion := map[string]int{}
	for i := range relays {
		if relays[i].Counts() {
			inRegion[relays[i].Region]++
			entries = append(entries, entry{relays[i].RankWord(), i})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.key, b.key), a.index-b.index) })
	v := Volunteers{make([]uint64, 0, len(entries)), make([][]*Relay, 0, len(entries)), len(entries), inRegion}
	all, first := make([]*Relay, len(entries)), 0
	for i, e := range entries {
		if all[i] = &relays[e.index]; i+1 == len(entries) || entries[i+1].key != e.key {
			v.Keys, v.Relays, first = append(v.Keys, e.key), append(v.Relays, all[first:i+1]), i+1
		}
	}
	return v
}
