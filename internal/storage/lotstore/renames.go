package lotstore

import (
	"cmp"
	"sync"
)

// renames lets the lots that end together share one sync of their folder.
type renames struct {
	turn sync.Mutex // held during a sync

	mu      sync.Mutex
	waiting []*rename
}

type rename struct {
	change func() error
	err    error
}

// syncAfter is [FS.SyncAfter] as a group commit: the caller that gets the turn makes all waiting changes, and
// syncs once.
func (r *renames) syncAfter(fs FS, change func() error) error {
	mine := &rename{change: change}
	r.mu.Lock()
	r.waiting = append(r.waiting, mine)
	r.mu.Unlock()
	r.turn.Lock()
	defer r.turn.Unlock()
	r.mu.Lock()
	batch := r.waiting
	r.waiting = nil
	r.mu.Unlock()
	if len(batch) == 0 {
		return mine.err
	}
	err := fs.SyncAfter(func() error {
		for _, one := range batch {
			one.err = one.change()
		}
		return nil
	})
	for _, one := range batch {
		one.err = cmp.Or(one.err, err)
	}
	return mine.err
}
