package swarm

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
	"baton/internal/mech/lotstore"
)

const (
	// PushBytes is the most that pieces on their way to peers take of memory.
	PushBytes = 32 << 20
	// Each push also holds the transport's buffers.
	maxPushes = 64
	// No peer pins more than this of PushBytes.
	largestPushWindow = 12 << 20
	// pushWait is how long a piece waits while none of its peers has room. One
	// slow peer among others holds up nothing: it is skipped, and pulls later.
	pushWait = 100 * time.Millisecond
)

// An outflow is the pushes to one peer.
type outflow struct {
	window
	stuck  bool // a piece waited for it in vain, and no push has ended since
	warmed bool
}

// A parcel is a piece that is being pushed to some of its lot's peers.
type parcel struct {
	job   *job
	piece *lotstore.Piece
	left  int // pushes that have not ended
	done  func()
}

// Push sends a checked piece from the sender on to its lot's peers, straight from
// its buffer. It returns once those pushes have started for which there is room,
// and calls done when the buffer is no longer read. If a peer did not get the
// piece, it is told at once to pull it.
func (s *Swarm) Push(ctx context.Context, lot *lotstore.Lot, piece *lotstore.Piece, done func()) {
	s.mu.Lock()
	j := s.byLot[lot]
	if j == nil {
		s.mu.Unlock()
		done()
		return
	}
	s.awaitRoom(ctx, j, piece.Row)
	p, missed, now := &parcel{job: j, piece: piece, done: done}, false, time.Now()
	for _, src := range j.sources {
		switch {
		case !src.offers[j].wants(piece.Row):
			missed = missed || !src.offers[j].rows.Has(piece.Row)
		case !s.canPush(j, src, now):
			missed = true
		default:
			p.left++
			s.pushes++
			src.link.out.book(j.pieceBytes, 1)
			peer := src.peer
			s.start(func(ctx context.Context) { s.push(ctx, p, src, peer) })
		}
	}
	idle := p.left == 0
	if !idle {
		s.pushing += j.pieceBytes
	}
	s.mu.Unlock()
	if missed {
		lot.Press(piece.Row)
	}
	if idle {
		done()
	}
}

func (s *Swarm) canPush(j *job, src *source, now time.Time) bool {
	return !s.stopped && s.pushes < maxPushes && s.pushing+j.pieceBytes <= PushBytes && src.link.out.open(j.pieceBytes, now)
}

// awaitRoom slows the sender while every peer that wants a row is behind with
// pushes that are moving. It lets go of the lock meanwhile.
func (s *Swarm) awaitRoom(ctx context.Context, j *job, row int) {
	var timeout <-chan time.Time
	for {
		now := time.Now()
		wanting := slices.DeleteFunc(slices.Clone(j.sources), func(src *source) bool {
			out := &src.link.out
			return !src.offers[j].wants(row) || out.stuck || now.Before(out.pausedUntil)
		})
		if len(wanting) == 0 || slices.ContainsFunc(wanting, func(src *source) bool { return s.canPush(j, src, now) }) {
			return
		}
		if timeout == nil {
			timeout = time.After(pushWait)
		}
		if s.pushed == nil {
			s.pushed = make(chan struct{})
		}
		pushed := s.pushed
		s.mu.Unlock()
		select {
		case <-pushed:
			s.mu.Lock()
			continue
		case <-timeout:
		case <-ctx.Done():
		}
		s.mu.Lock()
		for _, src := range wanting {
			src.link.out.stuck = src.link.out.pieces > 0
		}
		return
	}
}

