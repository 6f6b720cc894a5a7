package sched_test

import (
	"testing"
	"time"

	"baton/internal/lab/seeded/world"
)

// splicedRig gives each lot one reachable holder, and two that are outbound-only.
func splicedRig(t *testing.T, tr trial) (_ *rig, spliced func() float64) {
	r := newRig(t, 1, tr)
	middle := r.world.Add("middle", line(1000))
	middle.Start(nil, nil)
	reachable, outbound := r.servers[:len(r.servers)/2], r.servers[len(r.servers)/2:]
	for _, s := range outbound {
		s.node.OutboundOnly, s.node.Middles = true, []*world.Node{middle}
	}
	for lot := range r.user.holders {
		r.user.holders[lot] = []*server{outbound[lot], reachable[lot], outbound[lot+1]}
	}
	return r, func() float64 { return float64(middle.Spliced) / float64(r.user.bytes) }
}

func TestSplicedPeersGetOnlyWhatNoOtherMovesInTime(t *testing.T) {
	for name, strike := range map[string]func(*server){
		"all is well": nil,
		"one dies":    func(s *server) { s.node.Kill() },
		"one crawls":  func(s *server) { s.node.Scale(5e-4) },
	} {
		for _, push := range []bool{false, true} {
			r, spliced := splicedRig(t, trial{bytes: 100e6, line: line(20), relayOf: unequal, push: push})
			if strike != nil {
				r.world.After(time.Second, func() { strike(r.servers[0]) })
			}
			if over, _ := r.run(); over > 5*time.Second || spliced() > 0.03 || strike != nil && spliced() == 0 {
				t.Errorf("%s, pushed: %t: it ended %v late, and spliced %.3f", name, push, over, spliced())
			}
		}
	}
}

func TestAPieceThatASplicedPeerHasBegunIsFinishedWhenAnotherTurnsUp(t *testing.T) {
	r, spliced := splicedRig(t, trial{bytes: 300e6, line: line(100), relayOf: unequal, single: true})
	for _, s := range r.servers[:len(r.servers)/2] {
		s.node.Kill()
		r.world.After(3*time.Second, func() { newServer(s.node).sealed = r.user.g.SealedBytes() })
	}
	if over, _ := r.run(); over > 5*time.Second || spliced() > 0.5 {
		t.Errorf("it ended %v late, and spliced %.3f", over, spliced())
	}
}

func TestPutsGoToSplicedPeersWhileManyOthersGiveNoCredit(t *testing.T) {
	r, spliced := splicedRig(t, trial{bytes: 20e6, line: line(20), relayOf: unequal, push: true})
	for _, s := range r.servers[:len(r.servers)/4] {
		s.credit = 0
	}
	if over, _ := r.run(); over > 5*time.Second || spliced() < 0.1 {
		t.Errorf("it ended %v late, and spliced %.3f", over, spliced())
	}
}
