package fetch

import (
	"context"
	"sync"
	"time"

	"baton/internal/mech/progress"
)

const (
	// The pause after a search doubles up to the longest, so that thousands of
	// waiting recipients don't keep every relay busy.
	firstSearchPause   = 250 * time.Millisecond
	longestSearchPause = 10 * time.Second
	// refreshEvery keeps up with repair during a download of many hours.
	refreshEvery = 5 * time.Minute
)

// A searcher looks for holders when asked, one search at a time.
type searcher struct {
	relays  Relays
	holders *directory
	wake    chan struct{}
	first   chan struct{} // closed by the first answer, or the end of the first search

	mu   sync.Mutex
	next *search
}

// A search is shared by all who asked before it began.
type search struct {
	wide bool
	done chan struct{}
	err  error
}

func newSearcher(relays Relays, holders *directory) *searcher {
	s := &searcher{relays: relays, holders: holders, wake: make(chan struct{}, 1), first: make(chan struct{})}
	s.ask(false)
	return s
}

// ask returns a search that has not begun yet.
func (s *searcher) ask(wide bool) *search {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = &search{done: make(chan struct{})}
		s.wake <- struct{}{}
	}
	s.next.wide = s.next.wide || wide
	return s.next
}

// ready waits until there is a point in asking for pieces.
func (s *searcher) ready(ctx context.Context) error { return progress.Until(ctx, s.first) }

func (s *searcher) run(ctx context.Context) {
	answered := sync.OnceFunc(func() { close(s.first) })
	for pause := firstSearchPause; s.awaitNeed(ctx); pause = min(2*pause, longestSearchPause) {
		s.mu.Lock()
		current := s.next
		s.next = nil
		s.mu.Unlock()
		current.err = s.relays.Find(ctx, current.wide, func(found Holders) {
			s.holders.add(found)
			answered()
		})
		answered()
		close(current.done)
		_ = progress.Sleep(ctx, pause) // the loop's condition sees the end of ctx
	}
}

func (s *searcher) awaitNeed(ctx context.Context) bool {
	refresh := time.AfterFunc(refreshEvery, func() { s.ask(false) })
	defer refresh.Stop()
	return progress.Until(ctx, s.wake) == nil && ctx.Err() == nil
}
