package lotstore_test

import (
	"errors"
	"testing"

	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
)

// fetchingDisk counts what is fetched ahead.
type fetchingDisk struct {
	*lotkit.Disk
	fetches, bytes int64
}

type fetchingFile struct {
	lotstore.File
	disk *fetchingDisk
}

func (d *fetchingDisk) Open(name string, mode lotstore.Mode) (lotstore.File, error) {
	f, err := d.Disk.Open(name, mode)
	return fetchingFile{f, d}, err
}

func (f fetchingFile) Prefetch(_, length int64) {
	f.disk.fetches, f.disk.bytes = f.disk.fetches+1, f.disk.bytes+length
}

func TestARowIsFetchedOnceAndABandOnlyForThoseWhoTakeRuns(t *testing.T) {
	const rows, slotBytes = 256, 8192
	for name, c := range map[string]struct{ step, mostFetches int64 }{"in a run": {1, rows / 2}, "every third": {3, rows/3 + 1}} {
		t.Run(name, func(t *testing.T) {
			w, disk := lotkit.NewWorld(12, 1), &fetchingDisk{Disk: lotkit.NewDisk()}
			s, d := open(t, w, disk, 1<<30), w.NewDelivery(lotkit.Shape(1, 1, rows, 4096), 1)
			check(t, upload(t, s, d, 0))
			var asked int64
			for row := 0; row < rows; row, asked = row+int(c.step), asked+1 {
				for _, offset := range []int{0, 2000} {
					_, err := read(s.LotsOf(d.ID).Lot(0), row, offset, 2000)
					check(t, err)
				}
			}
			if disk.fetches > c.mostFetches || disk.bytes != asked*slotBytes {
				t.Errorf("%d rows took %d fetches of %d bytes in all", asked, disk.fetches, disk.bytes)
			}
		})
	}
}

func TestALotGoesThroughTheCacheWhileAnotherDeliveryIsRead(t *testing.T) {
	w, disk := lotkit.NewWorld(12, 1), &modeDisk{Disk: lotkit.NewDisk()}
	s, shape := open(t, w, disk, 1<<30), lotkit.Shape(2, 1, 2, 4096)
	wanted, other := w.NewDelivery(shape, 1), w.NewDelivery(shape, 1)
	check(t, errors.Join(upload(t, s, wanted, 0), intact(s, wanted, 0)))
	for _, c := range []struct {
		*lotkit.Delivery
		want lotstore.Mode
	}{{wanted, lotstore.Direct}, {other, lotstore.Cached}} {
		lot, err := s.Reserve(c.Admitted, 1)
		check(t, errors.Join(err, put(t, c.Delivery, lot, 0)))
		_, err = read(lot, 0, 0, 1)
		if check(t, err); disk.last != c.want {
			t.Errorf("a lot that is filling was read in mode %d, not %d", disk.last, c.want)
		}
	}
}
