package fetch

import "time"

const (
	never = 365 * 24 * time.Hour
	// leastPatience covers a busy machine's scheduling and a disk's seek.
	leastPatience = 100 * time.Millisecond
	// An attempt is given up when it gets less than stallBytes in stallTime.
	stallTime, stallBytes = 10 * time.Second, 4 << 10
	// lateFactor is high because a slow flow costs nothing while others fill the
	// link, and a second copy does.
	lateFactor = 4
	// While many pieces are still to start, it has longer yet.
	queuedFactor = 12
)

// A sample is an attempt at one moment. Times count from its start.
type sample struct {
	size, got     int64
	rate          float64       // bytes a second, lately
	first, latest time.Duration // when bytes came; 0 if none did
	elapsed       time.Duration
}

// meanRate returns the bytes a second since the first ones. Those come in a
// burst, which says nothing of the rate.
func (s sample) meanRate() float64 {
	return float64(s.got) / max(s.elapsed-s.first, s.elapsed/4, 1).Seconds()
}

// bestRate keeps a dip of the user's own link from being held against a holder.
func (s sample) bestRate() float64 { return max(s.rate, s.meanRate()) }

// left estimates the time that the attempt still needs.
func (s sample) left() time.Duration { return timeFor(s.size-s.got, s.bestRate()) }

// anew estimates what the whole attempt would take if it began now.
func (s sample) anew() time.Duration {
	if s.rate > 0 {
		return s.first + timeFor(s.size, min(s.rate, s.meanRate()))
	}
	return s.first + timeFor(s.size, s.meanRate())
}

func timeFor(bytes int64, rate float64) time.Duration {
	if rate <= 0 {
		return never
	}
	return time.Duration(min(float64(bytes)/rate*float64(time.Second), float64(never)))
}

// late reports whether another holder should be asked: the attempt has gone
// quiet, or a fresh one would finish well before it.
func (s sample) late(n norms) bool {
	switch {
	case s.size > 0 && s.got == s.size: // it is being checked
		return false
	case s.elapsed-s.latest > n.silence:
		return true
	case n.ending && s.got > 0 && s.elapsed-s.latest > leastPatience+n.roundTrip*5/4:
		return true // a lost packet is mended sooner, and an heir fetches only the rest
	case s.got == 0 || s.elapsed < n.silence:
		return false
	case n.ending && n.roundTrip >= farLink:
		return s.left() > n.piece+leastPatience
	case n.ending: // an heir has only the rest to fetch, on a new connection perhaps
		rest := time.Duration(float64(n.piece) * float64(s.size-s.got) / float64(n.pieceBytes))
		return s.left() > min(rest+4*n.roundTrip, n.piece)+leastPatience
	case n.queued:
		return s.left() > queuedFactor*n.piece+leastPatience
	default:
		return s.left() > lateFactor*n.piece+leastPatience
	}
}

// pace returns what an attempt that was overtaken or failed counts as having taken.
func (s sample) pace() time.Duration {
	const most = 8
	return s.elapsed + min(s.left(), most*s.elapsed)
}
