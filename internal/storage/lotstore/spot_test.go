package lotstore_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/lab/kit/lotkit"
	"baton/internal/system/buffer"
)

func TestASpotCheckGivesUpOnASlowDiskAndNotForAStall(t *testing.T) {
	for name, c := range map[string]struct {
		pieceBytes int
		pauses     []time.Duration // before the first reads
		later      time.Duration
		whole      bool
	}{
		"stalls in a small part": {4096, []time.Duration{time.Second, time.Second}, 0, true},
		"a stall in a large one": {1 << 20, []time.Duration{0, 0, 0, 0, 0, 0, 0, 3 * time.Second}, 0, true},
		"a slow disk":            {1 << 20, nil, 300 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			const rows = 64
			w, disk := lotkit.NewWorld(1, 1), lotkit.NewDisk()
			d := w.NewDelivery(lotkit.Shape(1, 1, rows, c.pieceBytes), 1)
			synctest.Test(t, func(t *testing.T) {
				s := open(t, w, disk, 1<<30)
				check(t, upload(t, s, d, 0))
				var reads atomic.Int64
				disk.Before(func(op lotkit.Op, _ string) error {
					if op != lotkit.Read {
						return nil
					} else if n := int(reads.Add(1)); n <= len(c.pauses) {
						time.Sleep(c.pauses[n-1])
					}
					time.Sleep(c.later)
					return nil
				})
				began, sealed := time.Now(), buffer.New(d.Geometry.SealedBytes())
				more, err := s.Shelf(d.ID).SpotCheck(t.Context(), time.Minute, false, sealed)
				for err == nil && more {
					more, err = s.Shelf(d.ID).SpotCheck(t.Context(), time.Minute, true, sealed)
				}
				if check(t, err); reads.Load() >= rows != c.whole || time.Since(began) >= 4*time.Second {
					t.Errorf("it makes %d reads for %d rows, in %s", reads.Load(), rows, time.Since(began))
				}
			})
		})
	}
}