func (s *Swarm) push(ctx context.Context, p *parcel, src *source, peer network.Peer) {
	started := time.Now()
	err := s.put(ctx, p, peer)
	if err != nil && !wire.Conflict.Has(err) { // a peer that has it refuses so
		s.Log.Debug("push failed", "delivery", p.job.id.Short(), "lot", p.job.lot.Index(), "relay", peer.ID.Short(), "err", err)
		p.job.lot.Press(p.piece.Row)
	}
	s.mu.Lock()
	out, size := &src.link.out, p.job.pieceBytes
	out.book(size, -1)
	out.stuck = false
	_, refused := errors.AsType[*wire.Refusal](err)
	switch {
	case err == nil:
		out.adjust(size, time.Since(started), largestPushWindow)
	case wire.Busy.Has(err):
		out.size, out.pausedUntil = out.size/2, time.Now().Add(busyPause)
	case !refused:
		out.size, out.pausedUntil = 0, time.Now().Add(max(failedPause, time.Since(started)))
	case !wire.Conflict.Has(err) && src.offers[p.job] != nil:
		src.offers[p.job].closed = true
	}
	p.left--
	s.pushes--
	last := p.left == 0
	if last {
		s.pushing -= size
	}
	if s.pushed != nil {
		close(s.pushed)
		s.pushed = nil
	}
	s.mu.Unlock()
	if last {
		p.done()
	}
}

func (s *Swarm) put(ctx context.Context, p *parcel, peer network.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, longestPull)
	defer cancel()
	silence := time.AfterFunc(leastSilence, cancel)
	defer silence.Stop()
	peer, ok := s.Locate(ctx, peer)
	if !ok {
		return errStranger
	}
	at := holder.Piece{Delivery: p.job.id, Lot: p.job.lot.Index(), Row: p.piece.Row}
	put := wire.PutPiece{Signature: *p.piece.Signature}
	return holder.Put(ctx, s.Client, peer, at, put, p.piece.Sealed, func(int) { silence.Reset(leastSilence) })
}

// warm opens a connection to a new peer, so that the first push to it
// needs no handshake. The lock is held.
func (s *Swarm) warm(src *source) {
	if src.link.out.warmed {
		return
	}
	src.link.out.warmed = true
	peer := src.peer
	s.start(func(ctx context.Context) { _, _ = s.ask(ctx, peer, wire.HavesRequest{Delivery: src.key.delivery}) })
}

// An Arrival is a piece that a peer is pushing to this relay. Meanwhile nobody
// else is asked for it.
type Arrival struct {
	swarm *Swarm
	pull  *pull
}

// Expect admits a push from one of a lot's peers, or refuses it. The swarm calls
// abort if the push is late. The caller must call [Arrival.End].
func (s *Swarm) Expect(lot *lotstore.Lot, row int, from identity.ID, abort func()) (Arrival, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	j, now := s.byLot[lot], time.Now()
	if j == nil {
		return Arrival{}, wire.Forbidden.Refuse("the relay takes no pieces of this lot from peers")
	}
	src := s.sources[sourceKey{j.id, from}]
	if src == nil || src.offers[j] == nil || !src.link.trusted(now) {
		return Arrival{}, wire.Forbidden.Refuse("only a delivery's sender and a lot's holders put its pieces")
	}
	if progress := lot.Progress(); !progress.Filling || progress.Rows.Union(j.pulling).Has(row) {
		return Arrival{}, wire.Conflict.Refuse("the relay has the piece, or is getting it")
	}
	p := &pull{job: j, from: src, row: row, cancel: abort, started: now, movedAt: now}
	s.pulls[p] = struct{}{}
	j.pulling.Add(row)
	return Arrival{s, p}, nil
}

// Moved notes that n more bytes have come.
func (a Arrival) Moved(n int) { a.pull.got.Add(int64(n)) }

// End says that the piece is stored, or why not. abort is not called after it.
func (a Arrival) End(err error) {
	s, p := a.swarm, a.pull
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.pulls, p)
	p.job.pulling.Remove(p.row)
	if err == nil {
		p.from.link.timed(time.Since(p.started))
		return
	}
	if fault.Integrity.Has(err) {
		p.from.link.liedAt = time.Now()
	}
	s.wake()
}
