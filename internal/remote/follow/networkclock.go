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

	mu     sync.Mutex
	offset time.Duration // of this machine from the nodes
	readAt time.Time
}

// Set takes a fresh [Survey.ClockOffset].
func (c *Clock) Set(offset time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.offset, c.readAt = offset, time.Now()
}

// Guess returns the time according to the last reading, or this machine's time if there is none. It makes no call.
func (c *Clock) Guess() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readAt.IsZero() {
		return time.Now().Round(0)
	}
	return c.readAt.Add(time.Since(c.readAt) - c.offset).Round(0)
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
			c.Set(time.Since(now))
		}
	}
	return c.Guess()
}

func (c *Clock) fresh() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	passed := time.Since(c.readAt)
	return passed < clockLife && (time.Since(c.readAt.Round(0))-passed).Abs() < leastStep
}
