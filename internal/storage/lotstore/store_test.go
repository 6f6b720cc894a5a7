package lotstore_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
)

func TestRangesOnARealDiskAfterARestart(t *testing.T) {
	w := lotkit.NewWorld(1, 1)
	d := w.NewDelivery(lotkit.Shape(2, 1, 3, 200<<10), 3)
	fs := lotstore.Dir(filepath.Join(t.TempDir(), "lots"), func() error { return nil })
	s := open(t, w, fs, 1<<30)
	check(t, upload(t, s, d, 1))
	used := s.Usage()
	s.Close()

	s = open(t, w, fs, 1<<30)
	if s.Usage() != used || !signedLots(t, s, d).Equal(delivery.Lots(1)) {
		t.Fatalf("after a restart the usage is %+v, not %+v", s.Usage(), used)
	}
	rng, size := rand.New(rand.NewPCG(1, 1)), d.Geometry.SealedBytes()
	for range 200 {
		row, offset := rng.IntN(3), rng.IntN(size)
		length := 1 + rng.IntN(size-offset)
		got, err := read(s.LotsOf(d.ID).Lot(1), row, offset, length)
		if err != nil || !bytes.Equal(got, d.Pieces[1][row][offset:][:length]) {
			t.Fatalf("row %d, %d bytes at %d: wrong bytes, or %v", row, length, offset, err)
		}
	}
}

func TestTheLargestHeaderFitsBeforeTheFirstPiece(t *testing.T) {
	w, disk := lotkit.NewWorld(2, 1), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(1, 1, 256, 4096), 1)
	wide := w.NewDelivery(lotkit.Shape(150, 10, 1, 4096), 1)
	s := open(t, w, disk, 1<<30)
	check(t, errors.Join(upload(t, s, d, 0), upload(t, s, wide, 159)))
	s = open(t, w, disk.PowerCut(nil), 1<<30)
	check(t, errors.Join(intact(s, d, 0), intact(s, wide, 159)))
}

func TestAPieceThatFailsItsCheckIsNotKept(t *testing.T) {
	w := lotkit.NewWorld(3, 1)
	d := w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 1)
	lot, err := open(t, w, lotkit.NewDisk(), 1<<30).Reserve(d.Admitted, 0)
	check(t, err)
	sealed := buffer.New(d.Geometry.SealedBytes())
	copy(sealed, d.Pieces[0][1])
	err = lot.Write(0, sealed, func(hash digest.Hash) error { return d.CheckPiece(0, 0, hash, d.Signature(0, 0)) })
	if _, readErr := read(lot, 0, 0, 1); !fault.Integrity.Has(err) || !errors.Is(readErr, lotstore.ErrAbsent) {
		t.Errorf("the write gave %v, and a read %v", err, readErr)
	}
}

func TestALotThatMissesItsRootIsNotSigned(t *testing.T) {
	w := lotkit.NewWorld(4, 1)
	d, other := w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 3), w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 3)
	s := open(t, w, lotkit.NewDisk(), 1<<30)
	lot, err := s.Reserve(d.Admitted, 0)
	check(t, err)
	check(t, errors.Join(put(t, d, lot, 0), put(t, d, lot, 1)))
	if _, err := lot.Commit(other.Roots(0), nil); err == nil {
		t.Error("another sender's roots were taken")
	}
	d.Pieces[0][0][7]++
	for want, hashes := range map[delivery.RowSet][]digest.Hash{delivery.FirstRows(2): nil, delivery.FirstRows(1): d.Head(0).Pieces} {
		if wrong, err := lot.Commit(d.Roots(0), hashes); err != nil || wrong != want || lot.IsSigned() {
			t.Fatalf("%d rows are called wrong, not %d: %v", wrong.Len(), want.Len(), err)
		}
	}
	check(t, upload(t, s, d, 0))
	check(t, intact(s, d, 0))
}

func TestOnlyUnsignedLotsAreAbandoned(t *testing.T) {
	w := lotkit.NewWorld(6, 1)
	d := w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 1)
	s := open(t, w, lotkit.NewDisk(), 1<<30)
	check(t, upload(t, s, d, 0))
	one := s.Usage()
	lot, err := s.Reserve(d.Admitted, 1)
	check(t, errors.Join(err, put(t, d, lot, 0)))
	lot.Abandon()
	s.LotsOf(d.ID).Lot(0).Abandon()
	s.Tidy(time.Now().Add(time.Hour))
	eventually(t, "the space is back", func() bool { return s.Usage() == one })
	check(t, intact(s, d, 0))
}

func TestDamageIsNeverServedAndCanBeHealed(t *testing.T) {
	w, disk := lotkit.NewWorld(7, 1), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(2, 1, 3, 128<<10), 1)
	s, size := open(t, w, disk, 1<<30), d.Geometry.SealedBytes()
	check(t, errors.Join(upload(t, s, d, 0), upload(t, s, d, 1)))
	disk.Edit(fileOf(t, disk, d, 0), func(data []byte) []byte { data[len(data)-8192]++; return data })
	if err := intact(s, d, 0); !errors.Is(err, lotstore.ErrDamaged) {
		t.Fatalf("reading the damaged lot: %v", err)
	}

	s = open(t, w, disk.PowerCut(nil), 1<<30)
	if lots := signedLots(t, s, d); !lots.Equal(delivery.Lots(1)) {
		t.Fatalf("after a restart it signs for %v", lots)
	}
	lot := s.LotsOf(d.ID).Lot(0)
	if got, err := read(lot, 0, 0, size); err != nil || !bytes.Equal(got, d.Pieces[0][0]) {
		t.Fatalf("a sound row of the damaged lot: %v", err)
	}
	sealed := buffer.New(size)
	if err := lot.RepairInPlace(sealed, lotstore.Source{Piece: func(int) error { return nil }}); !fault.Integrity.Has(err) {
		t.Fatalf("healing with a false piece: %v", err)
	}
	fetched, err := repairInPlace(d, lot, true)
	check(t, err)
	if len(fetched) != 1 || signedLots(t, s, d).Len() != 2 {
		t.Fatalf("healing fetched rows %v, and the record has %v", fetched, signedLots(t, s, d))
	}
	check(t, intact(s, d, 0))
}
