package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/wire"
	"baton/internal/mech/buffer"
)

// ErrReleased means that a relay has proved that the delivery is over.
var ErrReleased = fault.NotFound.Errorf("the delivery has ended, and the relays have deleted it")

var (
	errOvertaken = errors.New("another holder was faster")
	errMixed     = errors.New("one of two holders sent wrong bytes")
)

// A mood says when a race gives up on holders that are slow.
type mood int

const (
	hasty   mood = iota // once all are late: parity will do better
	patient             // once all have stalled
)

const (
	maxRivals = 3        // attempts on one piece at once
	tinyBytes = 12 << 10 // a new connection carries this much at once
	// busyWait is how long a piece keeps its place in the window for a busy holder.
	busyWait = 2 * time.Second
)

// A race gets one piece from whichever holder gives it first. It asks one, and
// another when those asked have failed or are late.
type race struct {
	*Fetcher
	piece *piece
	mood  mood
	size  int                       // the bytes to ask for; 0 for the lot's hashes alone
	pad   func(sealed []byte) error // completes a piece longer than size

	running []*attempt
	asked   []*relay
	ended   chan *attempt
}

func (f *Fetcher) newRace(p *piece, m mood, size int) *race {
	return &race{Fetcher: f, piece: p, mood: m, size: size, ended: make(chan *attempt, maxRivals)}
}

// run returns the attempt that won, whose buffer the caller puts back, or nil if
// no holder gives the piece now. An error ends the whole fetch.
func (r *race) run(ctx context.Context) (*attempt, error) {
	defer r.callOff()
	began := time.Now()
	tick := time.NewTicker(r.window.tick())
	defer tick.Stop()
	for {
		if hope, err := r.steer(ctx, began); err != nil || !hope {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-tick.C:
		case a := <-r.ended:
			if err := r.finish(a); a.err == nil {
				return a, nil
			} else if err != nil {
				return nil, err
			}
		}
	}
}

// steer asks another holder if one is needed, and reports whether to go on.
func (r *race) steer(ctx context.Context, began time.Time) (hope bool, err error) {
	now := time.Now()
	normal, onTime := r.window.norms(now), false
	for _, a := range r.running {
		r.watch(a, now, normal.roundTrip)
		onTime = onTime || !a.sample(now).late(normal)
	}
	// All holders are asked for a few bytes at once, and the nearest wins.
	eager := 0 < r.size && r.size <= tinyBytes && normal.roundTrip >= farLink && len(r.running) < maxRivals && r.holders.hasOther(r.piece, r.asked, now)
	if onTime && !eager || len(r.running) > 0 && !r.window.mayAskSecond(now) {
		return true, nil
	}
	if len(r.running) == maxRivals {
		// Only a fresh holder is worth an attempt's place: the late ones may be all there is.
		if r.holders.hasOther(r.piece, r.asked, now) {
			slices.MinFunc(r.running, func(a, b *attempt) int { return cmp.Compare(a.got.Load(), b.got.Load()) }).cancel(errStalled)
			return true, nil
		}
		return r.mood == patient, nil
	}
	lent, ok, err := r.takeBuffer(ctx)
	if !ok {
		return true, err
	}
	now = time.Now()
	c := r.holders.pick(r.piece, r.asked, normal, now)
	if c.relay == nil {
		r.pool.Put(lent)
		return c.busy && now.Sub(began) < busyWait || len(r.running) > 0 && r.mood == patient, nil
	}
	r.start(ctx, &attempt{relay: c.relay, peer: c.peer, lent: lent, began: now})
	if eager {
		return r.steer(ctx, began)
	}
	return true, nil
}

// takeBuffer waits only in a race that holds no buffer, so races can't deadlock.
func (r *race) takeBuffer(ctx context.Context) (lent []byte, ok bool, err error) {
	switch n := r.skipBytes() + r.cfg.Geometry.SealedBytes(); {
	case r.size == 0:
		return nil, true, nil
	case len(r.running) > 0:
		lent, ok = r.pool.TryGet(n)
		return lent, ok, nil
	default:
		if lent, err = r.pool.Get(ctx, n); err != nil {
			return nil, false, context.Cause(ctx)
		}
		return lent, true, nil
	}
}

func (r *race) skipBytes() int { return buffer.RoundUp(r.cfg.AlignedAt) - r.cfg.AlignedAt }

