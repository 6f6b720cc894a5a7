package dest

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// flushEvery leaves the commit only a second's writes to sync, instead of the system's half minute.
	flushEvery = time.Second
	// othersBytes is the most of other programs' writes that a flush will wait for.
	othersBytes = 64 << 20
)

// A flusher syncs a folder's files while more arrive. It vouches for nothing: it has
// a handle of its own, so every failed write is still reported to the commit.
type flusher struct {
	cached atomic.Int64 // bytes written through the page cache since the last flush
	stop   func()
}

func (s *stage) startFlusher() {
	if !s.volume.isLocal(s.area.dirPath) || len(s.listing.Entries) == 1 {
		return
	}
	dir, err := s.area.dir.Open(".")
	if err != nil {
		return
	}
	stopped := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		defer dir.Close()
		for {
			select {
			case <-stopped:
				return
			case <-time.After(flushEvery):
			}
			if own := s.flusher.cached.Load(); own > 0 && (disk{}).unwrittenBytes()-own < othersBytes {
				s.flusher.cached.Add(-own)
				_ = disk{}.syncAll(dir)
			}
		}
	})
	s.flusher.stop = sync.OnceFunc(func() {
		close(stopped)
		running.Wait()
	})
}
