// Package buffer lends page-aligned byte buffers from a fixed budget, so that a
// program's memory does not depend on its load.
package buffer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"
)

// PageBytes is the alignment of every buffer's address and capacity.
const PageBytes = 4096

// A buffer of this size holds pieces, and is worth a huge page.
const largeBytes = 128 << 10

// RoundUp returns what a buffer of n bytes takes of a budget: whole pages.
func RoundUp(n int) int { return max(1, (n+PageBytes-1)/PageBytes) * PageBytes }

// New returns a page-aligned buffer of n zero bytes that belongs to no pool.
func New(n int) []byte {
	size := RoundUp(n)
	raw := make([]byte, size+PageBytes)
	address := uintptr(unsafe.Pointer(&raw[0])) //nolint:gosec // the address is only read
	if size >= largeBytes {
		preferHugePages(address, len(raw))
	}
	skip := int(-address % PageBytes)
	return raw[skip : skip+n : skip+size]
}

// A Pool keeps its lent and idle buffers together within a budget. It allocates
// only on demand, lets go of what has been idle for a while, and is safe for
// concurrent use.
type Pool struct {
	budget int
	room   *semaphore.Weighted // the budget less what is lent

	mu       sync.Mutex
	idle     [][]byte // longest idle first
	stale    int      // how many of those were idle at the last trim
	trimming bool     // a trim is due
	owned    int      // bytes lent or idle
}

// trimInterval is the time between trims. An idle buffer is dropped after one to two intervals.
const trimInterval = 2 * time.Second

// NewPool returns a pool of at most budgetBytes.
func NewPool(budgetBytes int) *Pool {
	return &Pool{budget: budgetBytes, room: semaphore.NewWeighted(int64(budgetBytes))}
}

// Get lends a buffer of length n and capacity [RoundUp](n), with any contents.
// Callers that find the budget spent wait in order, until ctx ends.
func (p *Pool) Get(ctx context.Context, n int) ([]byte, error) {
	if RoundUp(n) > p.budget {
		return nil, fmt.Errorf("a buffer of %d bytes exceeds the budget of %d", n, p.budget)
	}
	if err := p.room.Acquire(ctx, int64(RoundUp(n))); err != nil {
		return nil, err
	}
	return p.take(n), nil
}

// TryGet is [Pool.Get], but reports false where that would wait.
func (p *Pool) TryGet(n int) ([]byte, bool) {
	if !p.room.TryAcquire(int64(RoundUp(n))) {
		return nil, false
	}
	return p.take(n), true
}

func (p *Pool) take(n int) []byte {
	if b := p.reuse(RoundUp(n)); b != nil {
		return b[:n]
	}
	return New(n)
}

// reuse returns an idle buffer, or nil after it has made room for a new one.
func (p *Pool) reuse(size int) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, b := range slices.Backward(p.idle) {
		if cap(b) == size {
			p.remove(i)
			return b
		}
	}
	for p.owned += size; p.owned > p.budget && len(p.idle) > 0; {
		p.dropOldest()
	}
	return nil
}

func (p *Pool) remove(i int) {
	if p.idle = slices.Delete(p.idle, i, i+1); i < p.stale {
		p.stale--
	}
}

func (p *Pool) dropOldest() {
	p.owned -= cap(p.idle[0])
	p.remove(0)
}

// Put takes back a lent buffer, exactly once. Its length may have changed, but
// not its start or capacity. Put of nil does nothing.
func (p *Pool) Put(b []byte) {
	if b == nil {
		return
	}
	p.mu.Lock()
	if p.idle = append(p.idle, b); !p.trimming {
		p.trimming = true
		time.AfterFunc(trimInterval, p.trim)
	}
	p.mu.Unlock()
	p.room.Release(int64(cap(b)))
}

// trim drops the buffers that nobody has used since the last trim.
func (p *Pool) trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.stale > 0 {
		p.dropOldest()
	}
	p.stale = len(p.idle)
	if p.trimming = p.stale > 0; p.trimming {
		time.AfterFunc(trimInterval, p.trim)
	}
}
