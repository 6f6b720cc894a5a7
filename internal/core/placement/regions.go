package placement

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/roster"
)

// A lot that has all its copies in one region gets a further copy only if at least one in this many of its window's
// relays is elsewhere. Where one region is nearly the whole network, most lots would otherwise take more room than
// was promised, and too many would still be left in it for parity to make up for its loss.
const outsidePart = 4

// An upload prefers relays for their region only if at least one in this many is as well placed. So a region, which a
// relay merely claims, wins it at most so many times its share of the copies, which count for life.
const preferredPart = 4

// A spread counts the relays that have room for a lot.
type spread struct {
	all      int
	byRegion map[uint32]int
	largest  uint32 // the region that has over half of the relays, with room or without
	dominant bool   // there is one
}

func spreadOf(r *roster.Roster, lotBytes int64) spread {
	s, relays := spread{byRegion: map[uint32]int{}}, r.Relays()
	for region := range r.Volunteers().InRegion {
		if !bearsLossOf(r, region) {
			s.largest, s.dominant = uint32(nameKey(region)), true
		}
	}
	for i := range relays {
		if Room(&relays[i]) >= lotBytes {
			s.all++
			s.byRegion[regionKey(&relays[i])]++
		}
	}
	return s
}

// bearsLossOf reports whether region has at most half of r's relays, so that deliveries are promised to outlast it.
func bearsLossOf(r *roster.Roster, region string) bool {
	v := r.Volunteers()
	return 2*v.InRegion[region] <= v.Counting
}

// guards reports whether an upload gives each lot a holder outside region. It does wherever that is promised and
// there is room, and for a larger region while enough relays are elsewhere; see [preferredPart].
func (s spread) guards(region uint32) bool {
	outside := s.all - s.byRegion[region]
	return outside > 0 && (s.promises(region) || outside*preferredPart >= s.all)
}

// promises reports whether the loss of region is promised to be borne. Only that is worth a wait for slow relays.
func (s spread) promises(region uint32) bool { return !s.dominant || region != s.largest }

// Guards reports whether an upload is to wait, rather than leave a lot with all its copies in the region of r.
func (p *Placer) Guards(r *roster.Relay) bool {
	return p.cfg.Copies > 1 && p.normal().regions.guards(regionKey(r)) && p.normal().regions.promises(regionKey(r))
}

// unavoidable returns how many of a lot's holders, which are in regions, the next may share its region with at no
// disadvantage. Too few relays share theirs with fewer; see [preferredPart].
func (s spread) unavoidable(regions []uint32) (holders int) {
	for ; holders < len(regions); holders++ {
		fit := s.all
		for i, region := range regions {
			if slices.Index(regions, region) == i && holdersIn(region, regions) > holders {
				fit -= s.byRegion[region]
			}
		}
		if fit*preferredPart >= s.all {
			break
		}
	}
	return holders
}

func holdersIn(region uint32, regions []uint32) (n int) {
	for _, other := range regions {
		if other == region {
			n++
		}
	}
	return n
}

// Spreads reports whether a copy on relay is the only one outside the region that two or more holders share.
func Spreads(relay *roster.Relay, holders []*roster.Relay) bool {
	return len(holders) > 1 && relay.Region != holders[0].Region &&
		!slices.ContainsFunc(holders, func(h *roster.Relay) bool { return h.Region != holders[0].Region })
}

// Frees reports whether lot, which has all its copies on holders, is to get one more on relay, so that it outlasts
// the loss of their region.
func (c *Counter) Frees(lot int, relay *roster.Relay, holders []*roster.Relay) bool {
	return c.Copies > 1 && !c.roster.ShortOfRoom() && Spreads(relay, holders) && !c.Stray(lot, relay, delivery.LotSet{})
}

// MayLeave reports whether enough relays are outside region for any lot to get a further copy there.
func (c *Counter) MayLeave(region string) bool {
	v := c.roster.Volunteers()
	return (v.Counting-v.InRegion[region])*2*outsidePart >= v.Counting
}

// CanLeave reports whether a relay of lot's window is outside region, and has room for a further copy. Unless the loss
// of that region is promised to be borne, enough of the window must be outside.
func (c *Counter) CanLeave(lot int, region string) bool {
	if !c.MayLeave(region) {
		return false
	}
	all, outside, hasRoom := 0, 0, false
	for relay := range c.Candidates(lot) {
		if all++; relay.Region != region {
			outside, hasRoom = outside+1, hasRoom || sparesRoom(relay, c.Geometry.LotBytes(lot))
		}
	}
	return hasRoom && (outside*outsidePart >= all || bearsLossOf(c.roster, region))
}

// sparesRoom reports whether r has room for so many bytes that nobody was promised.
func sparesRoom(r *roster.Relay, bytes int64) bool {
	return Room(r) >= bytes && Excess(r.Capacity, r.Capacity-r.Free+bytes) == 0
}

// PickOutside is [Placer.Pick] for a copy beyond the lot's number, in another region than its holders.
func (p *Placer) PickOutside(lot int, except ...string) (roster.Relay, error) {
	s := p.newSearch(lot, except)
	s.ask(false)
	s.inWindow(func(r *roster.Relay) bool {
		return !slices.Contains(s.regions, regionKey(r)) && sparesRoom(r, s.bytes+p.pending[r.ID])
	})
	if s.cost >= costOverShare {
		return roster.Relay{}, fault.Later.Errorf("no relay in another region can take lot %d", lot)
	}
	return s.take(), nil
}
