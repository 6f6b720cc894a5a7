package sched

import (
	"time"

	"baton/internal/engine/tuning"
)

// A flow stalls if its peer keeps the bytes back, and also if a full line loses the same packet again and again. Only
// the first is the peer's fault. A connection keeps its order, so a pong on the stalling flow itself tells them apart.

// deafStalls is how many stalls with no such pong count as one with it. Otherwise a peer could serve nobody and escape
// the blame, by answering only on flows that ask for nothing.
const deafStalls = 3

// stalling is what a peer's stalls have shown.
type stalling struct {
	stalled time.Time // see [PeerState]
	deaf    int       // stalls with no pong, since it last sent bytes of a piece
}

// halfStalled returns the time from which a frame on f shows that its connection is not what holds the bytes up.
func (f *flow) halfStalled() time.Time { return f.stepped.Add(tuning.Stall / 2) }

// probeStall pings f if it is about to stall.
func (s *Scheduler) probeStall(f *flow) {
	if f.owed > 0 && s.now.After(f.halfStalled()) && f.heard.Before(f.halfStalled()) {
		s.pingOn(f)
	}
}

// noteStall records that f is given up with a request that has waited for the whole time.
func (s *Scheduler) noteStall(f *flow) {
	p := f.peer
	if p.deaf++; p.deaf >= deafStalls || !f.heard.Before(f.halfStalled()) {
		p.stalled = s.now
	}
}
