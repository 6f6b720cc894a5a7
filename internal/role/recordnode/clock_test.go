package recordnode

import (
	"context"
	"errors"
	"testing"
	"time"

	"baton/internal/core/identity"
)

func TestTheClockStandsWhileNoProgressCouldGetOnRecord(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	for name, deafen := range map[string]func(n *node, deaf bool){
		"it can't write": func(n *node, deaf bool) {
			if n.store.health.failure.Store(nil); deaf {
				n.store.health.failure.Store(new(errors.New("the disk is gone")))
			}
		},
		"it has closed": func(n *node, deaf bool) { n.tenure.Load().mute.Store(deaf) },
		"it reaches no majority": func(n *node, deaf bool) {
			n.silent.note(s.Nodes[3].ID(), true)
			n.silent.note(s.Nodes[1].ID(), true)
			n.silent.note(s.Nodes[2].ID(), deaf)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := s.start(t, 0)
			n.silent.peers = map[identity.ID]bool{}
			background(t, func(ctx context.Context) { n.keepTime(ctx) })
			for _, deaf := range []bool{true, false} {
				deafen(n, deaf)
				eventually(t, "the clock stands just while the node is deaf", func() bool {
					before := n.store.clock.now()
					time.Sleep(time.Millisecond)
					return n.store.clock.now() == before == deaf
				})
			}
		})
	}
}
