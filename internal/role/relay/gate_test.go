package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/share"
	"baton/internal/core/wire"
)

func TestOneCallerCannotFillAGateOrItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, greedy, start := newGate(8), share.Sender(identity.ID{1}), time.Now()
		outcomes := make(chan error, 1000)
		for range cap(outcomes) {
			go func() { _, err := g.enter(t.Context(), greedy, 1); outcomes <- err }()
		}
		synctest.Wait()
		if _, err := g.enter(t.Context(), share.Sender(identity.ID{2}), 2); err != nil || time.Since(start) > 0 || len(outcomes) < cap(outcomes)-maxWaiting {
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
