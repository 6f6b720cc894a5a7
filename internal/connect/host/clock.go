package host

import (
	"time"

	"baton/internal/engine/tuning"
)

// A clock gives a machine its time, which counts sleep and never runs back. The system's monotonic clock stands
// still while the computer sleeps, and only the date moves on. So a date that is set ahead looks like a sleep,
// which makes evidence older than it is, and never younger.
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
