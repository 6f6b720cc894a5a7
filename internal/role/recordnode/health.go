package recordnode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

const (
	// commitRoom is the free space without which an ordinary commit may fail.
	commitRoom = 256 << 10
	// stalledAfter is longer than any caller waits for a commit.
	stalledAfter = 15 * time.Second
	// recheckEvery is how often a store that has failed to write is tested again.
	recheckEvery = time.Second
)

// health tracks whether a store's commits succeed and finish. It is safe for concurrent use.
type health struct {
	began   atomic.Pointer[time.Time] // of the commit under way
	failure atomic.Pointer[error]     // of a commit, until the store has passed a trial
}

// commit notes the start of a commit, and returns a function that notes its end.
func (h *health) commit() (end func(error)) {
	h.began.Store(new(time.Now()))
	return func(err error) {
		if h.began.Store(nil); err != nil {
			h.failure.Store(&err)
		}
	}
}

// trouble returns why the node could not store a vote or a statement just now, or nil.
func (n *node) trouble() error {
	if failure := n.store.health.failure.Load(); failure != nil {
		return fmt.Errorf("it can't write to its store: %w", *failure)
	}
	if began := n.store.health.began.Load(); began != nil && time.Since(*began) > stalledAfter {
		return fmt.Errorf("its disk has not finished a write for %s", time.Since(*began).Round(time.Second))
	}
	if err := n.dir.AskStore(n.store.present); err != nil {
		return err
	}
	if free, err := disk.Free(n.dir.StoreDir); err == nil && free < commitRoom {
		return errors.New("its disk is full")
	}
	return nil
}

func (n *node) troubleText() string {
	if err := n.trouble(); err != nil {
		return err.Error()
	}
	return ""
}

// recheckStore clears a failure once the store takes writes again, until ctx ends. A commit
// alone proves little, since a small one fits the database's free pages on a full disk.
func (n *node) recheckStore(ctx context.Context) {
	for wait.Sleep(ctx, recheckEvery) == nil {
		failure := n.store.health.failure.Load()
		if failure != nil && cmp.Or(disk.Probe(n.dir.StoreDir, commitRoom), n.store.update(ctx, func(*txn) error { return nil })) == nil {
			n.store.health.failure.CompareAndSwap(failure, nil)
		}
	}
}
