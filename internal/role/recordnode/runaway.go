package recordnode

// bbolt checks no bound. If a page goes bad while the node runs, its next use may allocate or recurse without end,
// and a goroutine can't be stopped. So the node watches its own memory, and ends the process in time.

import (
	"context"
	"errors"
	"maps"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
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
				if err := s.touched.check(tx); err != nil {
					return err
				}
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

// touched has the keys that the latest commit has changed, by bucket. A large store's leaves can't all be read
// in time, but a commit uses only those around its keys. The zero value is ready.
type touched struct {
	mu   sync.Mutex
	keys map[string][]string
}

func (t *touched) reset() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keys = nil
}

func (t *touched) note(bucket, key []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.keys == nil {
		t.keys = map[string][]string{}
	}
	t.keys[string(bucket)] = append(t.keys[string(bucket)], string(key))
}

// check walks to the keys.
func (t *touched) check(tx *bolt.Tx) error {
	t.mu.Lock()
	keys := maps.Clone(t.keys)
	t.mu.Unlock()
	if err := walkPages(tx, func(w *walk) error { return w.trees(noPage) }); err != nil { // before bbolt looks the buckets up
		return err
	}
	return walkPages(tx, func(w *walk) (err error) {
		for name, keys := range keys {
			if bucket := tx.Bucket([]byte(name)); err == nil && bucket != nil && bucket.Root() != 0 {
				err = w.toKeys(uint64(bucket.Root()), slices.Sorted(slices.Values(keys)))
			}
		}
		return err
	})
}
