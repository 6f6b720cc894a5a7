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

// An attempt gets one piece from one holder, so wrong bytes have one author. An
// heir is the exception: it begins with the bytes that a late attempt has.
type attempt struct {
	lanes

	relay  *relay
	peer   network.Peer
	lent   []byte // from the pool; nil for a probe
	sealed []byte // the part of it that takes the piece
	size   int64  // the bytes asked for
	began  time.Time
	cancel context.CancelCauseFunc
	cold   bool // no connection to the holder was idle
	second bool // it was started beside a late one
	heir   bool
	twice  int64 // the most bytes that it wastes if it is overtaken

	got      atomic.Int64
	firstAt  atomic.Int64 // nanoseconds from began to the first bytes
	latestAt atomic.Int64 // and to the latest
	rate     atomic.Int64 // bytes a second, lately

	// The race's own.
	stall, gauge mark
	err          error
}

// An ownError is no fault of the holder, and ends the fetch.
type ownError struct{ error }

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

// get starts fetching the piece, and returns a function that waits for it and checks it.
func (r *race) get(ctx context.Context, a *attempt) (wait func() error) {
	hashes := r.knownHashes(r.piece.Lot)
	voucherWanted := hashes == nil || a.size == 0
	running, ctx := errgroup.WithContext(ctx)
	r.window.begin(a, func(p *part) {
		request := wire.GetPiece{Voucher: voucherWanted}
		voucherWanted = false
		running.Go(func() (err error) {
			for ; p != nil; p = r.window.next(a, err != nil) {
				var voucher wire.PieceVoucher
				request.Offset = p.from
				voucher, err = r.cfg.Relays.Get(ctx, a.peer, r.piece.Piece, request, a.sealed[p.from:p.to], func(n int) { r.moved(a, p, n) })
				if err == nil && request.Voucher {
					hashes, err = r.learn(r.piece.Lot, voucher)
				}
				request.Voucher = false
			}
			return err
		})
	})
	return func() error {
		if err := running.Wait(); err != nil || a.size == 0 {
			return err
		}
		return r.check(a, hashes[r.piece.Row])
	}
}

func (r *race) check(a *attempt, want digest.Hash) error {
	if r.size < len(a.sealed) {
		if err := r.pad(a.sealed); err != nil {
			return ownError{err}
		}
	}
	switch {
	case merkle.Piece(a.sealed) == want:
		return nil
	case a.heir:
		return errMixed
	default:
		return errWrongBytes
	}
}

func (r *race) moved(a *attempt, p *part, n int) {
	if n == 0 {
		return
	}
	elapsed := max(1, int64(time.Since(a.began)))
	a.firstAt.CompareAndSwap(0, elapsed)
	a.latestAt.Store(elapsed)
	a.got.Add(int64(n))
	p.got.Add(int64(n))
	r.window.received.Add(int64(n))
}

// sample returns a's state as the rules for late pieces need it.
func (a *attempt) sample(now time.Time) sample {
	return sample{
		size: a.size, got: a.got.Load(), rate: float64(a.rate.Load()), elapsed: now.Sub(a.began),
		first: time.Duration(a.firstAt.Load()), latest: time.Duration(a.latestAt.Load()),
	}
}