func (r *race) start(ctx context.Context, a *attempt) {
	ctx, a.cancel = context.WithCancelCause(ctx)
	a.stall.at, a.gauge.at = a.began, a.began
	a.sealed = a.lent[min(r.skipBytes(), len(a.lent)):]
	a.second, a.cold, a.todo = len(r.running) > 0, a.relay.idle.Load() == 0, []span{{0, r.size}}
	if a.second && !r.piece.mixed {
		r.inherit(a)
	}
	a.size = int64(total(a.todo))
	a.twice = a.size
	r.running, r.asked = append(r.running, a), append(r.asked, a.relay)
	wait := r.get(ctx, a)
	go func() {
		if a.err = wait(); a.err != nil && ctx.Err() != nil {
			a.err = context.Cause(ctx)
		}
		r.ended <- a
	}()
}

// inherit gives a the bytes of the running attempt that lacks least.
func (r *race) inherit(a *attempt) {
	donor := slices.MinFunc(r.running, func(a, b *attempt) int { return cmp.Compare(a.size-a.got.Load(), b.size-b.got.Load()) })
	missing := r.window.missing(donor)
	if total(missing) == 0 || total(missing) == r.size {
		return
	}
	from := 0
	for _, gap := range append(missing, span{r.size, r.size}) {
		copy(a.sealed[from:gap.from], donor.sealed[from:gap.from])
		from = gap.to
	}
	a.todo, a.heir, donor.twice = missing, true, int64(total(missing))
}

// watch ends an attempt that has stalled, and reports one that gets further than
// any before it as a sign of life.
func (r *race) watch(a *attempt, now time.Time, roundTrip time.Duration) {
	if a.observe(now, roundTrip) {
		a.cancel(errStalled)
	}
	s := a.sample(now)
	if s.got >= r.piece.most+stallBytes {
		r.piece.most = s.got
		r.cfg.Progress.Advance(0)
	}
}

// finish books an attempt that has ended. It keeps the buffer of one that succeeded.
func (r *race) finish(a *attempt) error {
	now := time.Now()
	a.cancel(nil)
	r.running = slices.DeleteFunc(r.running, func(other *attempt) bool { return other == a })
	s, whole := a.sample(now), int(a.size) == r.cfg.Geometry.SealedBytes()
	r.window.end(a, s, whole && a.err == nil)

	pace, failure := time.Duration(0), a.err
	switch {
	case a.err == nil:
		r.holders.answered(a.relay, a.size > 0)
		if whole {
			pace = s.elapsed
		}
	case errors.Is(a.err, errOvertaken):
		failure = nil
		if s.late(r.window.norms(now)) {
			pace = s.pace()
		}
	case errors.Is(a.err, errMixed):
		failure = nil
	case errors.Is(a.err, errStalled):
		pace = s.pace()
	}
	r.holders.finish(a.relay, r.piece.Lot, a.began, pace, failure, now)
	if a.err == nil {
		return nil
	}
	r.pool.Put(a.lent)
	return r.blame(a, now)
}

// blame draws the consequences of a failed attempt.
func (r *race) blame(a *attempt, now time.Time) error {
	if own, is := errors.AsType[ownError](a.err); is {
		return own.error
	}
	askAgain := func() { r.asked = slices.DeleteFunc(r.asked, func(asked *relay) bool { return asked == a.relay }) }
	if errors.Is(a.err, errMixed) {
		r.piece.mixed = true
		askAgain()
		return nil
	}
	if errors.Is(a.err, errOvertaken) {
		a.err = errStalled
	}
	r.piece.note(a.relay, a.peer, a.err, now)
	refusal, _ := errors.AsType[*wire.Refusal](a.err)
	switch {
	case wire.Released.Has(a.err) && refusal.Release.Check(r.cfg.Network, r.cfg.Delivery) == nil:
		return ErrReleased
	case wire.Busy.Has(a.err):
		askAgain()
	case errors.Is(a.err, errWrongBytes):
		due, first := r.holders.mayAudit(a.relay, now)
		if first {
			r.cfg.Progress.Warn(fmt.Sprintf("relay %s sent wrong bytes; other holders are asked first from now on", a.peer.ID.Short()))
		}
		if at := r.piece.Piece; due {
			r.background(func(ctx context.Context) { r.cfg.Relays.Audit(ctx, a.peer, at) })
		}
	}
	return nil
}

// callOff ends the attempts that are still running.
func (r *race) callOff() {
	for _, a := range r.running {
		a.cancel(errOvertaken)
	}
	for len(r.running) > 0 {
		a := <-r.ended
		if _ = r.finish(a); a.err == nil { // the next piece meets a release again
			r.pool.Put(a.lent)
		}
	}
}
