package output

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/system/wait"
)

// A Backlog writes results in the background, so that a reader who is busy holds up no work. It drops none.
type Backlog struct {
	to      io.Writer
	warn    func(string)
	failure atomic.Pointer[error] // the first

	mu      sync.Mutex
	written chan struct{} // closed once everything given so far is written
}

// NewBacklog returns a Backlog on the writer to. It calls warn for the first write that fails.
func NewBacklog(to io.Writer, warn func(string)) *Backlog {
	b := &Backlog{to: to, warn: warn, written: make(chan struct{})}
	close(b.written)
	return b
}

// Write never blocks.
func (b *Backlog) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	before, written, kept := b.written, make(chan struct{}), append([]byte{}, line...)
	b.written = written
	go func() {
		defer close(written)
		<-before
		if _, err := b.to.Write(kept); err != nil && b.failure.CompareAndSwap(nil, &err) {
			b.warn("not every event is printed: " + err.Error())
		}
	}()
	return len(line), nil
}

// Flush returns once all is written, or soon after ctx has ended. Its error is that of the first write that has failed.
func (b *Backlog) Flush(ctx context.Context) error {
	b.mu.Lock()
	written := b.written
	b.mu.Unlock()
	if wait.Until(ctx, written) != nil {
		select {
		case <-written:
		case <-time.After(flushTime):
		}
	}
	if failure := b.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
