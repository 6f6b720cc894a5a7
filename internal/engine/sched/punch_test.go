package sched_test

import (
	"testing"
	"time"

	"baton/internal/engine/sched"
)

// punchedRig returns a download that may punch holes, and the share of it that outbound-only holders have sent.
func punchedRig(t *testing.T, works float64) (_ *rig, outbound, spliced func() float64) {
	r, spliced := splicedRig(t, trial{bytes: 300e6, line: line(50), relayOf: unequal, punches: true})
	r.world.PunchShare = works
	return r, func() (share float64) {
		for _, s := range r.servers {
			if s.node.OutboundOnly {
				share += float64(s.node.DataOut) / float64(r.user.bytes)
			}
		}
		return share
	}, spliced
}

func (r *rig) wantNobodyDown() {
	for _, notice := range r.user.notices {
		if down, is := notice.(sched.Down); is {
			r.t.Fatalf("a sound peer is down: %v", down.Err)
		}
	}
}

func TestPunchedPeersServeLikeAnyOther(t *testing.T) {
	r, outbound, spliced := punchedRig(t, 0.7)
	if over, _ := r.run(); over > 3*time.Second || outbound() < 0.1 || spliced() > 0.03 {
		t.Errorf("it ended %v late; outbound-only peers gave %.3f, and %.3f was spliced", over, outbound(), spliced())
	}
	r.wantNobodyDown()
}

func TestPunchesThatAllFailCostNoTimeAndAreGivenUp(t *testing.T) {
	r, outbound, _ := punchedRig(t, 0)
	if over, _ := r.run(); over > 3*time.Second || outbound() > 0.01 || r.user.s.Punched() > 40 {
		t.Errorf("it ended %v late after %d punches; outbound-only peers gave %.3f", over, r.user.s.Punched(), outbound())
	}
	r.wantNobodyDown()
}

func TestAPeerIsSplicedAgainWhenPunchesStopWorking(t *testing.T) {
	r, _, spliced := punchedRig(t, 1)
	for lot, holders := range r.user.holders {
		r.user.holders[lot] = holders[:1]
	}
	var before float64
	r.world.After(20*time.Second, func() {
		r.world.PunchShare, before = 0, spliced()
		for _, s := range r.servers { // which ends all connections
			s.node.Kill()
			newServer(s.node).sealed = r.user.g.SealedBytes()
		}
	})
	if over, _ := r.run(); over > 10*time.Second || before > 0.3 || spliced()-before < 0.4 {
		t.Errorf("it ended %v late, and spliced %.3f before and %.3f in all", over, before, spliced())
	}
}
