package fetch

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/digest"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// An attempt gets one piece from one holder, on one flow or in ranges on several.
// So wrong bytes always have one author.
type attempt struct {
	relay  *relay
	peer   network.Peer
	lent   []byte // from the pool; nil for a probe
	sealed []byte // the part of it that takes the piece
	size   int64  // the bytes asked for
	flows  int
	began  time.Time
	cancel context.CancelCauseFunc
	second bool // it was started beside a late one

	got      atomic.Int64
	firstAt  atomic.Int64 // nanoseconds from began to the first bytes
	latestAt atomic.Int64 // and to the latest
	rate     atomic.Int64 // bytes a second, lately

	// The race's own.
	stall, gauge mark
	err          error
}

// A mark is how far an attempt was at some time.
type mark struct {
	got int64
	at  time.Time
}

// observe updates a's rate, and reports whether a has stalled.
func (a *attempt) observe(now time.Time, roundTrip time.Duration) (stalled bool) {
	here := mark{a.got.Load(), now}
	if span := now.Sub(a.gauge.at); span >= max(leastPatience, roundTrip) {
		a.rate.Store(int64(float64(here.got-a.gauge.got) / span.Seconds()))
		a.gauge = here
	}
	if here.got >= a.stall.got+stallBytes {
		a.stall = here
	}
	return now.Sub(a.stall.at) > stallTime
}

// get fetches and checks the piece.
func (r *race) get(ctx context.Context, a *attempt) error {
	hashes := r.knownHashes(r.piece.Lot)
	ranges, ctx := errgroup.WithContext(ctx)
	for i := range r.flows {
		from, to := int(a.size)*i/r.flows, int(a.size)*(i+1)/r.flows
		request := wire.GetPiece{Offset: from, Voucher: i == 0 && (hashes == nil || a.size == 0)}
		ranges.Go(func() error {
			voucher, err := r.cfg.Relays.Get(ctx, a.peer, r.piece.Piece, request, a.sealed[from:to], func(n int) { r.moved(a, n) })
			if err == nil && request.Voucher {
				hashes, err = r.learn(r.piece.Lot, voucher)
			}
			return err
		})
	}
	if err := ranges.Wait(); err != nil || a.size == 0 {
		return err
	}
	return r.check(a, hashes[r.piece.Row])
}

func (r *race) check(a *attempt, want digest.Hash) error {
	if int(a.size) < len(a.sealed) {
		r.pad(a.sealed)
	}
	if merkle.Piece(a.sealed) != want {
		return errWrongBytes
	}
	return nil
}

func (r *race) moved(a *attempt, n int) {
	if n == 0 {
		return
	}
	elapsed := max(1, int64(time.Since(a.began)))
	a.firstAt.CompareAndSwap(0, elapsed)
	a.latestAt.Store(elapsed)
	a.got.Add(int64(n))
	r.window.received.Add(int64(n))
}

// sample returns a's state as the rules for late pieces need it.
func (a *attempt) sample(now time.Time) sample {
	return sample{
		size: a.size, got: a.got.Load(), rate: float64(a.rate.Load()), elapsed: now.Sub(a.began),
		first: time.Duration(a.firstAt.Load()), latest: time.Duration(a.latestAt.Load()),
	}
}
