package share

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// A Crowd is what a relay needs to know of the others to tell its even share.
type Crowd struct {
	Volunteers  int
	MedianRoom  int64 // a median, so that no few volunteers can move it
	ShortOfRoom bool  // see [roster.Roster.ShortOfRoom]
}

// CrowdOf counts the volunteers on r that can take lots.
func CrowdOf(r *roster.Roster) Crowd {
	rooms := map[string]int64{}
	relays := r.Relays()
	for i := range relays {
		if relays[i].Counts() {
			rooms[relays[i].Volunteer] += placement.RoomFor(&relays[i], placement.LongestLife)
		}
	}
	if len(rooms) == 0 {
		return Crowd{}
	}
	return Crowd{len(rooms), slices.Sorted(maps.Values(rooms))[(len(rooms)-1)/2], r.ShortOfRoom()}
}

// An Offer is what a delivery was admitted for.
type Offer struct {
	Sender   Account
	Quota    int64 // the invite's; 0 is no limit
	Geometry geometry.Geometry
	Copies   int
	Among    *Crowd // if it allows only some relays
}

const (
	// A relay takes this many even shares of the network's copies, since others may
	// be full, down or out of the sender's reach.
	networkSlack = 3
	// An upload uses only some relays. Each takes this many even shares of those.
	poolSlack = 2
	// Admission lets a byte of quota pay for this much on relays, however many copies it has.
	mostPerQuotaByte = 4
	// An invite's uploads have this much under way at most: a few stripes of each of a few
	// packages, spread over up to openAmong volunteers.
	openBytes, openAmong = 1 << 40, 100
)

// evenShare returns the part of all copies that falls to a relay with that much
// room, if they are spread over at most among volunteers.
func (c Crowd) evenShare(room int64, among int) float64 {
	weight := max(1, float64(room)/float64(max(c.MedianRoom, 1)))
	return weight / float64(max(1, min(c.Volunteers, among)))
}

// MostLots returns how many lots of o a relay with that much room takes from the
// sender. Repair is not bound by it.
func (c Crowd) MostLots(o Offer, room int64) int {
	c, g := *cmp.Or(o.Among, &c), o.Geometry
	part := max(networkSlack*c.evenShare(room, math.MaxInt), poolSlack*c.evenShare(room, placement.HandoffSpread(g, o.Copies)))
	return max(g.Parity, int(math.Ceil(min(1, part*float64(o.Copies))*float64(g.Lots()))))
}

// mostBytes returns how much o's invite may have on a relay, over all its offers.
func (c Crowd) mostBytes(o Offer, room int64) float64 {
	if o.Quota == 0 {
		return math.Inf(1)
	}
	c, g := *cmp.Or(o.Among, &c), o.Geometry
	// Padding and a file's header can be most of a small package.
	const leastBytes = 1 << 30
	ofQuota := networkSlack * c.evenShare(room, math.MaxInt) * float64(o.Quota) * min(float64(o.Copies), mostPerQuotaByte)
	return leastBytes + max(ofQuota, float64(c.MostLots(o, room))*float64(g.LotBytes(g.Lots()-1)))
}

// mostUnsigned returns how much one invite may have reserved on a relay and not
// yet sent. That costs it nothing, so it could otherwise hold every relay's room.
func (c Crowd) mostUnsigned(o Offer) int64 {
	c = *cmp.Or(o.Among, &c)
	return max(poolSlack*openBytes/int64(max(1, min(c.Volunteers, openAmong))), leastUnsigned*o.Geometry.LotBytes(0))
}

// leastUnsigned lots are always allowed, whatever their size.
const leastUnsigned = 8
