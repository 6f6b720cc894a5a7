package placement

import (
	"math"

	"baton/internal/core/roster"
)

const (
	// costUnreached is against an outbound-only relay where a lot needs a reachable one.
	costUnreached = 4e3
	// costThin is against one where the lot's reachable holders have less than a
	// median uplink. They serve its recipients, and feed its other holders.
	costThin = 2
	// Otherwise an outbound-only relay weighs this many reachable ones, to make up for those picks.
	outboundWeight = 4
)

// reachOf returns the uplink that r gives to those who can't be called back.
func reachOf(r *roster.Relay) float32 {
	if r.OutboundOnly() {
		return 0
	}
	return float32(Uplink(r))
}

// reachCost gives a lot a reachable holder first. A holder beyond its copies stands
// in for one that is late or can't be called, so that is reachable too.
func (s *search) reachCost(r *roster.Relay) float64 {
	switch beyond := len(s.held) >= s.cfg.Copies; {
	case !r.OutboundOnly():
		return 0
	case beyond && s.reach == 0:
		return math.Inf(1)
	case s.reach == 0, beyond && s.cfg.Spread > 0:
		return costUnreached
	case s.reach < s.normal().uplink && len(s.held) < s.cfg.Copies-1:
		return costThin
	}
	return 0
}

func reachWeight(r *roster.Relay) float64 {
	if r.OutboundOnly() {
		return outboundWeight
	}
	return 1
}

// fewReachable reports whether r has no more than [few] relays that are not outbound-only.
func fewReachable(r *roster.Roster) bool {
	reachable := 0
	for i := 0; i < len(r.Relays()) && reachable <= few; i++ {
		if !r.Relays()[i].OutboundOnly() {
			reachable++
		}
	}
	return reachable <= few
}
