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
		calls      int // until it is through
	}{
		"a small part": {4096, 0, 64, 1},
		"a large part": {1 << 20, 0, 8, 1},
		"a slow disk":  {4096, 300 * time.Millisecond, 64, 16},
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
				for call := 1; call <= c.calls+2; call++ {
					began := time.Now()
					unread, err := s.LotsOf(d.ID).SpotCheck(t.Context(), time.Minute, buffer.New(d.Geometry.SealedBytes()))
					check(t, err)
					// The header's reads may need one more call.
					if took := time.Since(began); took > 2*time.Second || call != c.calls && unread != (call < c.calls) {
						t.Errorf("call %d takes %s, and leaves rows unread: %t", call, took, unread)
					}
				}
				const headerReads = 2 // with row 0
				if n := reads.Load(); n < c.rows || n > c.rows+headerReads {
					t.Errorf("it makes %d reads, want %d rows", n, c.rows)
				}
			})
		})
	}
}
