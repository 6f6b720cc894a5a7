package recordnode

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"baton/internal/core/identity"
)

// A budget bounds the bytes that all callers hold, and those of each. So one who
// declares requests and never sends them keeps nobody else out.
type budget struct {
	all  *semaphore.Weighted
	each int64

	mu     sync.Mutex
	shares map[identity.ID]*share // of the callers that hold or wait
}

type share struct {
	*semaphore.Weighted
	requests int
}

func newBudget(all, each int64) *budget {
	return &budget{all: semaphore.NewWeighted(all), each: each, shares: map[identity.ID]*share{}}
}

// take waits for size bytes until ctx ends.
func (b *budget) take(ctx context.Context, from identity.ID, size int64) (release func(), err error) {
	own := b.count(from, 1)
	if err = own.Acquire(ctx, size); err == nil {
		if err = b.all.Acquire(ctx, size); err != nil {
			own.Release(size)
		}
	}
	if err != nil {
		b.count(from, -1)
		return nil, err
	}
	return func() {
		b.all.Release(size)
		own.Release(size)
		b.count(from, -1)
	}, nil
}

func (b *budget) count(from identity.ID, requests int) *share {
	b.mu.Lock()
	defer b.mu.Unlock()
	own := b.shares[from]
	if own == nil {
		own = &share{Weighted: semaphore.NewWeighted(b.each)}
		b.shares[from] = own
	}
	if own.requests += requests; own.requests == 0 {
		delete(b.shares, from)
	}
	return own
}
