package sender

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
)

// A pusher holds the pieces on their way from the encoder to a holder.
type pusher struct {
	queue    []*parcel
	inFlight map[*parcel]struct{}
	pace     pace
	pieces   int64 // that reached a holder, each counted once
}

// A parcel is a piece and the state of its trip.
type parcel struct {
	piece
	tries   int
	avoid   *relay // where the last try failed
	started time.Time
	refused time.Time // when a holder first refused it
	cancel  context.CancelFunc
}

func newPusher(g geometry.Geometry) pusher {
	return pusher{inFlight: map[*parcel]struct{}{}, pace: newPace(g.SealedBytes())}
}

func (u *upload) enqueue(pieces []piece) {
	for _, p := range pieces {
		u.queue = append(u.queue, &parcel{piece: p})
	}
}

func (u *upload) retire(p *parcel) {
	u.lot(p.lot).busy.Remove(p.row)
	u.encoder.release(p.piece)
}

func (u *upload) dropQueue() {
	for _, p := range u.queue {
		u.retire(p)
	}
	u.queue = nil
}

// push starts as many of the queued pieces as the link has room for. A piece
// whose lot has no holder yet stays behind and holds up no other.
func (u *upload) push(now time.Time) {
	u.queue = slices.DeleteFunc(u.queue, func(p *parcel) bool {
		if len(u.inFlight) >= u.pace.flows {
			return false
		}
		l := u.lot(p.lot)
		if l.direct == nil && l.anywhere().Has(p.row) {
			u.retire(p) // a try that seemed to fail has arrived
			return true
		}
		entry := l.entry(p, now)
		if entry != nil {
			u.put(p, entry, now)
		}
		return entry != nil
	})
}

// entry returns the holder through which p should enter its lot's swarm: the one
// that has least to pass on for its uplink. It returns nil if none can take it now.
func (l *lot) entry(p *parcel, now time.Time) (best *holding) {
	var least float64
	for i := range l.holdings {
		h := l.holdings[(i+p.row)%len(l.holdings)]
		r := h.relay
		if !h.reserved || h.signed || now.Before(r.nextPut) || l.direct != nil && h != l.direct {
			continue
		}
		load := float64(1+r.puts+r.unspread) / float64(max(r.Uplink, 1))
		if r == p.avoid || r.behind || r.failures > 0 {
			load += 1e6 // only as the last resort
		}
		if best == nil || load < least {
			best, least = h, load
		}
	}
	return best
}

func (u *upload) put(p *parcel, h *holding, now time.Time) {
	r := h.relay
	ctx, cancel := context.WithCancel(r.calls)
	var moved func(int)
	if p.tries == 0 { // bytes that are refused over and over are no progress
		moved = func(int) { u.Progress.Advance(0) }
	}
	p.tries, p.started, p.cancel = p.tries+1, now, cancel
	u.inFlight[p] = struct{}{}
	r.puts++
	peer, at := r.Peer(), holder.Piece{Delivery: u.admitted.ID, Lot: p.lot, Row: p.row}
	u.spawn(func() func() error {
		defer cancel()
		err := holder.Put(ctx, u.Client, peer, at, wire.PutPiece{Signature: p.signature}, p.sealed, moved)
		ended := time.Now()
		return func() error {
			delete(u.inFlight, p)
			r.puts--
			if err != nil {
				return u.putFailed(p, h, err, ended)
			}
			u.pace.observe(ended.Sub(now))
			u.arrived(p, h, ended)
			return nil
		}
	})
}

func (u *upload) arrived(p *parcel, h *holding, now time.Time) {
	if h.linked() && !h.signed {
		h.acked.Add(p.row)
		h.have(h.rows.Union(h.acked), now)
		h.relay.unspread++
	}
	u.retire(p)
	u.count(h.lot)
}

// count shows the progress of l as a share of the package's own bytes.
func (u *upload) count(l *lot) {
	share := func() int64 {
		return int64(float64(u.pieces) / float64(u.g.Rows()*u.g.Width()) * float64(u.g.ContentBytes))
	}
	before, counted := share(), l.counted.Union(l.anywhere())
	u.pieces += int64(counted.Len() - l.counted.Len())
	l.counted = counted
	u.Progress.Advance(share() - before)
}

func (u *upload) putFailed(p *parcel, h *holding, err error, now time.Time) error {
	p.avoid = h.relay
	u.queue = slices.Insert(u.queue, 0, p)
	if errors.Is(err, context.Canceled) {
		return nil
	}
	h.relay.nextPut = now.Add(tick)
	if p.refused.IsZero() {
		p.refused = now
	} else if now.Sub(p.refused) > stallTime && h.linked() && !h.signed && h.relay.failures == 0 {
		p.refused = now // every holder has refused it for long, so try a new one
		u.dismiss(h)
		u.rest(h.relay, err)
	}
	if wire.Unknown.Has(err) && !h.signed {
		h.reserved, h.outdated, u.ledgerChanged = false, true, true
	}
	if wire.Busy.Has(err) {
		u.Progress.Wait("the relays are busy")
	}
	return u.checkReleased(err)
}

// recallLate ends the puts that take far longer than their like, so that each
// goes to another holder.
func (u *upload) recallLate(now time.Time) {
	for p := range u.inFlight {
		if now.Sub(p.started) > u.pace.patience()<<min(p.tries-1, 4) {
			p.cancel()
		}
	}
}
