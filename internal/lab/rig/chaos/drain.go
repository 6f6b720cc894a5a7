package chaos

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/lab/rig/history"
)

// drainOne has a relay drain amid the faults. If that ends, the lab takes it at its word: it
// wipes the disk, which excuses no missing copy, and counts the others' before more can be repaired.
func (l *lab) drainOne(ctx context.Context, random *rand.Rand) {
	m := l.relays[leastAllowed] // no restriction allows it, so none is left too few relays
	if m.lie != "" {
		return
	}
	sleep(ctx, l.Duration/3)
	order, drained := filepath.Join(m.dir, "draining"), make(chan struct{})
	start, live := time.Now(), m.workload() > 0
	m.hold()
	m.drained.Store(&drained)
	l.check(os.WriteFile(order, nil, 0o600))
	m.release()

	fault := history.Fault{Kind: "drain that is called off", Nodes: []string{m.name}, Live: live, Leaving: true}
	select {
	case <-drained:
		fault.Kind, fault.Drained = "drained, and wiped", true
	case <-time.After(l.Duration):
	case <-ctx.Done():
	}
	m.hold()
	defer m.release()
	m.drained.Store(nil)
	l.check(os.Remove(order))
	if fault.Drained {
		m.locked(func() error { return m.empty(ctx) })
	}
	l.history.Add(history.Event{Start: start, Fault: &fault})
	if fault.Drained {
		l.cutAll(ctx, random, outage{name: "power cut on all relays after a drain", relays: true}, slices.Clone(l.relays))
	}
}
