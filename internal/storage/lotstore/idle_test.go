package lotstore_test

import (
	"testing"

	"baton/internal/lab/kit/lotkit"
)

func TestAnIdleStoreLetsItsDiskSleep(t *testing.T) {
	w, disk := lotkit.NewWorld(4, 1), lotkit.NewDisk()
	s := open(t, w, disk, 1<<30)
	check(t, upload(t, s, w.NewDelivery(lotkit.Shape(2, 1, 1, 4096), 1), 0))
	s.Probe()
	disk.Before(func(op lotkit.Op, name string) error {
		if op != lotkit.Present {
			t.Errorf("an idle store does this: %s %s", op, name)
		}
		return nil
	})
	s.Probe()
	disk.Before(nil)
}
