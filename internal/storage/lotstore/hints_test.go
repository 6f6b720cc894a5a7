package lotstore_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"baton/internal/lab/kit/lotkit"
)

func TestAStartSignsForManyLotsWithoutReadingThem(t *testing.T) {
	w, disk := lotkit.NewWorld(3, 1), lotkit.NewDisk()
	d, first := w.NewDelivery(lotkit.Shape(64, 6, 1, 4096), 1), open(t, w, disk, 1<<30)
	for lot := range 70 {
		if check(t, upload(t, first, d, lot)); lot == 67 {
			first.Probe()
		}
	}
	want, err := first.LotsOf(d.ID).Record()
	check(t, err)
	start := func(t *testing.T, disk *lotkit.Disk) (headersRead int64) {
		var opened atomic.Int64
		disk.Before(func(op lotkit.Op, name string) error {
			if op == lotkit.Open && strings.HasSuffix(name, ".lot") {
				opened.Add(1)
			}
			return nil
		})
		got, err := open(t, w, disk, 1<<30).LotsOf(d.ID).Record()
		if check(t, err); got.Seq == 0 || !got.Lots.Equal(want.Lots) || got.Roots != want.Roots {
			t.Errorf("the record is %+v, and was %+v", got, want)
		}
		return opened.Load()
	}

	t.Run("it reads only the lots that came after the list", func(t *testing.T) {
		if opens := start(t, disk.Kill()); opens > 2*2 { // a long header takes two
			t.Errorf("it opened lots %d times", opens)
		}
	})
	t.Run("a damaged list gives no wrong root", func(t *testing.T) {
		for _, damage := range []func([]byte) []byte{
			func(data []byte) []byte { data[20]++; return data },
			func(data []byte) []byte { data[0] = 0xff; return data },
			func(data []byte) []byte { return data[:100] },
			func([]byte) []byte { return nil },
		} {
			damaged := disk.Kill()
			damaged.Edit("roots", damage)
			start(t, damaged)
		}
	})
	t.Run("damaged lots are withdrawn", func(t *testing.T) {
		damaged := disk.Kill()
		damaged.Edit(fileOf(t, disk, d, 1), func(data []byte) []byte { return data[:4096] })
		damaged.Edit(fileOf(t, disk, d, 2), func(data []byte) []byte { data[100]++; return data })
		s := open(t, w, damaged, 1<<30)
		if signedLots(t, s, d).Has(1) {
			t.Error("it signs for a lot that is cut short")
		}
		for s.CheckHeader() {
			continue
		}
		if lots := signedLots(t, s, d); lots.Has(2) || lots.Len() != 68 {
			t.Errorf("after the headers were checked it signs for %v", lots)
		}
	})
	t.Run("an empty store has no list", func(t *testing.T) {
		first.Delete(d.ID)
		first.Probe()
		if names, _ := disk.List(); slices.Contains(names, "roots") {
			t.Error("it is still there")
		}
	})
}
