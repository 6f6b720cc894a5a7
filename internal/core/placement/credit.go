package placement

import (
	"slices"
	"sort"

	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

// A volunteer may count for this many halves of an even share of a stripe.
const shareHalves = 5

// Share returns for how many lots of one stripe a volunteer may count on r:
// two and a half times an even share among the volunteers with room, and at
// least the stripe's parity. So in a large network, volunteers who collude to
// hold every copy of some lots can't take more of them than parity rebuilds. In
// a small or nearly full one the share grows to the whole stripe.
func Share(g geometry.Geometry, copies int, r *roster.Roster) int {
	want := g.Width() * copies * shareHalves / 2
	columnBytes := g.UploadBytes() / int64(g.Width())
	rooms := make(map[string]int64, want/g.Parity+1)
	lots := func(room int64, share int) int { return int(min(room/columnBytes, int64(share))) }

	relays, atLeast := r.Relays(), 0
	for i := range relays {
		before := rooms[relays[i].Volunteer]
		after := before + Room(&relays[i])
		rooms[relays[i].Volunteer] = after
		if atLeast += lots(after, g.Parity) - lots(before, g.Parity); atLeast >= want {
			return g.Parity
		}
	}
	return g.Parity + sort.Search(g.Data, func(extra int) bool {
		total := 0
		for _, room := range rooms {
			total += lots(room, g.Parity+extra)
		}
		return total >= want
	})
}

// Credit returns the copies that count for each lot. holders names the
// volunteer of each holder, by lot, for one or more whole stripes; the caller
// leaves out relays that are down or draining.
//
// A volunteer counts once for a lot, and for at most share lots of a stripe.
// One that holds more counts where it is needed most, so a further holder never
// spoils a stripe that had enough. The order of a lot's holders doesn't matter.
// A lot may be credited with no copy and still have holders to read it from.
func Credit(g geometry.Geometry, share int, holders [][]string) []int {
	copies := make([]int, 0, len(holders))
	for stripe := range slices.Chunk(holders, g.Width()) {
		copies = append(copies, creditStripe(share, stripe)...)
	}
	return copies
}

func creditStripe(share int, holders [][]string) []int {
	held := make(map[string]int, 3*len(holders))
	crowded := false
	copies := make([]int, len(holders))
	for lot, volunteers := range holders {
		for i, v := range volunteers {
			if !slices.Contains(volunteers[:i], v) {
				copies[lot]++
				held[v]++
				crowded = crowded || held[v] > share
			}
		}
	}
	if !crowded {
		return copies
	}
	m := matching{share: share, holders: holders, credited: map[string][]int{}}
	most := slices.Max(copies)
	clear(copies)
	for level := range most {
		for lot := range holders {
			if copies[lot] == level && m.grow(lot, map[string]bool{}) {
				copies[lot]++
			}
		}
	}
	return copies
}

// A matching deals each volunteer's share out to lots.
type matching struct {
	share    int
	holders  [][]string
	credited map[string][]int // the lots for which each volunteer counts
}

// grow credits lot with one more volunteer. It may hand other lots to other
// volunteers for that, but leaves their counts as they were.
func (m *matching) grow(lot int, tried map[string]bool) bool {
	for _, v := range m.holders[lot] {
		if len(m.credited[v]) < m.share && !slices.Contains(m.credited[v], lot) {
			m.credited[v] = append(m.credited[v], lot)
			return true
		}
	}
	for _, v := range m.holders[lot] {
		if tried[v] || slices.Contains(m.credited[v], lot) {
			continue
		}
		tried[v] = true
		for i, other := range m.credited[v] {
			if m.grow(other, tried) {
				m.credited[v][i] = lot
				return true
			}
		}
	}
	return false
}
