package fetch

import (
	"math"
	"time"
)

const (
	never = time.Duration(math.MaxInt64 / 4)
	// leastPatience covers a busy machine's scheduling and a disk's seek.
	leastPatience = 100 * time.Millisecond
	// An attempt is given up when it gets less than stallBytes in stallTime.
	stallTime, stallBytes = 10 * time.Second, 4 << 10
	// slowestGuess is what a lone flow is expected to carry, in bytes a second,
	// before any piece has been timed.
	slowestGuess = 128 << 10
)

// The factors by which an attempt must miss the norm to be late.
var lateFactor, lateFactorAtEnd = 2.0, 1.0

// A sample is an attempt at one moment. Times count from its start.
type sample struct {
	size, got     int64
	first, latest time.Duration // when bytes came; 0 if none did
	elapsed       time.Duration
}

// norms say how the other attempts fare.
type norms struct {
	roundTrip time.Duration
	piece     time.Duration // what a fresh attempt should take
	silence   time.Duration // the longest that a working holder sends nothing
	ending    bool          // no piece waits for a flow, so the link has room
}

// left estimates the time that the attempt still needs at its rate so far.
func (s sample) left() time.Duration {
	if s.got == 0 {
		return never
	}
	// The first bytes come in a burst, which says nothing of the rate.
	flowing := max(s.elapsed-s.first, s.elapsed/4)
	return time.Duration(min(float64(flowing)*float64(s.size-s.got)/float64(s.got), float64(never)))
}

// late reports whether another holder should be asked: the attempt has gone
// quiet, or a fresh one would finish well before it.
func (s sample) late(n norms) bool {
	switch {
	case s.size > 0 && s.got == s.size: // it is being checked
		return false
	case s.elapsed-s.latest > n.silence:
		return true
	case s.got == 0 || s.elapsed < n.silence:
		return false
	case n.ending:
		return float64(s.left()) > lateFactorAtEnd*float64(n.piece)+float64(leastPatience)
	default:
		return float64(s.left()) > lateFactor*float64(n.piece)+float64(leastPatience)
	}
}

// pace returns what an attempt that was overtaken or failed counts as having taken.
func (s sample) pace() time.Duration {
	const most = 8
	return s.elapsed + min(s.left(), most*s.elapsed)
}
