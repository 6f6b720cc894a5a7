package recordnode

import (
	"context"
	"slices"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/identity"
)

// evictAfter is how long a request waits for memory before it evicts a request of a caller who holds more.
const evictAfter = 2 * time.Second

// A budget bounds the bytes of requests in memory, in total and for each share. When either limit is reached,
// whoever holds the most is evicted. So a few callers who announce requests and never send them can't keep others
// out.
type budget struct {
	all, each int64

	mu    sync.Mutex
	held  []*portion
	freed chan struct{} // closed and replaced when a request ends
}

// A portion is the part of a budget that one request holds.
type portion struct {
	from  identity.ID
	share identity.ID // equal to from, or zero for the share that several keys have in common
	size  int64
	evict func() // ends the request
}

func newBudget(all, each int64) *budget {
	return &budget{all: all, each: each, freed: make(chan struct{})}
}

// take waits for p's bytes until ctx ends.
func (b *budget) take(ctx context.Context, p *portion) (release func(), err error) {
	for overdue, timeout := false, time.After(evictAfter); ; {
		freed, taken := b.try(p, overdue)
		if taken {
			return func() { b.giveBack(p) }, nil
		}
		select {
		case <-freed:
		case <-timeout:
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
		rivals, holder := b.held, func(p *portion) identity.ID { return p.share }
		sharers := slices.DeleteFunc(slices.Clone(b.held), func(other *portion) bool { return other.share != p.share })
		if sizeOf(sharers)+p.size > b.each {
			rivals, holder = sharers, func(p *portion) identity.ID { return p.from }
		} else if sizeOf(b.held)+p.size <= b.all {
			b.held = append(b.held, p)
			return nil, true
		}
		var heaviest *portion
		has := map[identity.ID]int64{}
		for _, other := range rivals {
			if has[holder(other)] += other.size; heaviest == nil || has[holder(other)] >= has[holder(heaviest)] {
				heaviest = other
			}
		}
		if !evicts || heaviest == nil || has[holder(heaviest)] <= has[holder(p)]+p.size {
			return b.freed, false
		}
		heaviest.evict()
		b.drop(heaviest)
	}
}

func sizeOf(portions []*portion) (bytes int64) {
	for _, p := range portions {
		bytes += p.size
	}
	return bytes
}

func (b *budget) giveBack(p *portion) {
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
