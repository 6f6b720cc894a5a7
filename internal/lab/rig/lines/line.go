package lines

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// leastQueueBytes lets a slow line hold a few of the largest packets.
const leastQueueBytes = 72_000

// A line is a host's uplink or its downlink. It sends at its rate, and drops what would wait longer than its
// queue. Times count from the start of the run.
type line struct {
	bytesPerSecond float64
	queue          time.Duration
	free           *atomic.Int64 // when the last packet has left
}

func newLine(bytesPerSecond float64, queue time.Duration) line {
	l := line{bytesPerSecond: bytesPerSecond, free: new(atomic.Int64)}
	l.queue = max(queue, l.takes(leastQueueBytes))
	return l
}

func (l *line) takes(bytes int) time.Duration {
	return time.Duration(float64(bytes) / l.bytesPerSecond * float64(time.Second))
}

// pass returns when a packet that comes at a time has left, or false if it is dropped.
func (l *line) pass(at time.Duration, bytes int) (time.Duration, bool) {
	for {
		free := l.free.Load()
		if time.Duration(free)-at > l.queue {
			return 0, false
		}
		if left := max(time.Duration(free), at) + l.takes(bytes); l.free.CompareAndSwap(free, int64(left)) {
			return left, true
		}
	}
}

// backlog returns how long a packet that comes at a time would wait.
func (l *line) backlog(at time.Duration) time.Duration {
	return max(0, time.Duration(l.free.Load())-at)
}

// A Place is where a host stands in the network.
type Place struct {
	number int
	Region int
	Trip   time.Duration // that its own line adds to a round trip
	Loss   float64       // the share of the packets that its own line loses, each way
	Broken bool          // half of its paths are dead or very lossy
	Hidden bool          // half of its paths are dead
	Sound  bool          // no broken host has trouble with it
	Alone  bool          // it shares its machine only if there are too few
}

// brokenLoss is that of a broken path that is not dead.
const brokenLoss = 0.4

// path returns the one-way delay and the loss between two places, alike both ways.
func (n *Net) path(a, b Place) (delay time.Duration, loss float64) {
	delay, loss = (a.Trip+b.Trip+n.RoundTrips[a.Region][b.Region])/2, 1-(1-a.Loss)*(1-b.Loss)
	if (a.Broken || b.Broken || a.Hidden || b.Hidden) && !a.Sound && !b.Sound {
		var pair rand.PCG
		pair.Seed(n.Seed, uint64(min(a.number, b.number))<<32|uint64(max(a.number, b.number)))
		switch pair.Uint64() % 6 {
		case 0, 1:
			loss = 1
		case 2:
			if loss = 1; a.Broken || b.Broken {
				loss = brokenLoss
			}
		}
	}
	return delay, loss
}
