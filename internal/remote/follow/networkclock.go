package follow

import (
	"context"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
)

const (
	// clockLife is how long a reading of the record nodes' time is used.
	clockLife = time.Minute
	// leastStep is the gap between the wall clock and the monotonic one which shows that this machine has slept, or
	// has had its clock set.
	leastStep = time.Second
	// surveyLag covers the rounding of a survey's time, and the way of its answer.
	surveyLag = 2 * time.Second
)

// A Clock tells the record nodes' time, so that what one user dates and another judges
// depends on neither's clock. It is safe for concurrent use.
type Clock struct {
	Network *network.Network
	Client  *transport.Client

	mu   sync.Mutex
	last Reading
}

// A Reading is the record nodes' time, with the moment at which it was heard. It stays right if this machine's clock
// is set afterwards. The zero Reading tells this machine's time.
type Reading struct{ told, at time.Time }

func heardNow(told time.Time) Reading { return Reading{told, time.Now()} }

// timeAt returns the nodes' time at a moment of this run.
func (r Reading) timeAt(now time.Time) time.Time {
	if r.at.IsZero() {
		return now.Round(0)
	}
	return r.told.Add(now.Sub(r.at))
}

// offset returns how far this machine's clock is ahead now.
func (r Reading) offset() time.Duration {
	now := time.Now()
	return now.Sub(r.timeAt(now))
}

// Set takes a [Survey.Time].
func (c *Clock) Set(reading Reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = reading
}

// Guess returns the time according to the last reading, or this machine's time if there is none. It makes no call.
func (c *Clock) Guess() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last.timeAt(time.Now())
}

// FineGuess is [Clock.Guess], but gives this machine's own time if the reading does not show that to be wrong. A
// survey has whole seconds, so a guess from it is up to a second behind a clock that is right.
func (c *Clock) FineGuess() time.Time {
	guess, now := c.Guess(), time.Now().Round(0)
	if behind := now.Sub(guess); behind > 0 && behind < surveyLag {
		return now
	}
	return guess
}

// Now asks the record nodes unless the last reading is fresh. If they don't answer, it guesses.
func (c *Clock) Now(ctx context.Context) time.Time {
	if !c.fresh() {
		if now, err := AskTime(ctx, c.Network, c.Client); err == nil {
			c.Set(heardNow(now))
		}
	}
	return c.Guess()
}

func (c *Clock) fresh() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	passed := time.Since(c.last.at)
	return passed < clockLife && (time.Since(c.last.at.Round(0))-passed).Abs() < leastStep
}
