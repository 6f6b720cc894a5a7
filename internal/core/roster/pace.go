package roster

import (
	"time"

	"baton/internal/core/network"
)

// A Pace is the roster's timers for a network of some size. They grow with the
// size, so that a record node's work per second is bounded at any time scale.
type Pace struct {
	Push    time.Duration // least time between a record node's rounds of news
	CheckIn time.Duration // most time for which it holds a relay's poll
	Down    time.Duration // silence after which it drops a relay
}

// MaxCheckIn bounds [Pace.CheckIn].
const MaxCheckIn = 15 * time.Second

// PaceFor returns the pace of a network with this many relays.
func PaceFor(timers network.Timers, relays int) Pace {
	const (
		pushPerRelay = 2 * time.Millisecond
		leastPush    = 20 * time.Millisecond
		leastCheckIn = 500 * time.Millisecond
		roundTrips   = 3 * time.Second // for a relay to connect again over a long, lossy link
	)
	push := max(time.Duration(relays)*pushPerRelay, leastPush)
	checkIn := min(max(timers.CheckIn, leastCheckIn, 4*push), MaxCheckIn)
	return Pace{Push: min(push, checkIn), CheckIn: checkIn, Down: max(timers.RelayDown, 2*checkIn+roundTrips)}
}

// SpaceMoved reports whether a relay that last reported told bytes free should
// now report free. The step shrinks as the relay fills, and with the network,
// since every relay hears of every report.
func SpaceMoved(told, free, capacity int64, relays int) bool {
	const largeNetwork = 256
	if free == told {
		return false
	}
	step := max(min(capacity/16, told/4), capacity/256) / largeNetwork * int64(min(relays, largeNetwork))
	return free == 0 || told == 0 || free == capacity || max(free-told, told-free) >= step
}
