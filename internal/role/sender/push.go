package sender

import (
	"cmp"
	"context"
	"net"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
)

// A pusher holds the pieces on their way from the encoder to a holder.
type pusher struct {
	raced    int64 // second tries at the end
	queue    []*parcel
	inFlight map[*try]struct{}
	dormant  int // of those in flight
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
	avoid   *relay // where the last try failed or is late
	failed  moment // when a try first failed
}

func newPusher(g geometry.Geometry) pusher {
	return pusher{inFlight: map[*try]struct{}{}, pace: newPace(g.Rows()*g.Width(), g.SealedBytes()), left: new(atomic.Int64)}
}

// slowestFirst orders the last row, so that the pieces for which the handoff waits
// have a fast relay to pass them on.
func (u *upload) slowestFirst(pieces []piece) {
	fastest := func(p piece) (uplink int64) {
		for _, h := range u.lot(p.lot).holdings {
			uplink = max(uplink, placement.Uplink(&h.relay.Relay))
		}
		return uplink
	}
	slices.SortStableFunc(pieces, func(a, b piece) int { return cmp.Compare(fastest(a), fastest(b)) })
}

// enqueue puts pieces that are sent again first, since holders wait for them.
func (u *upload) enqueue(pieces []piece) {
	for _, p := range pieces {
		at := len(u.queue)
		if u.lot(p.lot).counted.Has(p.row) {
			at = 0
		}
		u.queue = slices.Insert(u.queue, at, &parcel{piece: p})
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

// hasRoom reports whether another put may start. While slow relays leave the link
// idle, there may be as many as would fill it.
func (u *upload) hasRoom() bool {
	limit := u.pace.Limit
	if u.pace.slack() {
		limit = min(max(limit+u.dormant, int(u.pace.peak*min(u.pace.typical, jamTime).Seconds())), 5*limit/2)
	}
	return len(u.inFlight) < min(limit, u.pace.Most)
}

// push starts as many of the queued pieces as the link has room for. A piece
// whose lot has no holder yet stays behind and holds up no other.
func (u *upload) push(now time.Time) {
	u.queue = slices.DeleteFunc(u.queue, func(p *parcel) bool {
		if !u.hasRoom() {
			u.pace.Full = true
			return false
		}
		if u.lot(p.lot).supplied().Has(p.row) {
			u.retire(p) // a try that seemed to fail has arrived
			return true
		}
		entry := u.entry(p, now)
		if entry != nil {
			u.put(p, entry, now)
		}
		return entry != nil
	})
}

// entry returns the holder through which p should enter its lot's swarm: the one
// that takes pieces soonest and has least to pass on for its uplink. It returns
// nil if none can take it now.
func (u *upload) entry(p *parcel, now time.Time) (best *holding) {
	const (
		roundTripsPerPut = 3
		uplinkSharers    = 4 // other deliveries use a relay's uplink too
		mostDormant      = 2
		lastResort       = 1e6
	)
	l := u.lot(p.lot)
	var least float64
	for i := range l.holdings {
		h := l.holdings[(i+p.row)%len(l.holdings)]
		r := h.relay
		if !h.reserved || h.rows.Has(p.row) || now.Before(r.nextPut) || r.dormant >= mostDormant || l.fed != nil && h != l.fed {
			continue
		}
		passing := (1 + r.puts + r.unspread) * len(p.sealed) * (l.wanted - 1) * uplinkSharers
		seconds := (roundTripsPerPut*r.roundTrip + r.slowness).Seconds() + float64(passing)/float64(placement.Uplink(&r.Relay))
		for _, against := range []bool{r == p.avoid, u.behind(r), r.dormant > 0, h.ever.Has(p.row)} {
			if against {
				seconds += lastResort
			}
		}
		if best == nil || seconds < least {
			best, least = h, seconds
		}
	}
	return best
}

func (u *upload) put(p *parcel, h *holding, now time.Time) {
	r := h.relay
	ctx, cancel := context.WithCancel(r.calls)
	t, first := &try{parcel: p, to: h, started: now, before: u.pace.arrived, cancel: cancel, buffered: socketBytes}, p.tries == 0
	moved := func(n int) {
		u.left.Add(t.wrote(n))
		if first { // bytes that are refused over and over are no progress
			u.Progress.Advance(0)
		}
	}
	p.tries, p.running = p.tries+1, append(p.running, t)
	u.inFlight[t] = struct{}{}
	r.puts++
	u.pace.start(r.roundTrip, u.Client)
	peer, at, put := r.Peer(), holder.Piece{Delivery: u.admitted.ID, Lot: p.lot, Row: p.row}, wire.PutPiece{Signature: p.signature}
	crawl, parts := u.pace.crawlTime(), 1
	if r.takesParts {
		parts = u.pace.parts(r.roundTrip)
	}
	if parts > 1 {
		t.buffered = 0
	}
	u.spawn(func() func() error {
		defer cancel()
		var err error
		if parts > 1 {
			err = holder.PutParts(ctx, u.Client, peer, at, put, p.sealed, parts, moved)
		} else {
			err = dropIfSlow(ctx, crawl, func(ctx context.Context) error { return holder.Put(ctx, u.Client, peer, at, put, p.sealed, moved) })
		}
		ended := time.Now()
		return func() error { return u.tried(t, err, ended) }
	})
}

// dropIfSlow closes the connection of a call that takes longer than limit.
func dropIfSlow(ctx context.Context, limit time.Duration, call func(context.Context) error) error {
	var conn net.Conn
	began := time.Now()
	err := call(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }}))
	if err == nil && time.Since(began) > limit {
		_ = conn.Close()
	}
	return err
}

