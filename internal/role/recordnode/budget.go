package recordnode

import (
	"context"
	"slices"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/identity"
)

// evictAfter is how long a request waits for room before it takes that of a caller who has more.
const evictAfter = 2 * time.Second

// A budget bounds the bytes that all callers hold, and those of each. Once it is spent, whoever holds
// most gives way. So a few who declare requests and never send them keep nobody else out.
type budget struct {
	all, each int64

	mu    sync.Mutex
	held  []*portion
	freed chan struct{} // closed and replaced when one ends
}

// A portion is one request's.
type portion struct {
	from  identity.ID
	size  int64
	evict func() // ends the request
}

func newBudget(all, each int64) *budget {
	return &budget{all: all, each: each, freed: make(chan struct{})}
}

// take waits for p's bytes until ctx ends.
func (b *budget) take(ctx context.Context, p *portion) (release func(), err error) {
	for overdue, patience := false, time.After(evictAfter); ; {
		freed, taken := b.try(p, overdue)
		if taken {
			return func() { b.release(p) }, nil
		}
		select {
		case <-freed:
		case <-patience:
			overdue = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (b *budget) try(p *portion, evicts bool) (freed <-chan struct{}, taken bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for {
		var all int64
		var heaviest *portion
		has := map[identity.ID]int64{}
		for _, other := range b.held {
			all, has[other.from] = all+other.size, has[other.from]+other.size
			if heaviest == nil || has[other.from] >= has[heaviest.from] {
				heaviest = other
			}
		}
		switch own := has[p.from] + p.size; {
		case own <= b.each && all+p.size <= b.all:
			b.held = append(b.held, p)
			return nil, true
		case own > b.each || !evicts || has[heaviest.from] <= own:
			return b.freed, false
		}
		heaviest.evict()
		b.drop(heaviest)
	}
}

func (b *budget) release(p *portion) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.drop(p)
}

// drop needs b.mu.
func (b *budget) drop(p *portion) {
	b.held = slices.DeleteFunc(b.held, func(other *portion) bool { return other == p })
	close(b.freed)
	b.freed = make(chan struct{})
}

func (s *store) hasJoined(id identity.ID) bool {
	joined, _ := query(s, func(tx *bolt.Tx) (bool, error) {
		for range scan(tx.Bucket(membersBucket), id[:], nil) {
			return true, nil
		}
		return false, nil
	})
	return joined
}
