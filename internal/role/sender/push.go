package sender

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
)

const (
	// maxRacers bounds the tries of one piece that run at once.
	maxRacers = 3
	// A socket takes this much at once, however full the link is. Counted as sent,
	// it would make every added flow look like a gain.
	socketBytes = 192 << 10
)

// Early races may add one byte in raceShare to the upload, or leastRaces pieces.
const raceShare, leastRaces = 150, 2

// A pusher holds the pieces on their way from the encoder to a holder.
type pusher struct {
	raced    int64 // second tries at the end
	queue    []*parcel
	inFlight map[*try]struct{}
	pace     pace
	pieces   int64         // that reached a holder, each counted once
	left     *atomic.Int64 // bytes of pieces that have left the machine
}

// A parcel is a piece and the state of its trip.
type parcel struct {
	piece
	tries   int
	running []*try
	arrived bool
	avoid   *relay    // where the last try failed or is late
	refused time.Time // when a holder first refused it
}

// A try is one put of a parcel.
type try struct {
	parcel  *parcel
	to      *holding
	started time.Time
	cancel  context.CancelFunc
	written atomic.Int64 // bytes that its socket has taken
	wroteAt atomic.Int64 // nanoseconds from started to the last of them
}

// wrote notes n more bytes, and returns how many more have surely left the machine.
func (t *try) wrote(n int) int64 {
	t.wroteAt.Store(int64(time.Since(t.started)))
	return min(max(t.written.Add(int64(n))-socketBytes, 0), int64(n))
}

// hopeless reports whether t has been silent for patience, or needs that long
// again. One that is merely slow costs nothing while others fill the link, and
// sending its bytes twice does.
func (t *try) hopeless(patience time.Duration, now time.Time) bool {
	age, written := now.Sub(t.started), float64(t.written.Load())
	left := age.Seconds() * (float64(len(t.parcel.sealed)) - written) / max(written, 1)
	return age > patience && (age-time.Duration(t.wroteAt.Load()) > patience || left > patience.Seconds())
}

func newPusher(g geometry.Geometry) pusher {
	return pusher{inFlight: map[*try]struct{}{}, pace: newPace(g.Pieces(), g.SealedBytes()), left: new(atomic.Int64)}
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
		if len(u.inFlight) >= u.pace.Limit {
			u.pace.Full = true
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
	t, first := &try{parcel: p, to: h, started: now, cancel: cancel}, p.tries == 0
	moved := func(n int) {
		u.left.Add(t.wrote(n))
		if first { // bytes that are refused over and over are no progress
			u.Progress.Advance(0)
		}
	}
	p.tries, p.running = p.tries+1, append(p.running, t)
	u.inFlight[t] = struct{}{}
	r.puts++
	peer, at := r.Peer(), holder.Piece{Delivery: u.admitted.ID, Lot: p.lot, Row: p.row}
	u.spawn(func() func() error {
		defer cancel()
		err := holder.Put(ctx, u.Client, peer, at, wire.PutPiece{Signature: p.signature}, p.sealed, moved)
		ended := time.Now()
		return func() error { return u.tried(t, err, ended) }
	})
}

func (u *upload) tried(t *try, err error, now time.Time) error {
	p, h := t.parcel, t.to
	delete(u.inFlight, t)
	h.relay.puts--
	p.running = slices.DeleteFunc(p.running, func(other *try) bool { return other == t })
	if err == nil {
		u.left.Add(min(t.written.Load(), socketBytes))
		p.arrived, h.relay.silentFrom = true, now
		u.pace.observe(now.Sub(t.started))
		u.received(h, p.row, now)
		for _, loser := range p.running {
			loser.cancel()
		}
	} else {
		u.Log.Debug("put failed", "relay", h.relay.ID.Short(), "after", now.Sub(t.started).Round(time.Millisecond), "written", t.written.Load(), "err", err)
		p.avoid = h.relay
		err = u.putFailed(p, h, err, now)
	}
	if len(p.running) == 0 && p.arrived {
		u.retire(p)
	} else if len(p.running) == 0 {
		u.queue = slices.Insert(u.queue, 0, p)
	}
	return err
}

func (u *upload) received(h *holding, row int, now time.Time) {
	if h.linked() && !h.signed {
		h.acked.Add(row)
		h.have(h.rows.Union(h.acked), now)
		h.relay.unspread++
	}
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

// hurryLate ends the puts that take far longer than their like, so that each
// goes to another holder. When the link has nothing else to carry, it races
// those that are only a little late.
func (u *upload) hurryLate(now time.Time) {
	idle := len(u.queue) == 0 && !u.encoding
	for t := range u.inFlight {
		p, age := t.parcel, now.Sub(t.started)
		if t.hopeless(u.pace.patience()<<min(p.tries-1, 4), now) {
			t.cancel()
		} else if idle && !p.arrived && len(u.inFlight) < u.pace.Limit/2 && len(p.running) < maxRacers &&
			t == p.running[len(p.running)-1] && u.mayRace(age) {
			p.avoid = t.to.relay
			if entry := u.lot(p.lot).entry(p, now); entry != nil {
				u.put(p, entry, now)
				u.raced++
			}
		}
	}
}

// mayRace reports whether a last piece of that age gets a second try. On a busy
// machine many look late, so only a few may race before they are late by far.
func (u *upload) mayRace(age time.Duration) bool {
	budget := max(leastRaces, u.g.UploadBytes()/raceShare/int64(u.g.SealedBytes()))
	return age > u.pace.patience() || u.raced < budget && age > u.pace.tailPatience()
}
