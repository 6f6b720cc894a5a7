package lotstore_test

import (
	"testing"

	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
)

// modeDisk notes how the file was opened that was last read, and counts the opens.
type modeDisk struct {
	*lotkit.Disk
	last  lotstore.Mode
	opens int
}

type modeFile struct {
	lotstore.File
	disk *modeDisk
	mode lotstore.Mode
}

func (d *modeDisk) Open(name string, mode lotstore.Mode) (lotstore.File, error) {
	d.opens++
	f, err := d.Disk.Open(name, mode)
	return modeFile{f, d, mode}, err
}

func (f modeFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.last = f.mode
	return f.File.ReadAt(p, offset)
}

func TestTheCacheServesOnlyShortOrRepeatedReadsOfSignedLots(t *testing.T) {
	const rows = 4
	w, disk := lotkit.NewWorld(12, 1), &modeDisk{Disk: lotkit.NewDisk()}
	d := w.NewDelivery(lotkit.Shape(1, 1, rows, 2*lotstore.ShortReadBytes), 1)
	s, whole := open(t, w, disk, 1<<30), d.Geometry.SealedBytes()
	lot, err := s.Reserve(d.Admitted, 0)
	check(t, err)
	modeOf := func(row, length int) lotstore.Mode {
		_, err := lot.Read(row, 0, length, buffer.New(whole))
		check(t, err)
		return disk.last
	}
	check(t, put(t, d, lot, 0))
	if modeOf(0, 1) != lotstore.Direct {
		t.Error("a lot that is being written was read through the cache")
	}
	check(t, upload(t, s, d, 0))
	if modeOf(0, 1) != lotstore.Cached {
		t.Error("a short read went to the disk")
	}
	for row := range rows {
		if modeOf(row, whole) != lotstore.Direct {
			t.Errorf("the first read of row %d filled the cache", row)
		}
	}
	opens := disk.opens
	for row := range rows {
		modeOf(row, whole)
	}
	if disk.opens != opens {
		t.Error("a lot's file was opened again for a read")
	}
	if modeOf(0, whole) != lotstore.Cached {
		t.Error("a lot's third reader went to the disk")
	}
}

func TestOnlyALotThatBeganWarmIsReadThroughTheCache(t *testing.T) {
	w, disk := lotkit.NewWorld(12, 1), &modeDisk{Disk: lotkit.NewDisk()}
	d := w.NewDelivery(lotkit.Shape(1, 1, 2, 2*lotstore.ShortReadBytes), 1)
	s, whole := open(t, w, disk, 1<<30), d.Geometry.SealedBytes()
	for index, want := range []lotstore.Mode{lotstore.Cached, lotstore.Direct} {
		lot, err := s.Reserve(d.Admitted, index)
		check(t, err)
		if want == lotstore.Cached {
			lot.KeepWarm()
		}
		check(t, put(t, d, lot, 0))
		lot.KeepWarm()
		for _, when := range []string{"filling", "signed"} {
			_, err = lot.Read(0, 0, whole, buffer.New(whole))
			if check(t, err); disk.last != want {
				t.Errorf("lot %d, %s, was read in mode %d", index, when, disk.last)
			}
			check(t, upload(t, s, d, index))
		}
	}
}
