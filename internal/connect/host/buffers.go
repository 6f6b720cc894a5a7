package host

import (
	"fmt"
	"slices"
	"sync"

	"baton/internal/engine/machine"
	"baton/internal/system/buffer"
)

// buffers are a machine's memory. Every method but find is called under the host's lock.
type buffers struct {
	pool *buffer.Pool
	skip int // bytes of a page before each buffer
	// stagger is the most bytes that a buffer begins later than that. See [Config.Staggered].
	stagger int

	mu   sync.Mutex
	lent map[machine.Buffer]*loan
}

// A loan is one lent buffer. It lasts until the machine has returned it and no connection has data from it queued.
type loan struct {
	bytes    []byte
	pooled   []byte // nil if the pool had no room
	queued   int
	returned bool

	mu     sync.Mutex // held while copying
	coming []arriving // oldest first
}

// An arriving is bytes that are still in a reader's buffer (from), and have yet to be copied into a loan (to).
// Copying them under the host's lock, into memory that is in no cache, would limit all flows to the speed of one
// core.
type arriving struct{ to, from []byte }

// expect notes that from is to be copied to the offset at. from must stay valid until [loan.fill] has been called.
func (l *loan) expect(at int, from []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.coming = append(l.coming, arriving{l.bytes[at:], from})
}

// fill returns once all bytes that were expected are in their place.
func (l *loan) fill() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.coming {
		copy(a.to, a.from)
	}
	l.coming = slices.Delete(l.coming, 0, len(l.coming))
}

const cacheLineBytes = 64

func newBuffers(config Config) *buffers {
	const rounding = 16 // the pool counts whole pages, and a machine does not
	b := &buffers{
		pool: buffer.NewPool(config.BufferBytes + config.BufferBytes/rounding),
		skip: (buffer.RoundUp(config.AlignedAt) - config.AlignedAt) % buffer.PageBytes,
		lent: map[machine.Buffer]*loan{},
	}
	if config.Staggered {
		b.stagger = buffer.PageBytes - cacheLineBytes
	}
	return b
}

func (b *buffers) lend(name machine.Buffer, bytes int) {
	pooled, ok := b.pool.TryGet(b.skip + b.stagger + bytes)
	pages := pooled
	if !ok {
		pages = buffer.New(b.skip + b.stagger + bytes)
	}
	start := b.skip + int(name%machine.Buffer(b.stagger/cacheLineBytes+1))*cacheLineBytes
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lent[name] = &loan{bytes: pages[start : start+bytes], pooled: pooled}
}

// find returns the named loan, once all the bytes that it expects have been copied into it.
func (b *buffers) find(name machine.Buffer) *loan {
	l := b.lookUp(name)
	l.fill()
	return l
}

func (b *buffers) lookUp(name machine.Buffer) *loan {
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
