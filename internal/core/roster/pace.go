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

// Wakes reports whether news ends a held poll. In a larger network, that would be no sooner than polls end anyway.
func (p Pace) Wakes() bool { return p.Push < p.CheckIn }

// MaxRest bounds [Pace.Rest].
const MaxRest = 24 * time.Second

// Rest returns the time between a relay's polls where none is held. One may be lost, and the relay stays listed.
func (p Pace) Rest() time.Duration { return min(p.Down*2/5, MaxRest) }

// Coarse returns how often a record node may walk its whole view. It is 0 in a network so small that this costs little.
func (p Pace) Coarse() time.Duration { return (p.Push / 4).Truncate(time.Second / 2) }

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
// free. Every relay hears of every report, so reports come in steps, which shrink as the relay fills. Once its
// lots have changed and stopped changing (resting), a small network can afford a finer step.
func SpaceMoved(told, free, capacity int64, relays int, resting bool) bool {
	const largeNetwork = 256
	step := max(min(capacity/16, told/4), capacity/256)
	if resting && relays < largeNetwork {
		step = step / (largeNetwork * largeNetwork) * int64(relays*relays)
	}
	moved := max(free-told, told-free)
	return moved > 0 && (moved >= step || free == 0 || told == 0 || resting && free == capacity)
}
