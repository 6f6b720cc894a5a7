package sched

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/engine/tuning"
)

// routing detects a router that drops all connections beyond some number, and keeps the scheduler under that number.
type routing struct {
	mostConns int       // the limit on connections while no router's limit has been found
	passedAt  time.Time // when the newest connection that has opened was dialled
	foundAt   time.Time // or zero
	wayConns  int       // the limit while it gives way to calls, or 0
	connected int       // peers that have a flow
	evictions []eviction
}

func (s *Scheduler) maxConns() int {
	return min(s.config.MaxConns, cmp.Or(s.wayConns, s.config.MaxConns))
}

// makeFurtherRoom reports whether another flow to p is within [Config.FurtherFlows]. Only a peer's first few may
// take the place of an idle flow. Otherwise the peer that has the work of the moment would gather dozens, and the
// others would take them back, at a handshake each time.
func (s *Scheduler) makeFurtherRoom(p *peer) bool {
	if most := s.config.FurtherFlows; most == 0 || len(p.flows) == 0 || len(s.flows)-s.connected < most {
		return true
	}
	return len(p.flows) < tuning.LeastFlows/2 && s.closeIdle(func(f *flow) bool { return len(f.peer.flows) > 1 })
}

// isDueTo reports whether the idle flow f should give way to one for p.
func (s *Scheduler) isDueTo(f *flow, p *peer) bool {
	return len(f.peer.flows) > len(p.flows)+1 || s.now.Sub(f.used) > tuning.Lately
}

// GiveWay tells the scheduler whether the program's other calls are failing. While they are, it closes some flows,
// to make room in a router that they may have filled. It does that only once, so record nodes that are away slow
// the transfer little.
func (s *Scheduler) GiveWay(failing bool) {
	open := len(s.flows) - len(s.dialling)
	if !failing {
		s.wayConns, s.stale = 0, s.stale || s.wayConns > 0
	} else if s.wayConns == 0 && open > tuning.LeastFlows {
		s.wayConns = max(open-2*tuning.CallConns, tuning.LeastFlows)
	}
	if s.wayConns > 0 {
		s.shedFlows()
	}
}

// shedFlows closes the flows that are over the limit: first the dials, and then those with least under way.
func (s *Scheduler) shedFlows() {
	for len(s.flows) > s.maxConns() {
		if len(s.dialling) > 0 {
			s.close(s.dialling[0])
		} else {
			s.close(slices.MinFunc(slices.Collect(s.allFlows()), func(a, b *flow) int { return a.owed - b.owed }))
		}
	}
}

// watchRouter concludes that the router limits connections if many are open and answer, while the newer dials to
// about as many peers bring nothing. Where peers have failed instead, some newer dials get through.
func (s *Scheduler) watchRouter() {
	if !s.foundAt.IsZero() {
		if s.now.Sub(s.foundAt) > tuning.Narrowed {
			s.foundAt = time.Time{}
			s.setMaxConns(s.mostConns)
		}
		return
	}
	open := len(s.flows) - len(s.dialling)
	least := max(open*2/3, tuning.CallConns)
	standsStill := len(s.active) > 0 && s.line.owed == 0
	if open < 2*tuning.CallConns || len(s.dialling) <= least && !standsStill {
		return
	}
	shutOut, timeout := map[*peer]bool{}, 2*tuning.AnswerTimeout+s.backlog()
	for _, f := range s.dialling {
		switch {
		case f.dialled.Before(s.passedAt):
		case s.heard.Sub(f.dialled) > timeout:
			shutOut[f.peer] = true
		case s.now.Sub(f.dialled) > timeout:
			s.hearAnyone()
		}
	}
	if len(shutOut) <= least {
		if standsStill && len(shutOut) > 0 {
			s.yieldTo(shutOut)
		}
		return
	}
	for _, p := range s.peerList {
		if !slices.ContainsFunc(p.flows, func(f *flow) bool { return f.open }) {
			s.HangUp(p.to.ID)
		}
	}
	s.narrow(open - tuning.CallConns)
}

// yieldTo closes the idle flows, and dials some peers anew. Their dials are too few to tell a full router from dead
// peers, but all work waits for them.
func (s *Scheduler) yieldTo(shutOut map[*peer]bool) {
	flows := len(s.flows)
	for s.closeIdle(func(*flow) bool { return true }) {
	}
	if len(s.flows) == flows {
		return
	}
	for _, f := range slices.Clone(s.dialling) {
		if shutOut[f.peer] {
			s.close(f)
			s.dial(f.peer)
		}
	}
}

// hearAnyone pings one peer with an open connection, unless such a peer owes an answer already. Once the open ones
// have no work left, nothing else shows that the line is up while the dials hang.
func (s *Scheduler) hearAnyone() {
	var quiet *peer
	for f := range s.allFlows() {
		if !f.open || f.peer.down {
			continue
		} else if !f.pinged.IsZero() {
			return
		}
		quiet = f.peer
	}
	if quiet != nil {
		s.ping(quiet)
	}
}

// crowded keeps the flows within what a proxy or a gateway allows, and leaves some of that to the program's calls.
func (s *Scheduler) crowded(allowed int) {
	conns := max(allowed-tuning.CallConns, allowed/2, 1)
	if conns >= s.config.MaxConns {
		return
	}
	s.narrow(conns)
	s.shedFlows()
}

// narrow keeps to so many connections for some time.
func (s *Scheduler) narrow(conns int) {
	if s.foundAt.IsZero() {
		s.mostConns = s.config.MaxConns
	}
	s.foundAt = s.now
	s.setMaxConns(conns)
}

func (s *Scheduler) setMaxConns(conns int) {
	s.config.MaxConns, s.stale = conns, true
	s.notify(Limited{Conns: conns, Fewer: !s.foundAt.IsZero()})
}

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
