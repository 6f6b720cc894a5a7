package turns

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAddressesTakeTurnsAndSoDoTheKeysAtEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := NewQueue(1, time.Minute)
		served := make(chan string, 8)
		for caller := range strings.FieldsSeq("z0 a1 a1 a1 a1 a2 b3 c4") {
			go func() {
				if _, err := line.Wait(t.Context(), caller[:1], caller[1:]); err == nil {
					served <- caller
				}
			}()
			synctest.Wait()
		}
		for i, want := range strings.Fields("z0 a1 b3 c4 a2 a1 a1 a1") {
			if got := <-served; got != want {
				t.Errorf("turn %d went to %s, not to %s", i, got, want)
			}
		}
	})
}

func TestAFloodIsToldBusyWhileAnotherCallerIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood, timeout = 100, 10*leastTurn + leastTurn/2
		line, began := NewQueue(1, timeout), time.Now()
		errs := make(chan error, flood)
		for range flood {
			go func() {
				_, err := line.Wait(t.Context(), "flood")
				errs <- err
			}()
		}
		synctest.Wait()
		if _, err := line.Wait(t.Context(), "other"); err != nil || time.Since(began) != 2*leastTurn {
			t.Errorf("the other caller waited for %v: %v", time.Since(began), err)
		}
		busy := 0
		for range flood {
			if errors.Is(<-errs, ErrBusy) {
				busy++
			}
		}
		if busy != flood-10 || time.Since(began) != timeout {
			t.Errorf("%d were told busy after %v", busy, time.Since(began))
		}
		if left := len(line.waiting.named); left != 0 {
			t.Errorf("%d groups are left in the line", left)
		}
	})
}

func TestACallerWhoLeavesTakesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line, began := NewQueue(1, time.Minute), time.Now()
		end, _ := line.Wait(t.Context(), "first")
		gone, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := line.Wait(gone, "second"); !errors.Is(err, context.Canceled) {
			t.Errorf("a caller who left got %v", err)
		}
		end()
		if _, err := line.Wait(t.Context(), "third"); err != nil || time.Since(began) != 0 {
			t.Errorf("the next caller waited for %v: %v", time.Since(began), err)
		}
	})
}

func TestALineWithCPUToSpareWidens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, most = 2000, 8
		line, began := NewQueue(most, time.Minute), time.Now()
		var all sync.WaitGroup
		for range callers {
			all.Go(func() { _, _ = line.Wait(t.Context(), "") })
		}
		all.Wait()
		if took, least := time.Since(began), callers/most*leastTurn; took < least || took > least+3*widenEvery {
			t.Errorf("they took %v, where the whole width takes %v", took, least)
		}
	})
}

// The work takes several steps, as a query does. A slower machine makes the steps longer, and lets no more begin.
func TestWorkThatIsShortOfCPUBeginsOnlyAsEarlierWorkEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callers, steps = 40, 3
	line := NewQueue(1, time.Hour)
	var all sync.WaitGroup
	var mu sync.Mutex
	var inProgress, most int
	count := func(change int) {
		mu.Lock()
		defer mu.Unlock()
		inProgress += change
		most = max(most, inProgress)
	}
	for range callers {
		all.Go(func() {
			_, _ = line.Wait(t.Context(), "")
			count(1)
			defer count(-1)
			for range steps {
				for began := time.Now(); time.Since(began) < 2*leastTurn; {
					count(0)
				}
				runtime.Gosched()
			}
		})
	}
	if all.Wait(); most > 4*steps {
		t.Errorf("%d of %d callers were at work at once", most, callers)
	}
}
