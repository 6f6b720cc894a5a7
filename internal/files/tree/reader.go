package tree

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// readDepth is how many reads may be under way at once, however many cores there are.
	readDepth = MaxFiles
	// firstLead lets single reads seek a few times, unless that is much of a row's time.
	// mostLead bounds how long they go on once they are the slower way.
	firstLead, mostLead = 60 * time.Millisecond, time.Second
	// The quicker way is kept for some rows before the other is tried, and longer after each win.
	// Single reads start with more, since a row of many costs a disk most of a second, and a try costs a share only firstLead.
	// For the same reason, many reads are kept for few rows.
	firstSingly, longestSingly, longestMany = 16, 1024, 16
)

// A Reader decides how many pieces of a row are read at once. A spinning disk is quickest with one at a
// time, in order, and a share with many. Nothing but the rate tells them apart. So it times a row with many,
// and then goes on with one for as long as that keeps up. Its zero value is ready.
type Reader struct {
	mu   sync.Mutex    // held for a row, so that two don't make a disk seek between them
	pace time.Duration // for a piece, with many reads at once
	lead time.Duration // of single reads over that pace
	// singly is how many of the next rows have single reads. Below 0, it counts rows with many, before one that is timed.
	singly             int
	singlyRun, manyRun int // the rows that each way gets when it next wins
}

// Row calls do for the n pieces of a row, in order and side by side. do calls
// hasRead once it has its bytes, and may then work on them.
func (r *Reader) Row(n int, do func(i int, hasRead func()) error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.singly != 0 || n <= readDepth {
		return r.read(n, do)
	}
	// One round of many reads is enough to time them, and a whole row would cost a disk over a second.
	if err := r.read(readDepth, do); err != nil {
		return err
	}
	return r.read(n-readDepth, func(i int, hasRead func()) error { return do(readDepth+i, hasRead) })
}

func (r *Reader) read(n int, do func(i int, hasRead func()) error) error {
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
func (r *Reader) learn(took time.Duration, pieces int, widened bool) {
	switch {
	case r.singly < 0:
		r.singly++
	case r.singly == 0:
		r.singly, r.pace, r.lead = max(r.singlyRun, firstSingly), took/time.Duration(pieces), min(firstLead, took/8)
		r.singlyRun = min(8*r.singly, longestSingly)
	case widened:
		r.singly, r.singlyRun, r.manyRun = -r.manyRun, 0, min(max(2*r.manyRun, 1), longestMany)
	default:
		gain := time.Duration(pieces)*r.pace - took
		if r.singly, r.lead = r.singly-1, min(r.lead+gain, mostLead); gain > 0 {
			r.manyRun = 0
		}
	}
}
