package relay

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/share"
	"baton/internal/core/wire"
)

func TestAGateGoesByPriorityAndStarvesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(1)
		leave, _ := g.enter(t.Context(), share.Sender(identity.ID{}), wire.Handoff, 1)
		var order []wire.Priority
		var waiting sync.WaitGroup
		for i, priority := range []wire.Priority{wire.Repair, wire.Handoff, wire.Receiving, wire.Receiving, wire.Receiving, wire.Endangered} {
			waiting.Go(func() {
				if leave, err := g.enter(t.Context(), share.Sender(identity.ID{byte(i + 1)}), priority, 1); err == nil {
					order = append(order, priority)
					leave()
				}
			})
			synctest.Wait()
		}
		leave()
		waiting.Wait()
		if want := []wire.Priority{wire.Endangered, wire.Receiving, wire.Repair, wire.Receiving, wire.Receiving, wire.Handoff}; !slices.Equal(order, want) {
			t.Fatalf("the order was %v, not %v", order, want)
		}
	})
}

func TestOneCallerCannotFillAGateOrItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, greedy, start := newGate(8), share.Sender(identity.ID{1}), time.Now()
		outcomes := make(chan error, 1000)
		for range cap(outcomes) {
			go func() { _, err := g.enter(t.Context(), greedy, wire.Endangered, 1); outcomes <- err }()
		}
		synctest.Wait()
		if _, err := g.enter(t.Context(), share.Sender(identity.ID{2}), wire.Handoff, 2); err != nil || time.Since(start) > 0 || len(outcomes) < cap(outcomes)-maxWaiting {
			t.Fatalf("another caller got %v after %s, with %d answered", err, time.Since(start), len(outcomes))
		}
		admitted := 0
		for range cap(outcomes) {
			if !wire.Busy.Has(<-outcomes) {
				admitted++
			}
		}
		if admitted != 6 || time.Since(start) != gateWait {
			t.Fatalf("%d were admitted, and the last was answered after %s", admitted, time.Since(start))
		}
	})
}

func TestUsersOfAnyNumberLeaveRepairItsPartOfAGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 96
		g, admitted := newSplitGate(size), 0
		for n := range 2 * size {
			for {
				if _, err := g.enter(t.Context(), share.Sender(identity.ID{1, byte(n)}), wire.Receiving, 1); err != nil {
					break
				}
				admitted++
			}
		}
		if _, err := g.enter(t.Context(), share.Volunteer("mender"), wire.Repair, 1); err != nil || admitted != size*7/8 {
			t.Errorf("users hold %d of %d, and repair got %v", admitted, size, err)
		}
	})
}
