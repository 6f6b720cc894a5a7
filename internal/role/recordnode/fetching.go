package recordnode

import (
	"sync"

	"baton/internal/core/digest"
	"baton/internal/core/wire"
)

// fetching is the set of items that some peer is being asked for. Other merges postpone those items, so that
// little is fetched twice, and ask for them at the end if they still differ.
type fetching struct {
	mu   sync.Mutex
	keys map[digest.Hash]bool
}

// take returns the keys that the caller must now fetch and then pass to [fetching.drop]. It also returns the rows
// that another merge is fetching.
func (f *fetching) take(rows []wire.IndexRow) (keys []digest.Hash, others []wire.IndexRow) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, row := range rows {
		if f.keys[row.Key] {
			others = append(others, row)
		} else {
			f.keys[row.Key], keys = true, append(keys, row.Key)
		}
	}
	return keys, others
}

func (f *fetching) drop(keys []digest.Hash) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range keys {
		delete(f.keys, key)
	}
}
