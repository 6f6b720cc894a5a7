// Package admission decides whether the network can take on an offer without
// risk to what it has promised already.
package admission

import (
	"maps"
	"slices"

	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

const (
	// fillPercent of the usable capacity may be promised. The rest is for
	// surplus copies and for relays that leave before others join.
	fillPercent = 85
	// What is promised must also fit in this much of what is left when the
	// largest volunteer has gone.
	survivorPercent = 90
	// Copies need different volunteers, so the largest few count for at most
	// this many times the next one.
	outsize = 2
)

// Capacity is what the relays can hold, in stored bytes.
type Capacity struct {
	Usable int64 // the sum of the relays' usable capacities
	Used   int64 // of Usable, by the relays' own reports
	Limit  int64 // of Usable, what may be promised
}

// Measure returns r's capacity for lots of lotBytes, with copies of each.
func Measure(r *roster.Roster, copies int, lotBytes int64) Capacity {
	var c Capacity
	byVolunteer := map[string]int64{}
	relays := r.Relays()
	for i := range relays {
		if usable := placement.Usable(&relays[i]); usable >= max(lotBytes, 1) {
			c.Usable += usable
			c.Used += usable - placement.Room(&relays[i])
			byVolunteer[relays[i].Volunteer] += usable
		}
	}
	if len(byVolunteer) < copies {
		return c
	}
	sizes := slices.Sorted(maps.Values(byVolunteer))
	largest := min(sizes[len(sizes)-1], outsize*sizes[len(sizes)-copies])
	var total int64
	for _, size := range sizes {
		total += min(size, largest)
	}
	if len(sizes) == copies { // each holds every lot
		c.Limit = percent(sizes[0]*int64(copies), fillPercent)
	} else {
		c.Limit = min(percent(total, fillPercent), percent(total-largest, survivorPercent))
	}
	return c
}

// Stored returns the bytes that a delivery takes on all relays together.
func Stored(g geometry.Geometry, copies int) int64 { return g.UploadBytes() * int64(copies) }

func percent(n, p int64) int64 { return n/100*p + n%100*p/100 }
