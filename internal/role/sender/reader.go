package sender

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/files/tree"
)

const (
	// readDepth is how many reads may be under way at once, however many cores there are.
	readDepth = tree.MaxFiles
	// leastLead lets a single read seek twice. mostLead bounds how long it may go on once it is the slower way.
	leastLead, mostLead = 30 * time.Millisecond, time.Second
	// A way of reading is kept for leastRun rows before the other is tried. Each time that single
	// reads win again they are kept for four times as many, up to mostRun.
	leastRun, mostRun = 8, 128
)

// A reader decides how many pieces of a row are read at once. A spinning disk is quickest with one at a
// time, in order, and a share with many. Nothing but the rate tells them apart. So it times a row with many,
// and then goes on with one for as long as that keeps up. Its zero value is ready.
type reader struct {
	mu   sync.Mutex    // held for a row, so that two don't make a disk seek between them
	pace time.Duration // for a piece, with many reads at once
	lead time.Duration // of single reads over that pace
	// So many of the next rows have single reads. Below 0, it counts those that have many, after the next.
	singly, run int
}

// row calls do for the n pieces of a row, in order and side by side. do calls
// hasRead once it has its bytes, and may then work on them.
func (r *reader) row(n int, do func(i int, hasRead func()) error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	turns, began := make(chan struct{}, readDepth), time.Now()
	var widened atomic.Bool
	widen := func() {
		if !widened.Swap(true) {
			for range readDepth - 1 {
				turns <- struct{}{}
			}
		}
	}
	turns <- struct{}{}
	due := func(pieces int64) time.Duration { return max(r.lead+time.Duration(pieces)*r.pace-time.Since(began), 1) }
	late := time.AfterFunc(due(1), widen)
	defer late.Stop()
	if r.singly <= 0 {
		widen()
	}

	var next, read, took atomic.Int64
	var group errgroup.Group
	for range min(readDepth, n) {
		group.Go(func() error {
			for range turns {
				i := int(next.Add(1)) - 1
				if i >= n {
					turns <- struct{}{}
					break
				}
				hasRead := sync.OnceFunc(func() {
					took.Store(int64(time.Since(began)))
					if !widened.Load() {
						late.Reset(due(read.Add(1) + 1))
					}
					turns <- struct{}{}
				})
				err := do(i, hasRead)
				if hasRead(); err != nil {
					next.Store(int64(n))
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	r.learn(time.Duration(took.Load()), n, widened.Load())
	return err
}

// learn takes how long the reads of a row took.
func (r *reader) learn(took time.Duration, pieces int, widened bool) {
	switch {
	case r.singly < 0:
		r.singly++
	case r.singly == 0:
		r.run = min(max(4*r.run, leastRun), mostRun)
		r.singly, r.pace, r.lead = r.run, took/time.Duration(pieces), leastLead
	case widened:
		r.singly, r.run = -leastRun, 0
	default:
		r.singly, r.lead = r.singly-1, min(r.lead+time.Duration(pieces)*r.pace-took, mostLead)
	}
}
