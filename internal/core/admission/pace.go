package admission

import (
	"cmp"
	"slices"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// Past the quick space, the uploads under way may hold one part in this many of the limit.
// Deliveries that wait days for their recipients are far below it.
const uploadsPart = 4

// quickSpace returns how much may be promised before half of all bandwidth belongs to relays with full disks, if
// each relay fills as fast as its bandwidth allows. Where disks match bandwidth, that is all the space.
func quickSpace(r *roster.Roster) int64 {
	var sizes, uplinks []int64
	relays := r.Relays()
	for i := range relays {
		if usable := placement.Usable(&relays[i]); usable > 0 {
			sizes, uplinks = append(sizes, usable), append(uplinks, placement.Uplink(&relays[i]))
		}
	}
	sizes, uplinks = believed(sizes), believed(uplinks)
	seconds := func(i int) float64 { return float64(sizes[i]) / float64(uplinks[i]) }
	order, all := make([]int, len(sizes)), int64(0)
	for i := range order {
		order[i], all = i, all+uplinks[i]
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(seconds(a), seconds(b)) })
	bytes, open := int64(0), all
	for _, i := range order {
		if bytes, open = bytes+sizes[i], open-uplinks[i]; 2*open < all {
			return percent(bytes+int64(float64(open)*seconds(i)), fillPercent)
		}
	}
	return 0
}

// crowds reports whether need more bytes would go mostly to slow relays, while other uploads keep those busy. need
// counts for no more than those uploads do, so that a small upload holds up no large one.
func (g *Gate) crowds(own *account, need, limit int64) bool {
	var uploads int64
	for _, a := range g.accounts {
		if a == own || a.uploads.good() {
			uploads += a.bytes[uploading]
		}
	}
	return g.taken(own, limit)+need > g.quick && uploads+min(need, uploads) > limit/uploadsPart
}
