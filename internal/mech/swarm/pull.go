package swarm

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
	"baton/internal/mech/lotstore"
)

const (
	// One peer never gets the whole of PullBytes.
	largestWindow = 24 << 20

	// A pull is given up once it is this many times slower than pulls have been,
	// but never before these times.
	lateFactor    = 3
	leastPatience = 600 * time.Millisecond // when another peer has the piece
	leastSilence  = 5 * time.Second        // when none has
	slowestPace   = time.Minute
	longestPull   = 4 * time.Minute // however it trickles

	busyPause   = 100 * time.Millisecond
	failedPause = 250 * time.Millisecond

	// A peer that lists pieces and gives none for this long supplies nothing.
	failingTime, busyTime = 2 * time.Second, 30 * time.Second
)

// A pull is one piece on its way from one peer, asked for or pushed.
type pull struct {
	job  *job
	from *source
	peer network.Peer
	row  int
	charge
	voucher bool
	cancel  context.CancelFunc
	started time.Time
	got     atomic.Int64

	seen    int64 // got, at the last look
	movedAt time.Time
	late    bool
	peeked  bool // the other peers were asked whether they have the piece
}

// next books a pull of the rarest row that some peer has room for, or returns nil.
func (s *Swarm) next(j *job, progress lotstore.Progress, now time.Time) *pull {
	var offered, available delivery.RowSet
	for _, src := range j.sources {
		if src.link.trusted(now) && src.link.gives(now) {
			offered = offered.Union(src.offers[j].rows)
		}
		if src.link.open(j.pieceBytes, now) {
			available = available.Union(src.offers[j].rows)
		}
	}
	if offered.Union(progress.Rows) != progress.Rows || progress.Rows.Len() == j.rows {
		j.supplied = now
	}
	claimed := progress.Rows.Union(j.pulling)
	if available.Union(claimed) == claimed || !s.hasRoom(j) {
		return nil
	}
	row := j.rarest(available, claimed)
	if row < 0 {
		return nil
	}
	src := j.quickest(row, func(src *source) bool { return src.link.open(j.pieceBytes, now) })
	p := &pull{job: j, from: src, peer: src.peer, row: row, charge: j.charge, voucher: !progress.HasHead, started: now, movedAt: now}
	s.book(p, 1)
	s.pulls[p] = struct{}{}
	j.pulling.Add(row)
	return p
}

func (s *Swarm) hasRoom(j *job) bool {
	return j.fits(s.pullBytes, j.pieceBytes) && j.fits(s.pullSlots, 1) && (j.priority != wire.Repair || s.routine+j.pieceBytes <= PullBytes/2)
}

func (s *Swarm) book(p *pull, n int) {
	p.from.link.in.book(p.job.pieceBytes, n)
	p.add(s.pullSlots, n)
	p.add(s.pullBytes, n*p.job.pieceBytes)
	if p.priority == wire.Repair {
		s.routine += n * p.job.pieceBytes
	}
}

func (j *job) rarest(available, claimed delivery.RowSet) int {
	best, fewest := -1, len(j.sources)+1
	for row := 0; row < j.rows && fewest > 1; row++ {
		if !available.Has(row) || claimed.Has(row) {
			continue
		}
		holders := 0
		for _, src := range j.sources {
			if src.offers[j].rows.Has(row) {
				holders++
			}
		}
		if holders < fewest {
			best, fewest = row, holders
		}
	}
	return best
}

// quickest returns the usable source of row with the shortest wait, or nil.
func (j *job) quickest(row int, usable func(*source) bool) (best *source) {
	for _, src := range j.sources {
		if src.offers[j].rows.Has(row) && usable(src) && (best == nil || src.link.wait() < best.link.wait()) {
			best = src
		}
	}
	return best
}

// cancelLate gives up pulls that are silent, or that another peer would finish
// sooner. Each raises its peer's pace, so where all are slow the patience grows.
func (s *Swarm) cancelLate(now time.Time) {
	for p := range s.pulls {
		size, got, age := int64(p.job.pieceBytes), p.got.Load(), now.Sub(p.started)
		if got != p.seen {
			p.seen, p.movedAt = got, now
		}
		if p.late || got == size || age < leastPatience {
			continue
		}
		p.late = age > longestPull || now.Sub(p.movedAt) > max(leastSilence, lateFactor*p.from.link.pace)
		if other := p.job.quickest(p.row, func(src *source) bool { return src != p.from && src.link.trusted(now) }); other != nil {
			patience := max(leastPatience, lateFactor*other.link.pace)
			left := age.Seconds() * float64(size-got) / float64(got+1)
			p.late = p.late || age > patience && max(left, now.Sub(p.movedAt).Seconds()) > patience.Seconds()
		} else if !p.peeked && age > 2*p.from.link.pace {
			p.peeked = true
			s.peek(p.job, p.from)
		}
		if p.late {
			p.cancel()
		}
	}
}

func (s *Swarm) run(ctx context.Context, p *pull) {
	defer p.cancel()
	took, err := s.fetch(ctx, p)
	if err != nil {
		s.Log.Debug("pull failed", "delivery", p.job.id.Short(), "lot", p.job.lot.Index(), "relay", p.peer.ID.Short(), "err", err)
	}
	if wire.Released.Has(err) {
		s.Refused(p.job.id, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.pulls, p)
	s.book(p, -1)
	p.job.pulling.Remove(p.row)
	p.judge(took, err)
	s.wake()
}

// fetch gets a piece and stores it. Its errors are the peer's fault.
func (s *Swarm) fetch(ctx context.Context, p *pull) (took time.Duration, err error) {
	lot := p.job.lot
	piece, err := lot.NewPiece(ctx, p.row)
	if err != nil {
		return time.Since(p.started), err
	}
	defer piece.Release()
	at := holder.Piece{Delivery: p.job.id, Lot: lot.Index(), Row: p.row}
	get := wire.GetPiece{Voucher: p.voucher, Priority: p.priority}
	voucher, err := holder.Get(ctx, s.Client, p.peer, at, get, piece.Sealed, func(n int) {
		p.got.Add(int64(n))
		piece.Arrived(n)
	})
	took = time.Since(p.started)
	if err == nil && voucher.Head != nil {
		err = lot.SetHead(*voucher.Head)
	}
	if err != nil {
		return took, err
	}
	piece.Signature = voucher.Signature
	if err := lot.Put(piece); fault.Integrity.Has(err) {
		return took, err
	}
	return took, nil
}

// judge adjusts the peer's standing to the outcome of a pull.
func (p *pull) judge(took time.Duration, err error) {
	l, size, now := p.from.link, p.job.pieceBytes, time.Now()
	_, refused := errors.AsType[*wire.Refusal](err)
	switch {
	case err == nil:
		l.timed(took)
		l.in.adjust(size, took, largestWindow)
	case fault.Integrity.Has(err):
		l.liedAt = now
	case wire.Busy.Has(err):
		l.failed(now.Add(busyTime))
		l.in.size, l.in.pausedUntil = l.in.size/2, now.Add(busyPause)
	default:
		l.failed(now.Add(failingTime))
		if !refused {
			l.in.size, l.pace = 0, min(max(l.pace, 2*took, failedPause), slowestPace)
		}
		l.in.pausedUntil = now.Add(failedPause)
		p.from.doubt()
	}
}
