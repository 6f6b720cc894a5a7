package lotstore_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/lab/kit/lotkit"
	"baton/internal/system/buffer"
)

func TestASpotCheckIsBoundedInBytesAndTimeAndServesSeveralAskers(t *testing.T) {
	for name, c := range map[string]struct {
		pieceBytes int
		pause      time.Duration // before each read
		rows       int64
	}{
		"a small part": {4096, 0, 64},
		"a large part": {1 << 20, 0, 8},
		"a slow disk":  {4096, 300 * time.Millisecond, 4},
	} {
		t.Run(name, func(t *testing.T) {
			w, disk := lotkit.NewWorld(1, 1), lotkit.NewDisk()
			d := w.NewDelivery(lotkit.Shape(1, 1, 64, c.pieceBytes), 1)
			synctest.Test(t, func(t *testing.T) {
				s := open(t, w, disk, 1<<30)
				check(t, upload(t, s, d, 0))
				var reads atomic.Int64
				disk.Before(func(op lotkit.Op, _ string) error {
					if op == lotkit.Read {
						reads.Add(1)
						time.Sleep(c.pause)
					}
					return nil
				})
				for range 2 {
					check(t, s.Shelf(d.ID).SpotCheck(t.Context(), time.Minute, buffer.New(d.Geometry.SealedBytes())))
				}
				const headerReads = 2 // with row 0
				if n := reads.Load(); n < c.rows || n > c.rows+headerReads {
					t.Errorf("it makes %d reads, want %d rows", n, c.rows)
				}
			})
		})
	}
}
