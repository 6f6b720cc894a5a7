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
	// farLink is that from which requests are paced, if no holder is nearer.
	farLink = 50 * time.Millisecond
	// A kill may lose the bytes in flight. So they stay within these bounds, and
	// beyond the least within a small share of the package.
	leastWindowBytes, mostWindowBytes = 32 << 20, 96 << 20
	farWindowBytes                    = 48 << 20 // the least where pieces wait for ranges that lost packets
	windowShare                       = 30
	// The window starts with a flow for each so much of the round trip, up to a
	// row's worth, since each begins in slow start.
	roundTripPerFlow, leastFlows, mostFirstFlows = 1250 * time.Microsecond, 6, 64
	// The flows carry at least this much of the link's time, to ride out busy
	// relays. What that gains is too little for a trial to show.
	leastFlight = 500 * time.Millisecond
	// After a lost packet, bytes come in bursts. This many make a fair sample.
	grainBytes = 4 << 20
	// maxProbes is every copy of a stripe's data lots.
	maxProbes = 192
	// A range below this costs more in its request than a flow gains.
	leastRangeBytes, leastLastBytes = 64 << 10, 128 << 10
)

// A window lets pieces start, in order, while the flows and bytes in flight are
// within what the link needs. It also sees all attempts, and so knows the norms.
type window struct {
	pieceBytes   int
	maxFlows     int
	packageBytes int64
	smallFiles   bool // the disk is the limit, and short ranges would only add requests
	bySize       int  // the flows that the package's size calls for at first
	received     atomic.Int64
	turn         chan struct{} // held by the first in line
	freed        chan struct{}
	probes       chan struct{}

	mu            sync.Mutex
	tuner         flows.Tuner
	flows         int  // one for each race, and the lanes that are lent
	paced         bool // the pacer rules, and not the tuner
	pacer         pacer
	alarm         *time.Timer
	owed          int64 // received, and what running attempts still wait for
	stocked       bool  // the window has no room for more pieces
	pieces, left  int   // in the window, and still to start
	draining      bool  // the last piece has started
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
		packageBytes: g.ContentBytes, smallFiles: hasSmallFiles(g),
		tuner: flows.NewTuner(firstFlows(roundTrip), maxFlows*3/4, now), // the rest is for second attempts
		turn:  make(chan struct{}, 1), freed: make(chan struct{}, 1), probes: make(chan struct{}, max(1, min(maxProbes, maxFlows/2))),
		attempts: map[*attempt]struct{}{},
	}
	w.tuner.Grain = grainBytes
	w.tuner.Widen(w.bySize)
	return w
}

// hasSmallFiles reports whether a package's files are a kilobyte or two each.
func hasSmallFiles(g geometry.Geometry) bool { return g.ContentBytes < 64*g.ListingBytes }

func firstFlows(roundTrip time.Duration) int {
	return min(max(int(roundTrip/roundTripPerFlow), leastFlows), mostFirstFlows)
}

// enter waits for room for a piece, with left pieces to go. The caller then has
// one flow until [window.arrived], and the piece's bytes until [window.delivered].
func (w *window) enter(ctx context.Context, left int) error {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for !w.admit(left) {
		select {
		case <-w.freed:
		case <-time.After(w.tick()):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (w *window) admit(left int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pieces == 0 {
		if w.paced = w.unloaded >= farLink && !w.smallFiles; w.paced {
			w.pacer = newPacer(w.packageBytes, w.received.Load(), w.unloaded, time.Now())
		}
	}
	w.update()
	w.left, w.draining = left, false
	w.stocked = w.pieces*w.pieceBytes >= w.bytes(w.roundTripLocked())
	if w.paced {
		w.lend() // connections that are open come first
	}
	if w.waiting = w.stocked || w.flows >= w.limit() || !w.due(); w.waiting {
		w.tuner.Full = true
		w.lend()
		return false
	}
	w.draining = left == 1
	w.flows, w.pieces = w.flows+1, w.pieces+1
	return true
}

// update lets the pacer or the tuner see the rate.
func (w *window) update() {
	if w.draining {
		return
	}
	roundTrip := w.roundTripLocked()
	if w.paced {
		w.pacer.update(w.received.Load(), w.backlog(), time.Now())
		w.tuner.Rate, w.tuner.FullRate = w.pacer.rate, w.pacer.rate
		return
	}
	w.tuner.Update(w.received.Load(), roundTrip, time.Now())
	needed := min(min(int(w.tuner.FullRate*leastFlight.Seconds()), w.bytes(roundTrip))/w.pieceBytes, mostFirstFlows)
	if w.unloaded < longLink { // on a long one, loss makes it too easy to shed flows that are needed
		w.tuner.Least = max(needed, firstFlows(w.unloaded))
	}
	w.tuner.Widen(needed)
}

// limit returns how many flows may run.
func (w *window) limit() int {
	if w.paced {
		return w.maxFlows * 7 / 8
	}
	return w.tuner.Limit
}

// backlog returns the bytes that running attempts have asked for and not got.
func (w *window) backlog() int64 { return w.owed - w.received.Load() }

// rangeBytes returns how much a lane asks for at a time.
func (w *window) rangeBytes() int {
	roundTrip := w.roundTripLocked()
	if w.paced {
		return w.pacer.rangeBytes()
	}
	size := w.bytes(roundTrip) / w.limit()
	if w.left <= w.limit() && w.pieceBytes >= 2*leastLastBytes && !w.smallFiles {
		// The last pieces go in shorter ranges, so that flows which fall free can help.
		// Each range costs a round trip, so it lasts two at least.
		perFlow := w.tuner.Rate / float64(w.limit())
		size = min(size, max(w.pieceBytes/4, leastLastBytes, int(2*perFlow*roundTrip.Seconds())))
	}
	return max(size, leastRangeBytes)
}

// bytes returns what the link carries while a far, slow relay sends a
// piece: handshakes and slow start take six round trips, its uplink some more.
func (w *window) bytes(roundTrip time.Duration) int {
	most := int(min(w.packageBytes/windowShare, mostWindowBytes))
	if w.paced { // the pacer takes only what it needs of it
		return max(most, farWindowBytes)
	}
	horizon := max(6*roundTrip+250*time.Millisecond, leastFlight)
	return max(min(int(w.tuner.Rate*horizon.Seconds()), most), leastWindowBytes)
}

func (w *window) arrived() { w.free(&w.flows) }

// delivered comes after the write, so pieces that wait for a slow disk count too.
func (w *window) delivered() { w.free(&w.pieces) }

func (w *window) free(count *int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	*count--
	if w.wake(); w.draining {
		w.lend()
	}
}

// wake has the first in line look for room.
func (w *window) wake() {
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

// end forgets an attempt, and learns from one that brought a whole piece.
func (w *window) end(a *attempt, s sample, whole bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.attempts, a)
	w.owed -= a.asked - s.got
	if errors.Is(a.err, errOvertaken) && s.got > 0 {
		w.wasted += a.twice // what it did not get may have been on its way
	}
	trip := s.first
	if a.size == 0 && a.err == nil {
		trip = s.elapsed
	}
	if trip > 0 && trip < w.unloaded {
		if w.unloaded = trip; len(w.times.values) == 0 {
			w.tuner.Limit = min(w.tuner.Limit, max(firstFlows(trip), w.bySize))
		}
		w.paced = w.paced && trip >= farLink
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
