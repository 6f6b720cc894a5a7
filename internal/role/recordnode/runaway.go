package recordnode

// bbolt checks no bound. If a page goes bad while the node runs, its next use may allocate or recurse without end,
// and a goroutine can't be stopped. So the node watches its own memory, and ends the process in time.

import (
	"context"
	"errors"
	runtimemetrics "runtime/metrics"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/system/wait"
)

const (
	// firstSuspectBytes is the memory in use at which the pages are first checked.
	firstSuspectBytes = 128 << 20
	// weighEvery is well within the time in which a runaway fills the largest stack.
	weighEvery = 250 * time.Millisecond
)

func memoryInUse() uint64 {
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() + samples[1].Value.Uint64()
}

// awaitRunaway checks the store's pages whenever the memory in use has doubled. It returns the damage that it
// finds, or nil once ctx ends.
func (s *store) awaitRunaway(ctx context.Context, inUse func() uint64) error {
	for suspect := uint64(firstSuspectBytes); wait.Sleep(ctx, weighEvery) == nil; {
		used := inUse()
		if used < suspect {
			continue
		}
		suspect = 2 * used
		err := guard(func() error {
			return s.opened.Load().View(func(tx *bolt.Tx) error {
				return walkPages(tx, func(w *walk) error { return w.trees(quickReach(tx)) })
			})
		})
		if errors.Is(err, errDamaged) {
			s.fail(err)
			return s.damage()
		}
	}
	return nil
}
