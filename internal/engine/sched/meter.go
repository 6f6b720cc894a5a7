package sched

import (
	"time"

	"baton/internal/engine/tuning"
)

// A meter measures a rate over the time in which bytes were owed.
type meter struct {
	owed           int
	since          time.Time // the last arrival, or when the debt began
	bytes, seconds float64
}

// owe changes the debt.
func (m *meter) owe(now time.Time, bytes int) {
	if m.owed == 0 {
		if now.Sub(m.since) > tuning.Stall {
			*m = meter{}
		}
		m.since = now
	}
	m.owed += bytes
}

// pay records that owed bytes have moved. Old measurements begin to fade only once the meter has seen both enough
// time and enough bytes, since a slow flow moves in bursts.
func (m *meter) pay(now time.Time, bytes int) {
	m.bytes, m.seconds = m.bytes+float64(bytes), m.seconds+now.Sub(m.since).Seconds()
	m.owed, m.since = m.owed-bytes, now
	if keep := max(tuning.Memory.Seconds()/m.seconds, tuning.FirstWindow/m.bytes); keep < 1 {
		m.bytes, m.seconds = m.bytes*keep, m.seconds*keep
	}
}

// silence returns how long bytes have been owed with none arriving.
func (m *meter) silence(now time.Time) time.Duration {
	if m.owed == 0 {
		return 0
	}
	return now.Sub(m.since)
}

// rate returns bytes a second, or guess if nothing has been measured.
func (m *meter) rate(guess float64) float64 {
	if m.seconds == 0 {
		return guess
	}
	return m.bytes / m.seconds
}

// pace returns the rate including the present silence, as if a span arrived now.
func (m *meter) pace(now time.Time) float64 {
	return (m.bytes + leastSpan) / max(m.seconds+m.silence(now).Seconds(), tuning.Review.Seconds())
}

// timeFor returns how long bytes take at a rate. It looks further ahead than the largest package
// takes on the slowest line, and not so far that sums of its results overflow.
func timeFor[N int | int64](bytes N, rate float64) time.Duration {
	return time.Duration(min(float64(bytes)/max(rate, 1), (never/4).Seconds()) * float64(time.Second))
}
