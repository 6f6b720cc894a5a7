package sched

import (
	"time"

	"baton/internal/core/identity"
)

// SetMaxConns changes [Config.MaxConns].
func (s *Scheduler) SetMaxConns(conns int) { s.config.MaxConns, s.stale = conns, true }

// OpenConns returns how many connections are past their handshake.
func (s *Scheduler) OpenConns() int { return len(s.flows) - len(s.dialling) }

// HangUp closes all connections to a peer, and forgets whether it answered.
func (s *Scheduler) HangUp(id identity.ID) {
	p := s.peers[id]
	if p == nil {
		return
	}
	for len(p.flows) > 0 {
		s.close(p.flows[0])
	}
	s.dismiss(p, false)
	p.down, p.heard, p.asked, p.rest, p.charges, p.credit = false, time.Time{}, time.Time{}, backoff{}, nil, untold
}
