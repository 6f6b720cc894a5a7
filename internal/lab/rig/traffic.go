package rig

import (
	"slices"
	"time"
)

// Traffic is the bytes that crossed a user's line in each second of a transfer, in the package's
// direction. They include headers and what TCP sent again. The last second is only a part of one.
// On the machines' own network, a recipient's also include what its line then drops.
type Traffic []int64

// watchLine follows t's line until the result is called.
func watchLine(t *traveller) func() Traffic {
	count := func() int64 {
		sent, received := t.port.Moved()
		if t.sends() {
			return sent
		}
		return received
	}
	stop, result := make(chan struct{}), make(chan Traffic)
	last, began := count(), time.Now()
	go func() {
		var traffic Traffic
		for ended := false; !ended; {
			select {
			case <-time.After(time.Until(began.Add(time.Duration(len(traffic)+1) * time.Second))):
			case <-stop:
				ended = true
			}
			now := count()
			traffic, last = append(traffic, now-last), now
		}
		result <- traffic
	}()
	return func() Traffic {
		close(stop)
		return <-result
	}
}

func (t Traffic) sum() (bytes int64) {
	for _, second := range t {
		bytes += second
	}
	return bytes
}

func (t Traffic) median() int64 { return slices.Sorted(slices.Values(t))[len(t)/2] }

// edgeSeconds is how long a transfer's start lasts, and its end.
const edgeSeconds = 8

// idle returns how many seconds the line stood still at the start of a transfer, in
// its middle and at its end. It takes the median second for a full one.
func (t Traffic) idle(wait time.Duration) (start, middle, end float64) {
	edge := min(edgeSeconds, len(t)/2)
	between := func(from, to int) float64 {
		return min(float64(to), wait.Seconds()) - min(float64(from), wait.Seconds()) - float64(t[from:to].sum())/float64(max(t.median(), 1))
	}
	return between(0, edge), between(edge, len(t)-edge), between(len(t)-edge, len(t))
}
