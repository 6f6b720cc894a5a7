package lotstore_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
)

// halfFilled returns the disk of a store that has written some rows of lot 0 with their signatures.
func halfFilled(t *testing.T, w *lotkit.World, d *lotkit.Delivery, rows ...int) *lotkit.Disk {
	t.Helper()
	disk := lotkit.NewDisk()
	lot, err := open(t, w, disk, 1<<30).Reserve(d.Admitted, 0)
	check(t, err)
	for _, row := range rows {
		sealed := buffer.New(d.Geometry.SealedBytes())
		copy(sealed, d.Pieces[0][row])
		check(t, lot.WriteSigned(row, sealed, d.Signature(0, row)))
	}
	return disk
}

// recallAndFinish returns the rows that a store recalls of lot 0. It puts only the others, and checks the signed lot.
func recallAndFinish(t *testing.T, s *lotstore.Store, d *lotkit.Delivery, within time.Duration) []int {
	t.Helper()
	lot, err := s.Reserve(d.Admitted, 0)
	check(t, err)
	rows := lot.Recall(buffer.New(d.Geometry.SealedBytes()), time.Now().Add(within))
	for row := range d.Pieces[0] {
		if rows[row] == nil {
			check(t, put(t, d, lot, row))
		} else if *rows[row] != d.Signature(0, row) {
			t.Errorf("row %d has another signature", row)
		}
	}
	wrong, err := lot.Commit(d.Roots(0), nil)
	if check(t, err); wrong.Len() > 0 {
		t.Fatalf("rows %v are wrong", wrong)
	}
	check(t, intact(s, d, 0))
	return slices.Sorted(maps.Keys(rows))
}

func TestARestartKeepsTheSoundRowsOfALotThatWasFilling(t *testing.T) {
	w := lotkit.NewWorld(31, 1)
	d := w.NewDelivery(lotkit.Shape(2, 1, 6, 8192), 3)
	disk := halfFilled(t, w, d, 0, 1, 2, 4).Kill()
	disk.Edit(fileOf(t, disk, d, 0), func(file []byte) []byte {
		file[bytes.Index(file, d.Pieces[0][1])+5000]++
		return file
	})
	s := open(t, w, disk, 1<<30)
	s.Probe()
	if rows := recallAndFinish(t, s, d, time.Hour); !slices.Equal(rows, []int{0, 2, 4}) {
		t.Errorf("it recalls rows %v", rows)
	}
	s.Probe()
	if now, _ := disk.Bytes(); len(disk.Files()) != 1 || now != s.Usage().Bytes {
		t.Errorf("%d files have %d bytes, and the store has %+v", len(disk.Files()), now, s.Usage())
	}
	check(t, intact(open(t, w, disk.PowerCut(nil), 1<<30), d, 0))
}

func TestNoTornRowIsRecalledAfterAPowerCut(t *testing.T) {
	w, rng := lotkit.NewWorld(32, 1), rand.New(rand.NewPCG(32, 32))
	d := w.NewDelivery(lotkit.Shape(2, 1, 6, 8192), 3)
	disk := halfFilled(t, w, d, 0, 1, 2, 3, 4, 5)
	check(t, disk.SyncAfter(func() error { return nil }))
	counts := map[int]bool{}
	for range 50 {
		counts[len(recallAndFinish(t, open(t, w, disk.PowerCut(rng), 1<<30), d, time.Hour))] = true
	}
	if len(counts) < 2 {
		t.Errorf("every cut left as many rows: %v", counts)
	}
}

func TestALeftoverTakesNeitherMuchTimeNorScarceRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := lotkit.NewWorld(33, 1)
		d := w.NewDelivery(lotkit.Shape(2, 1, 6, 8192), 3)
		disk := halfFilled(t, w, d, 0, 1)
		if rows := recallAndFinish(t, open(t, w, disk.Kill(), 1<<30), d, 0); len(rows) > 0 {
			t.Errorf("with no time it recalls rows %v", rows)
		}
		full, released, forgotten := open(t, w, disk.Kill(), lotstore.FileBytes(d.Admitted, 0)*3/2), open(t, w, disk.Kill(), 1<<30), open(t, w, disk.Kill(), 1<<30)
		wantEmpty := func(s *lotstore.Store, why string) {
			if s.Probe(); s.Usage().Bytes != 0 {
				t.Errorf("%s, the store has %+v", why, s.Usage())
			}
		}
		wantEmpty(full, "with little room")
		released.Delete(d.ID)
		wantEmpty(released, "after a release")
		time.Sleep(w.Network.Timers.Reserve / 5)
		wantEmpty(forgotten, "when nobody has come")
	})
}
