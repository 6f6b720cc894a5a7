package sched

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// untold is a peer's credit until its first Credit frame arrives. It allows one piece.
const untold = -1

// A charge is a piece that was put and has not yet shown in a Have.
type charge struct {
	frame.Piece
	bytes int
}

func (p *peer) affords(bytes int) bool {
	if p.credit == untold {
		return len(p.charges) == 0
	}
	for _, c := range p.charges {
		bytes += c.bytes
	}
	return bytes <= p.credit
}

// gotCredit notes a jam once many peers take no more pieces, since they can't pass on those that they have.
func (s *Scheduler) gotCredit(p *peer, bytes int) {
	if p.credit, s.stale = max(bytes, 0), s.stale || p.short || p.credit == untold; p.credit > 0 {
		return
	}
	full := 0
	for _, other := range s.peerList {
		if other.credit == 0 {
			full++
		}
	}
	if full*tuning.JamPart >= len(s.peerList) {
		s.jammedAt = s.now
	}
}

// Putting returns the rows of a lot that have gone to a peer, at least in part, and still lack their
// Ack or their Have. The two may come on different connections, and so in either order.
func (s *Scheduler) Putting(name frame.Lot, id identity.ID) (rows delivery.RowSet) {
	p := s.peers[id]
	if p == nil {
		return rows
	}
	for _, c := range p.charges {
		if c.Lot == name {
			rows.Add(c.Row)
		}
	}
	if l := s.lots[name]; l != nil {
		for row, c := range l.pieces {
			if c.bound == p {
				rows.Add(row)
			}
		}
	}
	return rows
}

func (p *peer) isNear() bool { return p.roundTrip > 0 && near(p.roundTrip) }

// countNear notes whether c is being put to a near peer.
func (s *Scheduler) countNear(c *piece, nearby bool) {
	switch {
	case nearby && !c.nearby:
		s.nearBytes += c.bytes
	case c.nearby && !nearby:
		s.stale = s.stale || s.nearBytes >= tuning.NearBytes
		s.nearBytes -= c.bytes
	}
	c.nearby = nearby
}

func (s *Scheduler) gotHave(p *peer, have frame.Have) {
	if have.Refusal != nil {
		have.Rows = allRows
	}
	s.refund(p, have.Lot, have.Rows)
}

// refund ends the charges for rows of a lot, and reports whether there were any.
func (s *Scheduler) refund(p *peer, lot frame.Lot, rows delivery.RowSet) bool {
	before := len(p.charges)
	p.charges = slices.DeleteFunc(p.charges, func(c charge) bool { return c.Lot == lot && rows.Has(c.Row) })
	s.stale = s.stale || len(p.charges) < before && p.short
	return len(p.charges) < before
}
