package download_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
	"baton/internal/lab/kit/long"
)

// A stopwatch times a machine's steps.
type stopwatch struct {
	machine.Machine
	steps []time.Duration
}

func (w *stopwatch) Step(now time.Time, event machine.Event, out *machine.Effects) {
	began := time.Now()
	w.Machine.Step(now, event, out)
	w.steps = append(w.steps, time.Since(began))
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// It fetches the first of 350 stripes, and goes on into the second. With -v it shows how long steps take.
func TestAHugePackageTakesLittleMemory(t *testing.T) {
	long.Only(t)
	r := newRig(t, planned(t, 6e12), 2000, near)
	r.setLine(4000*mbit, 0)
	r.wanted = download.Between(r.g.ListingPieces(), r.g.Pieces())
	w := &stopwatch{Machine: r.newMachine(true)}
	r.user.Start(w, r.do)
	if err := r.Run(5*time.Minute, func() bool { return len(r.got) > r.g.Data*(r.g.StripeRows+8) }); err != nil {
		t.Fatal(err)
	}
	memory := heapBytes()
	w.Machine = nil
	if memory -= heapBytes(); memory > 24<<20 || r.user.PeakMemory > tuning.DownloadBytes {
		t.Errorf("the machine has %d bytes, and %d in buffers", memory, r.user.PeakMemory)
	}
	slices.Sort(w.steps)
	n := len(w.steps)
	t.Logf("%d bytes; %d steps of %v at the median, %v at p99.9 and %v at most", memory, n, w.steps[n/2], w.steps[n-n/1000], w.steps[n-1])
}
