package host

import (
	"time"

	"baton/internal/engine/tuning"
)

// A clock gives a machine its time, which includes sleep and never runs backwards. While the computer sleeps, the
// system's monotonic clock stands still and only the wall clock moves on. So setting the wall clock ahead looks like
// a sleep. That is safe, since it makes evidence seem older than it is, and never younger.
type clock struct {
	read func() (steady time.Duration, date time.Time)

	began  time.Time
	steady time.Duration // at the last reading
	date   time.Time
	slept  time.Duration // in all
}

func newClock() *clock {
	began := time.Now()
	return &clock{began: began, date: began.Round(0), read: func() (time.Duration, time.Time) {
		now := time.Now()
		return now.Sub(began), now.Round(0)
	}}
}

func (c *clock) now() time.Time {
	steady, date := c.read()
	if lost := date.Sub(c.date) - (steady - c.steady); lost > tuning.LeastSleep {
		c.slept += lost
	}
	c.steady, c.date = steady, date
	return c.began.Add(steady + c.slept)
}
