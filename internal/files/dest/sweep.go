package dest

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"baton/internal/core/listing"
)

const (
	// runBytes is the size of a run. A spinning disk takes five times as long to write it as to seek.
	runBytes = 8 << 20
	// backlogBytes is how many bytes of whole runs may wait for the disk before the writers are held back. It is
	// more than a band, whose runs all become whole at once.
	backlogBytes = 320 << 20
	// gappedBytes is how many bytes may wait in runs that still lack pieces. That is two bands of a download.
	gappedBytes = 512 << 20
	// Files under tinyFileBytes reach the disk faster all together.
	tinyFileBytes = 16 << 10
	// A disk that writes judgedBytes at fastDisk bytes a second is not a spinning disk. Direct writes to it are
	// twice as fast as cached ones, and writing in order gains nothing.
	judgedBytes, fastDisk = 128 << 20, 400e6
)

// A sweep writes the files back to the disk in order. Pieces arrive in any order, and written at once each would
// cost a seek. So they wait in the page cache until a run of the contents is whole. A small file gets its place on
// the disk only then, so whoever reads the files later finds them in order too.
type sweep struct {
	stage   *stage
	running sync.WaitGroup

	mu       sync.Mutex
	changed  sync.Cond
	gapped   map[int64]int64 // the bytes that each run has so far
	gappedBy int64           // their sum
	whole    []int64         // runs, in order
	stopping bool
	err      error
}

// leastSwept returns the size of the smallest files that are worth a sweep's calls.
func (s *stage) leastSwept() int64 {
	if !s.syncAllReports { // each is synced by itself, as on a share
		return largeFileBytes
	}
	return tinyFileBytes
}

func (s *stage) sweeps(i int) bool { return s.listing.Entries[i].Size >= s.sweptBytes }

func startSweep(s *stage) *sweep {
	w := &sweep{stage: s, gapped: map[int64]int64{}}
	w.changed.L = &w.mu
	w.running.Go(w.run)
	return w
}

// wrote notes a write to the contents, and waits while the disk is far behind. It returns the error of any earlier write.
func (w *sweep) wrote(r Range) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for off, end := r.Off, r.Off+r.Length; off < end; {
		run := off / runBytes
		bytes := min(end, (run+1)*runBytes) - off
		off, w.gappedBy = off+bytes, w.gappedBy+bytes
		if w.gapped[run] += bytes; w.gapped[run] >= runBytes {
			w.queue(run)
		}
	}
	for w.gappedBy > gappedBytes { // a slow lot costs only a seek
		w.queue(slices.Min(slices.Collect(maps.Keys(w.gapped))))
	}
	for int64(len(w.whole))*runBytes > backlogBytes && w.err == nil {
		w.changed.Wait()
	}
	return w.err
}

func (w *sweep) queue(run int64) {
	w.gappedBy -= w.gapped[run]
	delete(w.gapped, run)
	if at, queued := slices.BinarySearch(w.whole, run); !queued {
		w.whole = slices.Insert(w.whole, at, run)
	}
	w.changed.Broadcast()
}

// next waits for a whole run. Like an elevator, it takes the first run after last, or else the lowest.
func (w *sweep) next(last int64) (run int64, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.whole) == 0 && !w.stopping {
		w.changed.Wait()
	}
	if len(w.whole) == 0 {
		return 0, false
	}
	at, _ := slices.BinarySearch(w.whole, last)
	at %= len(w.whole)
	run = w.whole[at]
	w.whole = slices.Delete(w.whole, at, at+1)
	w.changed.Broadcast()
	return run, true
}

// run keeps two runs on their way to the disk.
func (w *sweep) run() {
	since := time.Now()
	for last, count := int64(-1), int64(1); ; count++ {
		run, ok := w.next(last)
		if !ok {
			return
		}
		err := w.writeBack(run, false)
		if last >= 0 {
			err = cmp.Or(err, w.writeBack(last, true))
		}
		if err != nil {
			w.mu.Lock()
			w.err = cmp.Or(w.err, err)
			w.changed.Broadcast()
			w.mu.Unlock()
		}
		if last = run; count%(judgedBytes/runBytes) == 0 {
			w.stage.fast.Store(judgedBytes/time.Since(since).Seconds() > fastDisk)
			since = time.Now()
		}
	}
}

func (w *sweep) writeBack(run int64, wait bool) error {
	s, off := w.stage, run*runBytes
	spans := slices.Collect(s.layout.Spans(Range{Off: off, Length: min(runBytes, s.layout[len(s.layout)-1]-off)}))
	spans = slices.DeleteFunc(spans, func(span listing.Span) bool { return !s.sweeps(span.Entry) || !s.made[span.Entry].Load() })
	for at, span := range spans {
		if wait && at < len(spans)-1 && s.listing.Entries[span.Entry].Size < largeFileBytes { // the last file tells when they are done
			continue
		}
		err := s.useAny(span.Entry, func(f *os.File) error { return s.volume.writeBack(f, span.FileOff, span.To-span.From, wait) })
		if err != nil && !unsupported(err) && !errors.Is(err, fs.ErrNotExist) { // the commit finds a file that is missing
			return s.failure("write", span.Entry, err)
		}
	}
	return nil
}

// stop ends the sweep. If finish is set, it waits until all that was written is on its way to the disk. It returns
// the first failed write, which the system reports only once.
func (w *sweep) stop(finish bool) error {
	w.mu.Lock()
	for run := range w.gapped {
		w.queue(run)
	}
	if w.stopping = true; !finish {
		w.whole = nil
	}
	w.changed.Broadcast()
	w.mu.Unlock()
	w.running.Wait()
	return w.err
}