func (u *upload) tried(t *try, err error, now time.Time) error {
	p, h := t.parcel, t.to
	delete(u.inFlight, t)
	if h.relay.puts--; t.dormant {
		u.dormant--
		h.relay.dormant--
	}
	p.running = slices.DeleteFunc(p.running, func(other *try) bool { return other == t })
	if err == nil {
		u.left.Add(min(t.written.Load(), t.buffered))
		p.arrived, h.relay.silentFrom, h.relay.took, u.answered = true, now, now, now
		u.pace.observe(now.Sub(t.started), t.before)
		h.relay.slowness = max(now.Sub(t.started)-2*u.pace.usual(), 0)
		u.received(h, p.row)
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

func (u *upload) received(h *holding, row int) {
	if h.stands() && !h.signed {
		h.acked.Add(row)
		h.have(h.rows.Union(h.acked))
		h.lot.entries()[row] = u.clock
		h.relay.unspread++
	}
	u.count(h.lot)
}

// count shows the progress of l as a share of the package's own bytes.
func (u *upload) count(l *lot) {
	share := func() int64 {
		return int64(float64(u.pieces) / float64(u.g.Rows()*u.g.Width()) * float64(u.g.ContentBytes))
	}
	anywhere, _ := l.spread()
	for row := range anywhere.Without(l.counted).All() {
		l.entries()[row] = u.clock
	}
	before, counted := share(), l.counted.Union(anywhere)
	u.pieces += int64(counted.Len() - l.counted.Len())
	l.counted = counted
	u.Progress.Advance(share() - before)
}

func (u *upload) putFailed(p *parcel, h *holding, err error, now time.Time) error {
	if p.arrived || u.ctx.Err() != nil {
		return nil
	}
	h.relay.nextPut, h.relay.watched = now.Add(tick), now.Add(-idlePause)
	if p.failed == 0 {
		p.failed = u.clock
	} else if u.clock-p.failed > stallTime+u.pace.patience() && h.stands() && !h.signed && h.relay.failures == 0 {
		p.failed = u.clock // no holder has taken it for long, so try a new one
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
