package output

import (
	"context"
	"io"
	"sync"
	"time"

	"baton/internal/system/wait"
)

// A Backlog writes results in the background, so that a reader who is busy holds up no work. It drops none.
type Backlog struct {
	to io.Writer

	mu      sync.Mutex
	written chan struct{} // closed once all that was given so far is
}

// NewBacklog returns one that writes to to, and takes no notice of its failures.
func NewBacklog(to io.Writer) *Backlog {
	b := &Backlog{to: to, written: make(chan struct{})}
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
		_, _ = b.to.Write(kept)
	}()
	return len(line), nil
}

// Flush returns once all is written, or soon after ctx has ended.
func (b *Backlog) Flush(ctx context.Context) {
	b.mu.Lock()
	written := b.written
	b.mu.Unlock()
	if wait.Until(ctx, written) != nil {
		select {
		case <-written:
		case <-time.After(flushTime):
		}
	}
}
