package fetch

import (
	"slices"
	"time"
)

const (
	// recentSamples is how many finished attempts the norms rest on.
	recentSamples = 32
	// slowestGuess is what a lone flow is expected to carry, in bytes a second,
	// before any piece has been timed.
	slowestGuess = 128 << 10
	// The link has room when it carries less than this share of what it did.
	roomShare = 0.7
	// Once one byte in this many may have come twice, holders get more time.
	wasteShare = 100
	// lastPatience bounds the silence of a holder that the whole fetch waits for.
	lastPatience = 2 * time.Second
)

// norms say how attempts fare at present.
type norms struct {
	roundTrip  time.Duration
	pieceBytes int
	piece      time.Duration // what a fresh attempt should take
	silence    time.Duration // the longest that a working holder sends nothing
	queued     bool          // so many pieces are still to start that a slow one holds up nothing
	ending     bool          // no piece waits for a flow, and the link has room
}

func (w *window) norms(now time.Time) norms {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Sub(w.normalAt) >= leastPatience/10 {
		w.normal, w.normalAt = w.measure(now), now
	}
	return w.normal
}

func (w *window) measure(now time.Time) norms {
	var anew, quiet []time.Duration
	var rate float64
	for a := range w.attempts {
		if s := a.sample(now); s.got > 0 && int(s.size) == w.pieceBytes {
			anew, quiet, rate = append(anew, s.anew()), append(quiet, s.elapsed-s.latest), rate+s.bestRate()
		}
	}
	n, crowd := norms{roundTrip: w.roundTripLocked(), pieceBytes: w.pieceBytes}, len(anew) > maxRivals
	// A new connection takes three round trips, and one more if a packet is lost.
	n.silence = leastPatience + 4*n.roundTrip
	switch {
	case len(w.times.values) > 0:
		n.piece = quantile(w.times.values, 0.5)
		n.silence = max(n.silence, 2*quantile(w.firsts.values, 0.75))
	case crowd:
		n.piece = quantile(anew, 0.25)
	default:
		n.piece = 4*n.roundTrip + timeFor(int64(w.pieceBytes), slowestGuess)
	}
	n.ending = !w.waiting && max(rate, w.linkRate(now, n.roundTrip)) < roomShare*max(w.tuner.FullRate, float64(w.pieceBytes)/n.piece.Seconds())
	n.queued = w.waiting && w.left > lateFactor*w.pieces
	if n.ending && w.draining && w.tuner.FullRate > 0 && w.tuner.Limit <= 2*mostFirstFlows {
		// A fresh attempt no longer shares the link with a whole window. That is no
		// gain where the link took very many flows, as each was held back by itself.
		n.piece = min(n.piece, 4*n.roundTrip+timeFor(int64((len(anew)+1)*w.pieceBytes), w.tuner.FullRate))
	}
	if crowd && !n.ending {
		// When even the best attempts are slow, so is the user's own link.
		n.piece, n.silence = max(n.piece, quantile(anew, 0.25)), max(n.silence, 4*quantile(quiet, 0.25))
		// On a full link flows queue, and a silent one costs only its place.
		if n.silence = max(n.silence, n.piece/2); w.waiting {
			n.silence = max(n.silence, n.piece)
		}
	}
	if over := w.wasted / (w.received.Load()/wasteShare + 8*int64(w.pieceBytes)); over > 0 && !w.draining {
		// Holders keep seeming late, as they do on an overloaded machine.
		doublings := min(over, 3)
		n.piece, n.silence = n.piece<<doublings, max(n.silence, 5*leastPatience)<<doublings
	}
	if !w.waiting && len(w.attempts) <= maxRivals {
		// The norms of a crowded link don't hold for its last pieces.
		n.silence = min(n.silence, lastPatience+4*n.roundTrip)
	}
	return n
}

// linkRate returns the bytes a second that came lately, on any attempt.
func (w *window) linkRate(now time.Time, roundTrip time.Duration) float64 {
	if span := now.Sub(w.gauge.at); span >= max(leastPatience, roundTrip) {
		here := mark{w.received.Load(), now}
		w.recentRate, w.gauge = float64(here.got-w.gauge.got)/span.Seconds(), here
	}
	return w.recentRate
}

// mayAskSecond reports whether another piece may be fetched twice at once.
func (w *window) mayAskSecond(now time.Time) bool {
	normal := w.norms(now)
	w.mu.Lock()
	defer w.mu.Unlock()
	seconds := 0
	for a := range w.attempts {
		if a.second && !a.sample(now).late(normal) {
			seconds++
		}
	}
	return w.flows+len(w.attempts)-w.pieces < w.maxFlows && seconds < max(4, w.pieces/2)
}

// recent holds the last [recentSamples] values.
type recent struct {
	values []time.Duration
	next   int
}

func (r *recent) add(d time.Duration) {
	if len(r.values) < recentSamples {
		r.values = append(r.values, d)
		return
	}
	r.values[r.next], r.next = d, (r.next+1)%recentSamples
}

func quantile(values []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)))]
}
