// Package courtesy makes a relay's repair give way to the other traffic on its line. While it repairs, the relay
// asks a few peers, its witnesses, for the time. A delay that all their answers share must be a queue on the relay's
// own line, so the relay slows repair in that direction until the queue is gone.
package courtesy

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

const (
	witnesses = 3
	// busyPace is the interval of both probes and steps while the relay is busy. idleStep and idleProbe apply while
	// it is idle.
	busyPace, idleStep, idleProbe = 100 * time.Millisecond, time.Second, time.Minute
	probeTimeout                  = 5 * time.Second
	// A witness is replaced after this long, so that none can keep a queue hidden.
	tenure = time.Hour
	// A rate is measured over this many steps.
	rateSteps = 4
)

// Config is what [Run] needs.
type Config struct {
	Self     identity.ID
	Client   *transport.Client // for the probes
	Roster   func() *roster.Roster
	Declared int64 // the uplink, in bytes a second
	Moved    func() (up, down Bytes)
	// Allow sets the rates that repair may use, in bytes a second. They are 0, for no limit, until a witness has
	// answered.
	Allow func(up, down float64)
}

// Bytes are what a relay has moved in one direction.
type Bytes struct{ All, Repair int64 }

func (b Bytes) since(before Bytes, d time.Duration) rates {
	repair := float64(b.Repair-before.Repair) / d.Seconds()
	return rates{repair, float64(b.All-before.All)/d.Seconds() - repair}
}

type watch struct {
	Config
	busy     atomic.Bool
	woken    [witnesses]wait.Signal
	readings [witnesses]atomic.Pointer[reading]
}

// Run steers repair until ctx ends.
func Run(ctx context.Context, config Config) {
	w := &watch{Config: config}
	var probing sync.WaitGroup
	defer probing.Wait()
	for seat := range witnesses {
		w.woken[seat] = wait.NewSignal()
		probing.Go(func() { w.fill(ctx, seat) })
	}
	w.steer(ctx)
}

// fill keeps one of the seats for witnesses filled. While no witness is available, it looks for one less often.
func (w *watch) fill(ctx context.Context, seat int) {
	pauses := wait.Backoff{First: idleStep, Longest: idleProbe}
	for wait.Sleep(ctx, pauses.Next()) == nil {
		if peer, ok := w.witness(seat); ok && w.probe(ctx, seat, peer) || w.busy.Load() {
			pauses.Reset()
		}
	}
}

// witness draws another volunteer's relay that is reached over the line. No two seats share one.
func (w *watch) witness(seat int) (network.Peer, bool) {
	relays := w.Roster()
	self, _ := relays.Get(w.Self)
	var fit []network.Peer
	for _, r := range relays.Relays() {
		if addr, err := netip.ParseAddrPort(r.Reach().Main); err == nil && !addr.Addr().IsLoopback() && r.Volunteer != self.Volunteer {
			fit = append(fit, r.Peer())
		}
	}
	if fit = fit[len(fit)*seat/witnesses : len(fit)*(seat+1)/witnesses]; len(fit) == 0 {
		return network.Peer{}, false
	}
	return fit[rand.IntN(len(fit))], true
}

// probe asks one peer the time, until it fails or has served its turn. It reports whether it ever answered.
func (w *watch) probe(ctx context.Context, seat int, peer network.Peer) (answered bool) {
	var g gauge
	w.Client.Warm(ctx, peer)
	for began := time.Now(); time.Since(began) < tenure || w.busy.Load(); w.pause(ctx, seat) {
		call, cancel := context.WithTimeout(ctx, probeTimeout)
		sent := time.Now()
		millis, err := transport.Do(call, w.Client, peer, wire.Clock, wire.None{})
		cancel()
		if err != nil {
			break
		}
		w.readings[seat].Store(new(g.read(sent, time.UnixMilli(millis), time.Now())))
		answered = true
	}
	return answered
}

func (w *watch) pause(ctx context.Context, seat int) {
	pause := idleProbe
	if w.busy.Load() {
		pause = busyPace
	}
	select {
	case <-time.After(pause):
	case <-w.woken[seat]:
	case <-ctx.Done():
	}
}

// shared returns the queues that all witnesses have lately met, and the shortest round
// trip. known says that one has ever answered.
func (w *watch) shared(now time.Time) (common reading, known bool) {
	for seat := range witnesses {
		r := w.readings[seat].Load()
		switch known = known || r != nil; {
		case r == nil || now.Sub(r.at) > probeTimeout:
		case common.at.IsZero():
			common = *r
		default:
			common = reading{min(common.up, r.up), min(common.down, r.down), min(common.roundTrip, r.roundTrip), r.at}
		}
	}
	return common, known
}

// A count is the bytes that had been moved at a given time.
type count struct {
	at       time.Time
	up, down Bytes
}

func (w *watch) count() (c count) {
	c.up, c.down = w.Moved()
	c.at = time.Now()
	return c
}

func (w *watch) steer(ctx context.Context) {
	up, down := newGovernor(float64(w.Declared)), newGovernor(float64(w.Declared))
	counts := slices.Repeat([]count{w.count()}, rateSteps)
	var allowed [2]float64
	for pace := idleStep; wait.Sleep(ctx, pace) == nil; {
		first, last, now := counts[0], counts[rateSteps-1], w.count()
		if counts = append(counts[1:], now); !w.busy.Load() {
			first = last
		}
		sent, received := now.up.since(first.up, now.at.Sub(first.at)), now.down.since(first.down, now.at.Sub(first.at))
		var spare [2]float64
		if met, known := w.shared(now.at); known {
			elapsed, lag := now.at.Sub(last.at), 2*met.roundTrip+2*busyPace
			spare = [2]float64{up.step(elapsed, sent, met.up, lag), down.step(elapsed, received, met.down, lag)}
		}
		if spare != allowed {
			allowed = spare
			w.Allow(spare[0], spare[1])
		}
		busy := max(sent.repair, received.repair) > up.floor/2
		if pace = idleStep; busy {
			pace = busyPace
		}
		if was := w.busy.Swap(busy); busy && !was {
			w.wake()
		}
	}
}

func (w *watch) wake() {
	for _, woken := range w.woken {
		woken.Raise()
	}
}
