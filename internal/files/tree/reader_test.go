package tree_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/files/tree"
	"baton/internal/lab/kit/treetest"
)

// A device reads a piece, in the test's own time.
type device func()

// spinning takes 6 ms for a piece, and as much again if another read waits beside it.
func spinning() device {
	head, waiting := make(chan struct{}, 1), new(atomic.Int64)
	return func() {
		waiting.Add(1)
		head <- struct{}{}
		time.Sleep(time.Duration(min(waiting.Load(), 2)) * 6 * time.Millisecond)
		waiting.Add(-1)
		<-head
	}
}

func share(trip time.Duration) device { return func() { time.Sleep(trip) } }

func TestAReaderFindsTheQuickerWayAlsoWhenThatChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows, pieces = 1000, 64
		var r tree.Reader
		for _, c := range []struct {
			name  string
			read  device
			least time.Duration // for a piece
		}{
			{"a disk", spinning(), 6 * time.Millisecond},
			{"small files on a share", share(400 * time.Millisecond), 400 * time.Millisecond / tree.MaxFiles},
			{"large files on it", share(160 * time.Millisecond), 160 * time.Millisecond / tree.MaxFiles},
			{"the disk again", spinning(), 6 * time.Millisecond},
		} {
			began := time.Now()
			for range rows {
				var mu sync.Mutex
				seen := map[int]bool{}
				treetest.Must(t, r.Row(pieces, func(i int, hasRead func()) error {
					c.read()
					hasRead()
					time.Sleep(time.Millisecond)
					mu.Lock()
					defer mu.Unlock()
					seen[i] = true
					return nil
				}))
				if len(seen) != pieces {
					t.Fatalf("%s: %d pieces were read", c.name, len(seen))
				}
			}
			if share := float64(rows*pieces*c.least) / float64(time.Since(began)); share < 0.95 {
				t.Errorf("%s is read at %.2f of its rate", c.name, share)
			}
		}
	})
}

// A share's server has only some of the files that were just written to it in its cache.
func TestAReaderKeepsToSingleReadsWhereACacheServesSomeRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rounds, pieces, cached = 200, 32, 200 * time.Microsecond
		var r tree.Reader
		began := time.Now()
		for range rounds {
			for _, read := range []device{share(cached), share(cached), spinning()} {
				treetest.Must(t, r.Row(pieces, func(int, func()) error {
					read()
					return nil
				}))
			}
		}
		if share := float64(rounds*pieces*(2*cached+6*time.Millisecond)) / float64(time.Since(began)); share < 0.9 {
			t.Errorf("it reads at %.2f of the rate of single reads", share)
		}
	})
}

func TestAReaderStopsAtAnError(t *testing.T) {
	var r tree.Reader
	broken := errors.New("broken")
	for range 3 { // both ways of reading
		if err := r.Row(64, func(int, func()) error { return broken }); !errors.Is(err, broken) {
			t.Fatal(err)
		}
	}
}
