package relay_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"baton/internal/lab/kit/lotkit"
)

func TestAnAnnouncementThatCannotBeMadeIsTriedAgain(t *testing.T) {
	t.Parallel()
	r, disk := newRig(t, 60), lotkit.NewDisk()
	a := r.add(disk)
	p := r.parcel(2, 1, 2, 4096, 1)
	p.store(0, a)
	a.stop()
	var failures atomic.Int64
	disk.Before(func(op lotkit.Op, name string) error {
		if op == lotkit.Open && name != "probe" && failures.Add(1) <= 2 {
			return syscall.EMFILE
		}
		return nil
	})
	a.start()
	eventually(t, "the relay, which is its own keeper, hears of the delivery", func() bool { return a.status().Kept == 1 })
}
