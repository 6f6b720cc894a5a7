package tree

import (
	"io"
	"slices"
	"sync"
)

// A Pool shares open handles among goroutines and keeps their number bounded.
// When it is full, the idle handle that was asked for longest ago is closed;
// when none is idle, callers wait.
type Pool[K comparable, H io.Closer] struct {
	open  func(K) (H, error)
	limit int

	mu       sync.Mutex
	changed  sync.Cond
	slots    []*slot[K, H] // least recently used first
	closing  []K           // of the handles that left slots and are still open
	closeErr error
}

type slot[K comparable, H io.Closer] struct {
	key    K
	users  int
	opened sync.Once
	handle H
	err    error
}

// NewPool returns a pool of at most limit handles.
func NewPool[K comparable, H io.Closer](limit int, open func(K) (H, error)) *Pool[K, H] {
	p := &Pool[K, H]{open: open, limit: limit}
	p.changed.L = &p.mu
	return p
}

// Use calls use with key's handle. use must not call into the same pool.
func (p *Pool[K, H]) Use(key K, use func(H) error) error {
	s := p.acquire(key)
	defer p.release(s)
	s.opened.Do(func() { s.handle, s.err = p.open(key) })
	if s.err != nil {
		return s.err
	}
	return use(s.handle)
}

func (p *Pool[K, H]) acquire(key K) *slot[K, H] {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		s := &slot[K, H]{key: key}
		if i := slices.IndexFunc(p.slots, func(s *slot[K, H]) bool { return s.key == key }); i >= 0 {
			s = p.slots[i]
			p.slots = slices.Delete(p.slots, i, i+1)
		}
		if len(p.slots)+len(p.closing) < p.limit {
			s.users++
			p.slots = append(p.slots, s)
			return s
		}
		if !p.closeIdle() {
			p.changed.Wait()
		}
	}
}

func (p *Pool[K, H]) release(s *slot[K, H]) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.users--; s.users > 0 {
		return
	}
	if s.err != nil { // forgotten, so that the next caller tries again
		p.slots = slices.DeleteFunc(p.slots, func(other *slot[K, H]) bool { return other == s })
	}
	p.changed.Broadcast()
}

// closeIdle closes one idle handle, if there is one.
func (p *Pool[K, H]) closeIdle() bool {
	i := slices.IndexFunc(p.slots, func(s *slot[K, H]) bool { return s.users == 0 })
	if i >= 0 {
		p.closeSlot(i)
	}
	return i >= 0
}

// closeSlot lets go of the lock meanwhile, because closing a file on a network share can take long.
func (p *Pool[K, H]) closeSlot(i int) {
	s := p.slots[i]
	p.slots, p.closing = slices.Delete(p.slots, i, i+1), append(p.closing, s.key)
	p.mu.Unlock()
	err := s.handle.Close()
	p.mu.Lock()
	at := slices.Index(p.closing, s.key)
	if p.closing = slices.Delete(p.closing, at, at+1); p.closeErr == nil {
		p.closeErr = err
	}
	p.changed.Broadcast()
}

// Drop returns once key has no open handle. An error in closing it is kept for [Pool.Drain].
func (p *Pool[K, H]) Drop(key K) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch i := slices.IndexFunc(p.slots, func(s *slot[K, H]) bool { return s.key == key }); {
		case i >= 0 && p.slots[i].users == 0:
			p.closeSlot(i)
		case i >= 0 || slices.Contains(p.closing, key):
			p.changed.Wait()
		default:
			return
		}
	}
}

// Drain closes every idle handle. It returns the first error that closing a
// handle ever gave: a network share may report a failed write only then. The
// pool stays usable.
func (p *Pool[K, H]) Drain() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for range p.limit {
		if !p.closeIdle() {
			break
		}
	}
	return p.closeErr
}
