package placement

import (
	"slices"
	"sort"

	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

// A volunteer may count for shareHalves halves of an even share of a stripe. A sender that finds no other holder may
// give a volunteer up to mostHalves halves.
const shareHalves, mostHalves = 5, 6

// tallyBuckets is the size of the tables that bound a count by volunteer.
const tallyBuckets = 1024

// Share returns for how many lots of one stripe a volunteer may count on r:
// two and a half times an even share among the volunteers with room, and at
// least the stripe's parity. So in a large network, volunteers who collude to
// hold every copy of some lots can't take more of them than parity rebuilds. In
// a small or nearly full one the share grows to the whole stripe.
func Share(g geometry.Geometry, copies int, r *roster.Roster) int {
	return shareOf(g, g.Width()*copies*shareHalves/2, r)
}

// uploadShare returns the most lots of a stripe that a sender gives one volunteer:
// three times an even share of a pool of spread relays, or of r if that is smaller.
func uploadShare(g geometry.Geometry, copies, spread int, r *roster.Roster) int {
	want := g.Width() * copies * mostHalves / 2
	return max(shareOf(g, want, r), want/spread)
}

// shareOf returns the least share with which r's volunteers have room for want lots.
func shareOf(g geometry.Geometry, want int, r *roster.Roster) int {
	columnBytes := g.UploadBytes() / int64(g.Width())
	lots := func(room int64, share int) int { return int(min(room/columnBytes, int64(share))) }

	// In a large network the first hundred relays are enough to decide. Volunteers that fall in one bucket count as
	// one volunteer, which can only delay the decision.
	var buckets [tallyBuckets]uint8
	relays, atLeast := r.Relays(), 0
	for i := range relays {
		at := nameKey(relays[i].Volunteer) % tallyBuckets
		more := lots(Room(&relays[i]), g.Parity-int(buckets[at]))
		buckets[at] += uint8(more)
		if atLeast += more; atLeast >= want {
			return g.Parity
		}
	}
	rooms := map[string]int64{}
	for i := range relays {
		rooms[relays[i].Volunteer] += Room(&relays[i])
	}
	return g.Parity + sort.Search(g.Data, func(extra int) bool {
		total := 0
		for _, room := range rooms {
			total += lots(room, g.Parity+extra)
		}
		return total >= want
	})
}

// Credit returns the copies that count for each lot. holders names the volunteer of each holder, by lot, for one
// or more whole stripes; the caller leaves out the copies that don't count, as [Tally] does.
//
// A volunteer counts once for a lot, and for at most share lots of a stripe. A volunteer that holds more counts
// where it is needed most, so a further holder never spoils a stripe that had enough. The order of a lot's holders
// doesn't matter. A lot may be credited with no copy and still have holders to read it from.
func Credit(g geometry.Geometry, share int, holders [][]string) []int {
	copies := make([]int, len(holders))
	for first := 0; first < len(holders); first += g.Width() {
		end := min(first+g.Width(), len(holders))
		creditStripe(share, holders[first:end], copies[first:end])
	}
	return copies
}

func creditStripe(share int, holders [][]string, copies []int) {
	var buckets [tallyBuckets]uint16
	crowded := false // some volunteer may be over its share
	for lot, volunteers := range holders {
		for i, v := range volunteers {
			if !slices.Contains(volunteers[:i], v) {
				at := nameKey(v) % tallyBuckets
				copies[lot]++
				buckets[at]++
				crowded = crowded || int(buckets[at]) > share
			}
		}
	}
	if crowded {
		dealShares(share, holders, copies, func(v string) bool { return int(buckets[nameKey(v)%tallyBuckets]) > share })
	}
}

// dealShares recounts the copies of the volunteers who may be over their share. All other volunteers count for every
// lot that they hold.
func dealShares(share int, holders [][]string, copies []int, mayBeOver func(string) bool) {
	m, most := matching{share: share, holders: make([][]string, len(holders)), credited: map[string][]int{}}, slices.Max(copies)
	for lot, volunteers := range holders {
		for _, v := range volunteers {
			if mayBeOver(v) && !slices.Contains(m.holders[lot], v) {
				m.holders[lot] = append(m.holders[lot], v)
				copies[lot]--
			}
		}
	}
	tried := map[string]bool{}
	for level := range most {
		for lot := range holders {
			if copies[lot] != level || len(m.holders[lot]) == 0 {
				continue
			}
			if clear(tried); m.grow(lot, tried) {
				copies[lot]++
			}
		}
	}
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
