package fetch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/mech/flows"
)

const (
	// longLink is the round trip from which handshakes and slow start matter.
	longLink = 10 * time.Millisecond
	// A kill may lose the bytes in flight. So they stay within these bounds, and
	// beyond the least within a small share of the package.
	leastWindowBytes, mostWindowBytes = 32 << 20, 96 << 20
	windowShare                       = 30
	// The window starts with a flow for each so much of the round trip, up to a
	// row's worth, since each begins in slow start.
	roundTripPerFlow, leastFlows, mostFirstFlows = 1250 * time.Microsecond, 6, 64
	// The flows carry at least this much of the link's time, to ride out busy
	// relays. What that gains is too little for a trial to show.
	leastFlight = 500 * time.Millisecond
	// After a lost packet, bytes come in bursts. This many make a fair sample.
	grainBytes = 4 << 20
	// A range below this costs more in its request than a flow gains.
	leastRangeBytes = 64 << 10
)

// A window lets pieces start, in order, while the flows and bytes in flight are
// within what the link needs. It also sees all attempts, and so knows the norms.
type window struct {
	pieceBytes int
	maxFlows   int
	mostBytes  int
	bySize     int // the flows that the package's size calls for at first
	received   atomic.Int64
	turn       chan struct{} // held by the first in line
	freed      chan struct{}
	probes     chan struct{}

	mu            sync.Mutex
	tuner         flows.Tuner
	flows, open   int  // in use: without and with those that are almost done
	pieces, left  int  // in the window, and still to start
	draining      bool // the last piece has started
	waiting       bool
	wasted        int64 // at most, by attempts that were overtaken
	attempts      map[*attempt]struct{}
	times, firsts recent // of finished attempts: in all, and to the first bytes
	guess         time.Duration
	unloaded      time.Duration // the shortest round trip seen, which no own queue is in
	gauge         mark          // of received
	recentRate    float64       // bytes a second, up to gauge
	normal        norms
	normalAt      time.Time
}

func newWindow(g geometry.Geometry, maxFlows int, roundTrip time.Duration, now time.Time) *window {
	w := &window{
		bySize:     flows.ForPieces(g.Pieces(), mostFirstFlows/2),
		pieceBytes: g.SealedBytes(), maxFlows: maxFlows, guess: roundTrip, unloaded: roundTrip,
		mostBytes: int(min(g.ContentBytes/windowShare, mostWindowBytes)),
		tuner:     flows.NewTuner(firstFlows(roundTrip), maxFlows*3/4, now), // the rest is for second attempts
		turn:      make(chan struct{}, 1), freed: make(chan struct{}, 1), probes: make(chan struct{}, max(1, min(64, maxFlows/2))),
		attempts: map[*attempt]struct{}{},
	}
	w.tuner.Grain = grainBytes
	w.tuner.Widen(w.bySize)
	return w
}

func firstFlows(roundTrip time.Duration) int {
	return min(max(int(roundTrip/roundTripPerFlow), leastFlows), mostFirstFlows)
}

// enter waits for room for a piece of size bytes, with left pieces to go, and
// returns the flows that it may use.
func (w *window) enter(ctx context.Context, size, left int) (flows int, err error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	for {
		if flows = w.admit(size, left, time.Now()); flows > 0 {
			return flows, nil
		}
		select {
		case <-w.freed:
		case <-time.After(w.tick()):
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

func (w *window) admit(size, left int, now time.Time) (flows int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	roundTrip := w.roundTripLocked()
	w.tuner.Update(w.received.Load(), roundTrip, now)
	bytes := w.bytes(roundTrip)
	needed := min(min(int(w.tuner.FullRate*leastFlight.Seconds()), bytes)/w.pieceBytes, mostFirstFlows)
	if w.unloaded < longLink { // on a long one, loss makes it too easy to shed flows that are needed
		w.tuner.Least = max(needed, firstFlows(w.unloaded))
	}
	w.tuner.Widen(needed)
	limit := w.tuner.Limit
	w.left = left

	rangeBytes := bytes / limit
	if w.unloaded >= longLink {
		if w.tuner.Rate == 0 {
			rangeBytes /= 2 // the first pieces leave room in the window for more flows
		}
		// Ranges get shorter towards the end, so that the last pieces fill the flows.
		perFlow := w.tuner.Rate / float64(limit)
		rangeBytes = min(rangeBytes, max((left+w.pieces)*w.pieceBytes/limit, int(2*perFlow*roundTrip.Seconds())))
	}
	rangeBytes = max(rangeBytes, leastRangeBytes)
	flows = min(max((size+rangeBytes*3/4)/rangeBytes, 1), limit)

	if flows > 1 {
		bytes += bytes / 4 // for the rounding of ranges
	}
	w.waiting = w.flows+flows > limit || w.open+flows > w.tuner.Most || w.pieces*w.pieceBytes >= bytes
	if w.waiting {
		w.tuner.Full = true
		return 0
	}
	w.draining = left == 1
	w.flows, w.open, w.pieces = w.flows+flows, w.open+flows, w.pieces+1
	return flows
}

// bytes returns what the link carries while a far, slow relay sends a
// piece: handshakes and slow start take six round trips, its uplink some more.
func (w *window) bytes(roundTrip time.Duration) int {
	horizon := max(6*roundTrip+250*time.Millisecond, leastFlight)
	return max(min(int(w.tuner.Rate*horizon.Seconds()), w.mostBytes), leastWindowBytes)
}

// A seat is a piece's place in the window, which it gives up in steps.
type seat struct {
	// almost lets the next piece be asked for while this one's last bytes are on
	// their way. Without it, flows that share a link evenly finish together and
	// leave it idle for a round trip.
	almost  func()
	arrived func() // frees the flows
	// delivered frees the bytes, so those that wait for a slow disk count too.
	delivered func()
}

func (w *window) seat(flows int) seat {
	almost := sync.OnceFunc(func() { w.free(func() { w.flows -= flows }) })
	return seat{
		almost:    almost,
		arrived:   func() { almost(); w.free(func() { w.open -= flows }) },
		delivered: func() { w.free(func() { w.pieces-- }) },
	}
}

func (w *window) free(count func()) {
	w.mu.Lock()
	count()
	w.mu.Unlock()
	select {
	case w.freed <- struct{}{}:
	default:
	}
}

func (w *window) enterProbe(ctx context.Context) error {
	select {
	case w.probes <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (w *window) leaveProbe() { <-w.probes }

func (w *window) begin(a *attempt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.attempts[a] = struct{}{}
}

// end forgets an attempt, and learns from one that brought a whole piece.
func (w *window) end(a *attempt, s sample, whole bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.attempts, a)
	if errors.Is(a.err, errOvertaken) && s.got > 0 {
		w.wasted += s.size // what it did not get may have been on its way
	}
	if s.first > 0 && s.first < w.unloaded {
		if w.unloaded = s.first; len(w.times.values) == 0 {
			w.tuner.Limit = min(w.tuner.Limit, max(firstFlows(s.first), w.bySize))
		}
	}
	if whole {
		w.times.add(s.elapsed)
		w.firsts.add(s.first)
	}
}

func (w *window) roundTrip() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.roundTripLocked()
}

func (w *window) roundTripLocked() time.Duration {
	if len(w.firsts.values) < recentSamples/4 {
		return w.guess
	}
	return quantile(w.firsts.values, 0) // the others may include handshakes or queues
}

// tick returns how often a race looks at its attempts.
func (w *window) tick() time.Duration {
	return min(max(w.roundTrip()/4, leastPatience/4), leastPatience)
}
