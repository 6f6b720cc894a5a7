// Package admission decides whether the network can take on an offer without
// risk to what it has promised already.
package admission

import (
	"maps"
	"slices"
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

const (
	// fillPercent of the usable capacity may be promised. The rest is for
	// copies under way and for relays that leave before others join.
	fillPercent = 90
	// What is promised must also fit in this much of what is left when the
	// largest volunteer has gone.
	survivorPercent = 90
	// A repair needs room on a volunteer that lacks the lot, so the largest few
	// volunteers count for at most this many times the next one.
	outsize = 2
	// Sizes are declared, so this share of the relays, and then of the volunteers,
	// the largest, count for no more than the next one.
	doubtedPercent = 2
)

// Capacity is what the relays can hold, in stored bytes.
type Capacity struct {
	Usable int64 // the sum of the relays' usable capacities, as they declare them
	Limit  int64 // of Usable, what may be promised
}

// Measure returns r's capacity for lots of lotBytes, with copies of each, in the hour
// of the day that has least, if relays stay for life.
// What relays say that they have in use plays no part.
func Measure(r *roster.Roster, copies int, lotBytes int64, life time.Duration) Capacity {
	var c Capacity
	var volunteers []string
	var sizes []int64
	var aways []roster.HourSet
	relays := r.Relays()
	for i := range relays {
		if usable := placement.UsableFor(&relays[i], life); usable >= max(lotBytes, 1) {
			c.Usable += usable
			volunteers, sizes = append(volunteers, relays[i].Volunteer), append(sizes, usable)
			aways = append(aways, relays[i].Away)
		}
	}
	byVolunteer := map[string]int64{}
	hour := leanestHour(believed(sizes), aways)
	for i, size := range sizes {
		if !aways[i].Has(hour) {
			byVolunteer[volunteers[i]] += size
		}
	}
	if len(byVolunteer) < copies {
		return c
	}
	sizes = believed(slices.Sorted(maps.Values(byVolunteer)))
	c.Limit = percent(fit(sizes, copies), fillPercent)
	if len(sizes) > copies {
		c.Limit = min(c.Limit, percent(fit(sizes[:len(sizes)-1], copies), survivorPercent))
	}
	return c
}

// leanestHour returns the hour in which most space is away.
func leanestHour(sizes []int64, aways []roster.HourSet) int {
	var away [24]int64
	for i, hours := range aways {
		for hour := 0; hours != 0 && hour < len(away); hour++ {
			if hours.Has(hour) {
				away[hour] += sizes[i]
			}
		}
	}
	return slices.Index(away[:], slices.Max(away[:]))
}

// believed cuts the largest of some declared sizes down to the next one, in place.
func believed(sizes []int64) []int64 {
	rising := slices.Sorted(slices.Values(sizes))
	for i := range sizes {
		sizes[i] = min(sizes[i], rising[len(rising)-1-len(rising)*doubtedPercent/100])
	}
	return sizes
}

// fit returns the most that volunteers of these rising sizes can store. None
// holds two copies of a lot, so space beyond one copy of everything is idle.
func fit(sizes []int64, copies int) int64 {
	most := outsize * sizes[len(sizes)-copies]
	var rest int64
	for _, size := range sizes {
		rest += min(size, most)
	}
	oneCopy := rest / int64(copies)
	for full := 1; full < copies; full++ {
		rest -= min(sizes[len(sizes)-full], most)
		oneCopy = min(oneCopy, rest/int64(copies-full))
	}
	return oneCopy * int64(copies)
}

func percent(n, p int64) int64 { return n/100*p + n%100*p/100 }
