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
	// firstLead is the head start that reading one piece at a time gets when it is tried. It allows a few seeks,
	// unless that is much of a row's time. mostLead bounds how long single reads go on once they have become the
	// slower method.
	firstLead, mostLead = 60 * time.Millisecond, time.Second
	// The faster method is kept for some rows before the other is tried again, and for longer after each win. Single
	// reads start with more rows, since trying many reads costs a spinning disk most of a second, while trying
	// single reads costs a share only firstLead. For the same reason, many reads are kept for only a few rows.
	firstSingly, longestSingly, longestMany = 16, 1024, 16
)

// A Reader decides how many pieces of a row are read at once. A spinning disk is fastest with one read at a time, in
// order, and a network share with many at once. Only the rate tells the two apart. So a Reader times a row with many
// reads, and then uses single reads for as long as they keep up. Its zero value is ready.
type Reader struct {
	mu   sync.Mutex    // held for a row, so that two don't make a disk seek between them
	pace time.Duration // what a single read may take for a piece, and still count as the better way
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
	var next, read, took atomic.Int64
	var widened atomic.Pointer[lap]
	widen := func() {
		if widened.CompareAndSwap(nil, &lap{read.Load(), time.Since(began)}) {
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
					if done := read.Add(1); widened.Load() == nil {
						late.Reset(due(done + 1))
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
	r.learn(lap{read.Load(), time.Duration(took.Load())}, widened.Load())
	return err
}

// A lap is some pieces, and how long their reads took.
type lap struct {
	pieces int64
	took   time.Duration
}

// learn records how long a row took. If the row switched to many reads midway, widened is the part before the
// switch.
func (r *Reader) learn(row lap, widened *lap) {
	switch {
	case r.singly < 0 && row.took <= 2*time.Duration(row.pieces)*r.pace: // or else the reads have left some cache
		r.singly++
	case r.singly <= 0:
		r.trySingly(row)
	case widened == nil:
		gain := time.Duration(row.pieces)*r.pace - row.took
		if r.singly, r.lead = r.singly-1, min(r.lead+gain, mostLead); gain > 0 {
			r.manyRun = 0
		}
	default:
		r.singlyRun = 0
		rest := lap{row.pieces - widened.pieces, row.took - widened.took}
		if rest.pieces >= readDepth/2 && rest.took > time.Duration(rest.pieces)*r.pace { // many were late too
			r.trySingly(rest)
		} else {
			r.singly, r.manyRun = -r.manyRun, min(max(2*r.manyRun, 1), longestMany)
		}
	}
}

// trySingly sets the pace that single reads must keep, from a lap with many reads at once. Many reads must be
// clearly faster to win, since the same disk varies from row to row. One fast lap does not undo a slow one: it may
// have come from a cache, and the next may come from the disk again.
func (r *Reader) trySingly(many lap) {
	pace := many.took / time.Duration(max(many.pieces, 1)) * 5 / 4
	if r.pace = max(pace, r.pace/2); r.pace > pace { // it is timed again soon
		r.singlyRun = 0
	}
	r.singly, r.lead = max(r.singlyRun, firstSingly), min(firstLead, 3*r.pace)
	r.singlyRun = min(8*r.singly, longestSingly)
}
