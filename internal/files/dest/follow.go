package dest

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"baton/internal/system/wait"
)

const (
	// batchBytes of whole files are finished and read back together.
	batchBytes = 512 << 20
	// lagBytes of small files may wait for the follower before the writers are held back, so that it finds them in
	// the page cache. On a spinning disk each would otherwise cost a seek. A file takes about entryBytes of the
	// cache besides its own bytes.
	lagBytes, entryBytes = 48 << 20, 6 << 10
)

// A follower finishes each file as soon as it is whole, while other files arrive: it sets the file's time and
// mode, and reads it back if need be. It reports nothing: a file that it has not found right gets no fingerprint,
// and so is left to the commit.
type follower struct {
	turn wait.Mutex // is held while files are being finished
	stop func(finish bool)

	mu    sync.Mutex
	gates []gate // by entry
	queue []int
	wake  chan struct{}
	lag   int64 // the weight of the queue
	ended bool
	moved sync.Cond // signals a change of lag or ended, and that a shut gate has lost a user
}

// A gate keeps the handles for writing away from a file that is being finished.
type gate struct {
	users       int32
	weight      int32 // what a small file takes of the cache
	whole, shut bool
}

// Follow starts to finish whole files while others arrive, if fingerprints can vouch for them from then on. It
// must be called before any write. check must be able to verify each byte by the time that it is written.
func (d *Dest) Follow(ctx context.Context, check Check) {
	if !d.clock.tells {
		return
	}
	s, f := d.stage, &d.stage.follower
	ctx, cancel := context.WithCancel(ctx)
	going, enough := context.WithCancel(ctx)
	f.wake, s.small.byEntry = make(chan struct{}, 1), map[int][]writeSum{}
	var running sync.WaitGroup
	running.Go(func() {
		for going.Err() == nil {
			if !s.followBatch(ctx, check) {
				_ = wait.Until(going, f.wake) // the loop ends on it
			}
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.ended = true
		f.moved.Broadcast()
	})
	f.stop = func(finish bool) {
		defer cancel()
		if enough(); !finish {
			cancel()
		}
		running.Wait()
	}
}

func (s *stage) followBatch(ctx context.Context, check Check) (worked bool) {
	f := &s.follower
	f.turn.Lock()
	defer f.turn.Unlock()
	var batch []int
	f.mu.Lock()
	for bytes := int64(0); len(f.queue) > 0 && bytes < batchBytes; f.queue = f.queue[1:] {
		i := f.queue[0]
		if f.lag -= int64(f.gates[i].weight); f.gates[i].shut {
			batch, bytes = append(batch, i), bytes+s.listing.Entries[i].Size
		}
	}
	f.moved.Broadcast()
	f.mu.Unlock()
	if len(batch) == 0 {
		return false
	}
	slices.Sort(batch)
	unread, err := s.finishFiles(ctx, slices.Compact(batch), true)
	if err == nil {
		err = s.readBack(ctx, unread, check)
	} else {
		unread = batch
	}
	if err != nil {
		for _, i := range unread {
			s.prints[i] = fingerprint{}
		}
	}
	return true
}

// arrived notes that r is written, and waits while the follower is far behind.
func (s *stage) arrived(r Range) {
	f := &s.follower
	if s.written.Add(r); f.wake == nil {
		return
	}
	for span := range s.layout.Spans(r) {
		if i, all := span.Entry, s.rangeOf(span.Entry); s.only.Has(i) && s.written.Covers(all) && (!s.borrows(i) || s.own.Covers(all)) {
			f.update(i, func(g *gate) {
				if g.whole = true; s.small.suit(all.Length) {
					g.weight = int32(all.Length + entryBytes)
				}
			})
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.lag > lagBytes*int64(1+s.clock.tick/(100*time.Millisecond)) && !f.ended { // each batch waits for a tick
		f.moved.Wait()
	}
}

// update changes a gate, and shuts it if its file is whole and idle.
func (f *follower) update(i int, change func(*gate)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	g := &f.gates[i]
	if change(g); g.shut {
		f.moved.Broadcast()
	}
	if !g.whole || g.shut || g.users > 0 {
		return
	}
	g.shut, f.queue, f.lag = true, append(f.queue, i), f.lag+int64(g.weight)
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// useOpen calls use with entry i's handle for writing, unless its gate is shut.
func (s *stage) useOpen(i int, use func(*stagedFile) error) (open bool, _ error) {
	s.follower.update(i, func(g *gate) {
		if open = !g.shut; open {
			g.users++
		}
	})
	if !open {
		return false, nil
	}
	defer s.follower.update(i, func(g *gate) { g.users-- })
	return true, s.files.Use(i, use)
}

// useAny calls use with a handle of entry i, which must not be written to.
func (s *stage) useAny(i int, use func(*os.File) error) error {
	if open, err := s.useOpen(i, func(f *stagedFile) error { return use(f.File) }); open {
		return err
	}
	return s.tree.Use(i, use)
}

// shut shuts a file's gate, and waits until its last user has left.
func (f *follower) shut(i int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.gates[i].shut = true; f.gates[i].users > 0; {
		f.moved.Wait()
	}
}

// reopen lets a file be written again.
func (f *follower) reopen(i int) {
	f.turn.Lock()
	defer f.turn.Unlock()
	f.update(i, func(g *gate) { g.whole, g.shut = false, false })
}
