package world

import (
	"cmp"
	"io"
	"slices"
	"time"

	"baton/internal/core/merkle"
	"baton/internal/engine/tuning"
)

// handshakeTime is how long a new connection is not taken for a spare one.
const handshakeTime = 2 * time.Second

// A place is what a caller's connection takes of a node's [Line.MaxAccepted]. A spliced
// connection has one on its middle relay too. The rules are those of package transport.
type place struct {
	at       *process
	socket   *socket       // the end that was called
	rested   time.Duration // since when it is idle, which lies ahead while it is at work
	standing bool          // its caller waits for news on it
	flow     bool          // it has moved pieces
}

// seat gives the called end of a connection a place with p, if p counts those.
func (p *process) seat(s *socket, standing bool) *place {
	n := p.node
	if n.line.MaxAccepted == 0 {
		return nil
	}
	taken := &place{at: p, socket: s, rested: n.lane.now, standing: standing}
	p.places = append(p.places, taken)
	return taken
}

func (a *place) vacate() {
	if a == nil {
		return
	}
	if i := slices.Index(a.at.places, a); i >= 0 {
		a.at.places = slices.Delete(a.at.places, i, i+1)
	}
}

// use notes that the connection is not idle for so long.
func (a *place) use(lasts time.Duration) {
	if a != nil {
		a.rested = a.at.node.lane.now + lasts
	}
}

// work notes that the connection serves a transfer.
func (a *place) work() { a.use(tuning.Round) }

func (a *place) stand() {
	if a.work(); a != nil {
		a.standing = true
	}
}

// How much a caller needs a connection.
const (
	spare   = iota
	spliced // it can go through another middle relay
	needed
)

func (a *place) need() int {
	switch {
	case a.at.node.lane.now-a.rested < handshakeTime:
	case a != a.socket.place:
		return spliced
	case !a.standing:
		return spare
	}
	return needed
}

// makeRoom closes a caller's connection if there are too many: the longest idle of those that are
// least needed. If all others are at work, that is the newest.
func (p *process) makeRoom() {
	if len(p.places) <= p.node.line.MaxAccepted {
		return
	}
	worst := slices.MinFunc(p.places, func(a, b *place) int { return cmp.Or(a.need()-b.need(), cmp.Compare(a.rested, b.rested)) })
	if worst.vacate(); worst.need() != spare {
		p.node.PushedOut++
	}
	if s := worst.socket; worst == s.place {
		s.fail(io.EOF)
	} else {
		s.reset(io.EOF)
		s.peer.reset(io.EOF)
	}
}

// carry notes that the connection moves so many bytes of a piece.
func (a *place) carry(bytes int) {
	if a.work(); a != nil && !a.flow && bytes > merkle.ChunkBytes {
		a.flow = true
		a.at.ration(a)
	}
}

// ration takes a new flow. If few places are left and its caller has enough already, it closes that
// caller's longest idle spare one, or else the new one.
func (p *process) ration(newest *place) {
	most, now := p.node.line.MaxAccepted, p.node.lane.now
	if len(p.places) <= most-most/4 || newest.standing {
		return
	}
	taken, flows, worst := 0, 0, newest
	for _, a := range p.places {
		isSpare := !a.standing && a.rested <= now
		if !isSpare {
			taken++
		}
		if a.flow && a.socket.peer.node == newest.socket.peer.node {
			if flows++; isSpare && a.rested < worst.rested {
				worst = a
			}
		}
	}
	if taken > most-most/4 && flows > tuning.FewFlows {
		worst.vacate()
		worst.socket.out.dead = true
		p.node.AfterAlone(0, func() { worst.socket.fail(io.EOF) })
	}
}
