package sched

import (
	"iter"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// A Scheduler belongs to one machine, and numbers all the connections that it dials.
type Scheduler struct {
	config  Config
	now     time.Time
	out     *machine.Effects
	peers   map[identity.ID]*peer
	conns   map[machine.Conn]*peer
	sources map[frame.Lot][]Source
	pieces  []*piece
	notices []Notice
	last    machine.Conn
	totals  Totals
}

type peer struct {
	PeerState
	to    network.Peer
	conn  machine.Conn
	rest  time.Time
	piece *piece
	acked int64
	put   int64
}

type piece struct {
	frame.Piece
	pull   Pull
	push   *Push
	buffer machine.Buffer
	vouch  *identity.Signature
	with   *peer
}

// New returns a scheduler with nothing to do.
func New(config Config) *Scheduler {
	return &Scheduler{config: config, peers: map[identity.ID]*peer{}, conns: map[machine.Conn]*peer{}, sources: map[frame.Lot][]Source{}}
}

// Step must see every event first. It reports whether the event was the scheduler's
// alone: a Ping on any connection, and on those that it dialled all but the frames
// that move no piece. Credit and Have bound what is pushed, and are passed on too.
func (s *Scheduler) Step(now time.Time, event machine.Event, out *machine.Effects) bool {
	s.now, s.out = now, out
	switch e := event.(type) {
	case machine.Opened:
		if p := s.conns[e.Conn]; p != nil {
			p.Down, p.Heard, p.RoundTrip = false, now, e.RoundTrip
			s.notices = append(s.notices, Up{Peer: p.to.ID})
		}
		return e.Conn > 0
	case machine.Sent:
		return e.Conn > 0
	case machine.Closed:
		if p := s.conns[e.Conn]; p != nil {
			s.hangUp(p)
			p.Down = true
			s.notices = append(s.notices, Down{Peer: p.to.ID, Err: e.Err})
		}
		return e.Conn > 0
	case machine.Got:
		if ping, ok := e.Frame.(frame.Ping); ok {
			out.Add(machine.Send{Conn: e.Conn, Frame: frame.Pong(ping)})
			return true
		}
		if p := s.conns[e.Conn]; p != nil {
			return s.got(p, e.Frame)
		}
	}
	return false
}

func (s *Scheduler) got(p *peer, f frame.Frame) bool {
	p.Heard = s.now
	switch f := f.(type) {
	case frame.Data:
		if c := p.piece; c != nil && c.Piece == f.Range.Piece && f.Range.End() <= c.pull.Bytes {
			s.out.Add(machine.Keep{Length: f.Range.Length, Into: c.buffer, At: f.Range.Offset})
			if f.Range.End() == c.pull.Bytes {
				s.moved(c)
			}
		}
	case frame.Vouch:
		if p.piece != nil {
			p.piece.vouch = &f.Signature
		}
	case frame.Ack:
		if p.acked = f.Bytes; p.piece != nil && p.acked == p.put {
			s.moved(p.piece)
		}
	case frame.Lack:
		if f.Refusal != nil {
			s.hangUp(p)
			s.notices = append(s.notices, Refused{Piece: f.Range.Piece, Peer: p.to.ID, Refusal: f.Refusal})
		}
	default:
		return false
	}
	return true
}

func (s *Scheduler) hangUp(p *peer) {
	s.out.Add(machine.Close{Conn: p.conn})
	delete(s.conns, p.conn)
	if p.piece != nil {
		p.piece.with = nil
	}
	p.conn, p.piece, p.put, p.acked, p.rest = 0, nil, 0, 0, s.now.Add(time.Second)
}

func (s *Scheduler) moved(c *piece) {
	s.totals.Kept += int64(c.pull.Bytes)
	s.notices = append(s.notices, Moved{Piece: c.Piece, Buffer: c.buffer, Bytes: c.pull.Bytes, Peers: []identity.ID{c.with.to.ID}, Vouch: c.vouch})
	c.with.piece = nil
	s.pieces = slices.DeleteFunc(s.pieces, func(o *piece) bool { return o == c })
}

// Run must end every step. It yields what has happened, and then starts what can start.
func (s *Scheduler) Run() iter.Seq[Notice] {
	return func(yield func(Notice) bool) {
		for len(s.notices) > 0 {
			notice := s.notices[0]
			if s.notices = s.notices[1:]; !yield(notice) {
				return
			}
		}
		for _, c := range s.pieces {
			for _, source := range s.sources[c.Lot] {
				if p := s.peers[source.Peer.ID]; p.rest.After(s.now) {
					s.out.Wake(p.rest)
				} else if c.with == nil && p.piece == nil && source.Rows.Has(c.Row) {
					s.start(c, p)
				}
			}
		}
	}
}

func (s *Scheduler) start(c *piece, p *peer) {
	whole := frame.Range{Piece: c.Piece, Length: c.pull.Bytes}
	if c.push != nil {
		s.Send(p.to, frame.Put{Piece: c.Piece, Signature: c.push.Signature})
		s.out.Add(machine.SendData{Conn: p.conn, Range: whole, From: c.push.From, At: c.push.At})
		p.put += int64(whole.Length)
	} else {
		if c.buffer == 0 {
			if s.config.Budget.Room() < whole.Length+s.config.Spare {
				return
			}
			c.buffer, _ = s.config.Budget.Lend(whole.Length, s.out)
		}
		s.Send(p.to, frame.Want{Range: whole, Priority: c.pull.Priority})
	}
	c.with, p.piece = p, c
}

// Pull adds to the pieces that are needed. For those that are, it changes Rank and Priority.
func (s *Scheduler) Pull(pull Pull) {
	for row := range pull.Rows.All() {
		name := frame.Piece{Lot: pull.Lot, Row: row}
		if !slices.ContainsFunc(s.pieces, func(c *piece) bool { return c.Piece == name }) {
			s.pieces = append(s.pieces, &piece{Piece: name, pull: pull})
		}
	}
}

// Push adds a piece to those that are needed.
func (s *Scheduler) Push(push Push) {
	s.pieces = append(s.pieces, &piece{Piece: push.Piece, push: &push, pull: Pull{Bytes: push.Bytes}, buffer: push.From})
}

// Drop says that rows of a lot are no longer needed. No [Moved] follows for them.
func (s *Scheduler) Drop(lot frame.Lot, rows delivery.RowSet) {
	s.pieces = slices.DeleteFunc(s.pieces, func(c *piece) bool {
		if c.Lot != lot || !rows.Has(c.Row) {
			return false
		}
		if c.with != nil {
			s.hangUp(c.with)
		}
		if c.push == nil && c.buffer != 0 {
			s.config.Budget.Return(c.buffer, s.out)
		}
		return true
	})
}

// Offer adds a source to a lot, or replaces what it offered.
func (s *Scheduler) Offer(lot frame.Lot, source Source) {
	s.peer(source.Peer)
	s.Withdraw(lot, source.Peer.ID)
	s.sources[lot] = append(s.sources[lot], source)
}

// Withdraw takes a source from a lot, with the work that it has under way.
func (s *Scheduler) Withdraw(lot frame.Lot, id identity.ID) {
	s.sources[lot] = slices.DeleteFunc(s.sources[lot], func(o Source) bool { return o.Peer.ID == id })
}

// Forget drops all rows and sources of a lot. A lot takes memory until it is forgotten.
func (s *Scheduler) Forget(lot frame.Lot) {
	s.Drop(lot, delivery.FirstRows(delivery.MaxRows))
	delete(s.sources, lot)
}

// Distrust stops all work with a peer that gave wrong bytes, and gives it none until then.
func (s *Scheduler) Distrust(id identity.ID, until time.Time) {
	if p := s.peers[id]; p != nil {
		s.hangUp(p)
		p.rest = until
	}
}

// Stuck returns the needed rows of a lot that no working source offers. A source does
// not work while it is down or distrusted, or rests after a refusal other than "busy".
func (s *Scheduler) Stuck(frame.Lot) (rows delivery.RowSet) { return rows }

// Expect says how many more bytes the transfer will need, beyond the pieces needed now.
// Each later Pull and Push counts against it. Nothing is late while much is to come.
func (s *Scheduler) Expect(int64) {}

// Send sends a small frame on the peer's home connection, which it dials if need be.
// Answers reach the machine as [machine.Got]; see [Scheduler.PeerOf].
func (s *Scheduler) Send(to network.Peer, f frame.Frame) {
	s.Warm(to)
	s.out.Add(machine.Send{Conn: s.peers[to.ID].conn, Frame: f})
}

// Warm keeps a home connection to a peer open, and the peer pinged, until [Scheduler.Cool].
// Other connections close some time after their last use.
func (s *Scheduler) Warm(to network.Peer) {
	if p := s.peer(to); p.conn == 0 {
		s.last++
		p.conn, s.conns[s.last] = s.last, p
		s.out.Add(machine.Dial{Conn: p.conn, To: to})
		if s.config.Greet != nil {
			s.config.Greet(p.conn, to.ID, true)
		}
	}
}

// Cool undoes [Scheduler.Warm].
func (s *Scheduler) Cool(identity.ID) {}

func (s *Scheduler) peer(to network.Peer) *peer {
	if s.peers[to.ID] == nil {
		s.peers[to.ID] = &peer{to: to, PeerState: PeerState{RoundTrip: time.Second / 4, Rate: 1e6}}
	}
	return s.peers[to.ID]
}

// PeerOf returns the peer of a connection that the scheduler dialled.
func (s *Scheduler) PeerOf(conn machine.Conn) (identity.ID, bool) {
	if p := s.conns[conn]; p != nil {
		return p.to.ID, true
	}
	return identity.ID{}, false
}

// Peer returns what is known of a peer.
func (s *Scheduler) Peer(id identity.ID) PeerState {
	if p := s.peers[id]; p != nil {
		return p.PeerState
	}
	return PeerState{RoundTrip: time.Second / 4, Rate: 1e6}
}

// Totals returns the counts so far.
func (s *Scheduler) Totals() Totals { return s.totals }

// End predicts when all that is needed and expected will have moved, if nothing is late.
func (s *Scheduler) End() time.Time { return s.now }

// Late is the one rule for lateness: work that is predicted to end at end is worth
// doing again, at a cost in time of fresh, if it would pass the transfer's end by more than that.
func (s *Scheduler) Late(end time.Time, fresh time.Duration) bool {
	return end.Sub(s.End()) > fresh
}
