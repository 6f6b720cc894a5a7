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
		roundTrips   = 3 * time.Second // for a relay to connect again over a long, lossy path
	)
	push := max(time.Duration(relays)*pushPerRelay, leastPush)
	checkIn := min(max(timers.CheckIn, leastCheckIn, 4*push), MaxCheckIn)
	return Pace{Push: min(push, checkIn), CheckIn: checkIn, Down: max(timers.RelayDown, 2*checkIn+roundTrips)}
}

// SpaceMoved reports whether a relay should report its free space again, when it last reported told and now has
// free. Every relay hears of every report, so reports come in steps, which shrink as the relay fills. Once the
// free space has stopped changing (resting), a small network can afford a finer step.
func SpaceMoved(told, free, capacity int64, relays int, resting bool) bool {
	const largeNetwork = 256
	step := max(min(capacity/16, told/4), capacity/256)
	if resting && relays < largeNetwork {
		step = step / (largeNetwork * largeNetwork) * int64(relays*relays)
	}
	moved := max(free-told, told-free)
	return moved > 0 && (moved >= step || free == 0 || told == 0 || resting && free == capacity)
}
