package roster

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"baton/internal/core/network"
)

// MiddleCount is how many middle relays an outbound-only relay keeps.
const MiddleCount = 3

// A Reach is the addresses at which a relay has answered. Any may be empty.
type Reach struct {
	Main  string // of the family that every recipient has
	Other string
	// Middles has the addresses of the middle relays through which the relay answered, if it has no Main.
	Middles [MiddleCount]string
}

// MiddleCount returns how many middle relays r names.
func (r Reach) MiddleCount() int {
	return len(slices.DeleteFunc(r.Middles[:], func(addr string) bool { return addr == "" }))
}

// OutboundOnly reports whether r is called through middle relays.
func (r *Relay) OutboundOnly() bool { return network.OutboundOnly(r.Addr) }

// Reachable reports whether r's copies count, and every recipient can call it directly.
func (r *Relay) Reachable() bool { return r.Counts() && !r.OutboundOnly() }

// Reach returns r's addresses.
func (r *Relay) Reach() (reach Reach) {
	middles, lacksMain := 0, r.OutOfReach || r.OutboundOnly()
	for i, addr := range network.Addrs(r.Addr) {
		switch middle, via := network.Middle(addr); {
		case via && middles < MiddleCount:
			reach.Middles[middles], middles = middle, middles+1
		case via:
		case i == 0 && !lacksMain:
			reach.Main = addr
		default:
			reach.Other = cmp.Or(reach.Other, addr)
		}
	}
	return reach
}

// SetReach lists r at these addresses.
func (r *Relay) SetReach(reach Reach) {
	addrs := []string{reach.Main, reach.Other}
	slices.Sort(reach.Middles[:])
	for _, middle := range reach.Middles {
		if middle != "" && reach.Main == "" {
			addrs = append(addrs, network.Via(middle))
		}
	}
	r.Addr = network.AddrList(addrs...)
	r.OutOfReach = reach.Main == "" && !r.OutboundOnly()
}

// AgreedReach returns the addresses that more than faulty of the listings give, and
// the votes for the best attested. Record nodes don't all have the same families, or
// get through the same middle relays, so each is judged by itself. A tie goes to old.
func AgreedReach(listings []Reach, old Reach, faulty int) (agreed Reach, votes int) {
	var room [network.MaxRecords * MiddleCount]string
	agree := func(named []string, before ...string) (best string) {
		most := faulty
		for _, addr := range named {
			if addr == "" || slices.Contains(agreed.Middles[:], addr) {
				continue
			}
			count := 0
			for _, other := range named {
				if other == addr {
					count++
				}
			}
			if count > most || count == most && best != "" && slices.Contains(before, addr) {
				best, most, votes = addr, count, max(votes, count)
			}
		}
		return best
	}
	each := func(addr func(*Reach) string) []string {
		named := room[:0]
		for i := range listings {
			named = append(named, addr(&listings[i]))
		}
		return named
	}
	agreed.Main = agree(each(func(r *Reach) string { return r.Main }), old.Main)
	agreed.Other = agree(each(func(r *Reach) string { return r.Other }), old.Other)
	if agreed.Main != "" {
		return agreed, votes
	}
	named := room[:0]
	for _, listing := range listings {
		slices.Sort(listing.Middles[:])
		named = append(named, slices.Compact(listing.Middles[:])...) // a liar may name one twice
	}
	for i := range agreed.Middles {
		agreed.Middles[i] = agree(named, old.Middles[:]...)
	}
	return agreed, votes
}

// PickMiddle draws a middle relay for self among the reachable ones that fit. Near
// ones shorten every call. No uplink weighs more than self's own, so a boast gains little.
func (r *Roster) PickMiddle(self *Relay, rng *rand.Rand, fits func(*Relay) bool) (middle Relay, found bool) {
	const sameRegion = 16
	total := 0.0
	for i := range r.relays {
		relay := &r.relays[i]
		if !relay.Reachable() || relay.ID == self.ID || !fits(relay) {
			continue
		}
		weight := float64(max(min(relay.Uplink, self.Uplink), 1))
		if relay.Region == self.Region {
			weight *= sameRegion
		}
		if total += weight; rng.Float64()*total < weight {
			middle, found = *relay, true
		}
	}
	return middle, found
}
