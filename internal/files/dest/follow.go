package dest

import (
	"context"
	"os"
	"slices"
	"sync"

	"baton/internal/system/wait"
)

// batchBytes of whole files are finished and read back together.
const batchBytes = 512 << 20

// A follower finishes each file as soon as it is whole, while others arrive. It reports
// nothing: a file that it has not found right gets no fingerprint, and so is left to the commit.
type follower struct {
	turn wait.Mutex // is held while files are being finished
	stop func(finish bool)

	mu    sync.Mutex
	gates []gate // by entry
	queue []int
	wake  chan struct{}
}

// A gate keeps the handles for writing away from a file that is being finished.
type gate struct {
	users       int32
	whole, shut bool
}

// Follow has the files finished while others arrive, where fingerprints can vouch for them from then on.
// It must come before any write. check must know each byte by the time that it is written.
func (d *Dest) Follow(ctx context.Context, check Check) {
	if !d.clock.tells {
		return
	}
	s, f := d.stage, &d.stage.follower
	ctx, cancel := context.WithCancel(ctx)
	going, enough := context.WithCancel(ctx)
	f.wake = make(chan struct{}, 1)
	var running sync.WaitGroup
	running.Go(func() {
		for going.Err() == nil {
			if !s.followBatch(ctx, check) {
				_ = wait.Until(going, f.wake) // the loop ends on it
			}
		}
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
		if i := f.queue[0]; f.gates[i].shut {
			batch, bytes = append(batch, i), bytes+s.listing.Entries[i].Size
		}
	}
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

// arrived notes that r is written.
func (s *stage) arrived(r Range) {
	if s.written.add(r); s.follower.wake == nil {
		return
	}
	for span := range s.layout.Spans(r) {
		if i, all := span.Entry, s.rangeOf(span.Entry); s.only.Has(i) && s.written.covers(all) && (!s.borrows(i) || s.own.covers(all)) {
			s.follower.update(i, func(g *gate) { g.whole = true })
		}
	}
}

// update changes a gate, and shuts it if its file is whole and idle.
func (f *follower) update(i int, change func(*gate)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	g := &f.gates[i]
	if change(g); !g.whole || g.shut || g.users > 0 {
		return
	}
	g.shut, f.queue = true, append(f.queue, i)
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

func (f *follower) shut(i int) { f.update(i, func(g *gate) { g.shut = true }) }

// reopen lets a file be written again.
func (f *follower) reopen(i int) {
	f.turn.Lock()
	defer f.turn.Unlock()
	f.update(i, func(g *gate) { g.whole, g.shut = false, false })
}
