package host

import (
	"fmt"
	"sync"

	"baton/internal/engine/machine"
	"baton/internal/mech/buffer"
)

// buffers are a machine's memory. All but find is called under the host's lock.
type buffers struct {
	pool *buffer.Pool
	skip int // bytes of a page before each buffer

	mu   sync.Mutex
	lent map[machine.Buffer]*loan
}

// A loan lasts until it is returned, and no queued data lies in it.
type loan struct {
	bytes    []byte
	pooled   []byte // nil if the pool had no room
	queued   int
	returned bool
}

func newBuffers(budget, alignedAt int) *buffers {
	const rounding = 16 // the pool counts whole pages, and a machine does not
	return &buffers{
		pool: buffer.NewPool(budget + budget/rounding),
		skip: (buffer.RoundUp(alignedAt) - alignedAt) % buffer.PageBytes,
		lent: map[machine.Buffer]*loan{},
	}
}

func (b *buffers) lend(name machine.Buffer, bytes int) {
	pooled, ok := b.pool.TryGet(b.skip + bytes)
	pages := pooled
	if !ok {
		pages = buffer.New(b.skip + bytes)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lent[name] = &loan{bytes: pages[b.skip:], pooled: pooled}
}

func (b *buffers) find(name machine.Buffer) *loan {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.lent[name]
	if l == nil {
		panic(fmt.Sprintf("buffer %d is not lent", name))
	}
	return l
}

// takeBack ends the machine's use of a buffer. It returns the bytes that stay in use.
func (b *buffers) takeBack(name machine.Buffer) (held int) {
	l := b.find(name)
	b.mu.Lock()
	delete(b.lent, name)
	b.mu.Unlock()
	if l.returned = true; l.queued > 0 {
		return len(l.bytes)
	}
	b.pool.Put(l.pooled)
	return 0
}

// unqueue ends one use of l by a connection. It returns the bytes that this frees.
func (b *buffers) unqueue(l *loan) (freed int) {
	if l.queued--; l.queued > 0 || !l.returned {
		return 0
	}
	b.pool.Put(l.pooled)
	return len(l.bytes)
}
