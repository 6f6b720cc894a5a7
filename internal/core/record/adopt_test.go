package record_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

func TestNoOrderOfRestartsProlongsAnUnfinishedEdit(t *testing.T) {
	s, rng := newScene(5, statement.Offer{Expires: time.Minute}), rand.New(rand.NewPCG(5, 6))
	handedOff, forever := s.replicaState(s.after(), 0), s.Terms(statement.Terms{})
	const steps = 6
	for story := range 20 {
		var nodes [5]disk
		for i := range nodes {
			if nodes[i] = (disk{handedOff, time.Duration(rng.IntN(1000)) * time.Hour}); i < 2 {
				nodes[i].ReplicaState = vote(t, handedOff, forever, nodes[i].clock)
			}
		}
		for step := 1; step <= steps; step++ {
			starting := &nodes[1+rng.IntN(4)]
			if rng.IntN(3) == 0 { // it has lost its disk
				*starting = disk{ReplicaState: handedOff}
			}
			for _, peer := range nodes {
				proposals, ages := peer.Aged(peer.clock)
				starting.ReplicaState = starting.Adopt(proposals, ages, starting.clock)
			}
			for i := range nodes {
				nodes[i].clock += s.Net.Timers.Abandon / steps
			}
			if _, due := starting.Due(starting.clock); due != (step == steps) {
				t.Fatalf("story %d: after %d of %d steps, whether the release is due is %v", story, step, steps, due)
			}
		}
	}
}

func TestAPeerThatGivesNoAgeRevivesNoLapsedEdit(t *testing.T) {
	s := newScene(5, statement.Offer{Expires: time.Minute})
	forever, now := s.Terms(statement.Terms{}), s.Net.Timers.Abandon
	lapsed := vote(t, s.replicaState(s.after(), 0), forever, 0).Lapse(now)
	if _, due := lapsed.Adopt([]signed.Message{forever}, nil, now).Due(now); !due {
		t.Error("the edit holds back the release again")
	}
	if wake := s.replicaState(s.after(), 0).Adopt([]signed.Message{forever}, []time.Duration{-record.Never}, 0).Wake(); wake != now {
		t.Errorf("an age below zero keeps the edit open until %v", wake)
	}
}
