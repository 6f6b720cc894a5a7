package sched_test

import (
	"testing"
	"time"

	"baton/internal/lab/seeded/world"
)

// To a transfer, other traffic is a link that stays full and carries less.
func TestATransferLeavesRoomOnlyWhileItsLinkIsShared(t *testing.T) {
	for _, way := range []string{"pull", "push"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			cubic := with(link(20), func(l *world.Link) { l.Cubic = true })
			r := lasting{trial: trial{link: cubic, relayOf: unequal, runs: way == "pull"}}.start(t, 1, way == "push")
			flowsAt := func(share float64) float64 {
				r.node.SetLink(with(cubic, func(l *world.Link) { l.Up, l.Down = share*l.Up, share*l.Down }))
				r.watch(time.Minute)
				return r.watch(20 * time.Second).flows
			}
			if alone, shared, again := flowsAt(1), flowsAt(0.9), flowsAt(1); shared > 8 || min(alone, again) < 9 {
				t.Errorf("it has %.1f flows alone, %.1f on a shared link, and then %.1f", alone, shared, again)
			}
		})
	}
}

func TestAQueueThatWasTakenForALongerRouteIsFoundOut(t *testing.T) {
	t.Parallel()
	r := lasting{trial: trial{link: link(20), relays: 12, relayOf: alike, runs: true}}.start(t, 1, false)
	r.watch(5 * time.Second) // the first flows keep the queue at its limit
	r.user.s.MistakeRoute()
	r.watch(time.Minute)
	if flows := r.watch(20 * time.Second).flows; flows > 20 {
		t.Errorf("it keeps %.0f flows on 20 Mbit/s", flows)
	}
}
