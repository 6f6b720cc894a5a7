package recordnode

import (
	"sync"

	"baton/internal/core/digest"
	"baton/internal/core/wire"
)

// fetching has the items that some peer is being asked for. The other merges put those
// off, so that a node fetches little twice, and ask for them in the end if they still differ.
type fetching struct {
	mu   sync.Mutex
	keys map[digest.Hash]bool
}

// take returns the keys that are now the caller's to fetch and [fetching.drop], and the other rows.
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
