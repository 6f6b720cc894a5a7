package lotstore_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/lab/lotkit"
	"baton/internal/mech/buffer"
	"baton/internal/mech/lotstore"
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
		got, err := read(s.Shelf(d.ID).Lot(1), row, offset, length)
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

func TestFalsePiecesAreRefused(t *testing.T) {
	w := lotkit.NewWorld(3, 1)
	d := w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 1)
	s := open(t, w, lotkit.NewDisk(), 1<<30)
	lot, err := s.Reserve(d.Admitted, 0)
	check(t, err)
	offer := func(what string, row int, signature *identity.Signature, data []byte) {
		t.Helper()
		p, err := lot.NewPiece(t.Context(), row)
		check(t, err)
		defer p.Release()
		copy(p.Sealed, data)
		p.Signature = signature
		if err := lot.Put(p); !fault.Integrity.Has(err) {
			t.Errorf("%s: got %v", what, err)
		}
	}
	good := new(d.Signature(0, 0))
	offer("other bytes", 0, good, d.Pieces[0][1])
	offer("another row", 1, good, d.Pieces[0][0])
	offer("no such row", 2, good, d.Pieces[0][0])
	offer("no signature", 0, nil, d.Pieces[0][0])
	if err := lot.SetHead(d.Head(1)); !fault.Integrity.Has(err) {
		t.Errorf("another lot's head: got %v", err)
	}
	check(t, lot.SetHead(d.Head(0)))
	offer("against the head", 0, nil, d.Pieces[0][1])
	if _, whole := s.Pool.TryGet(poolBytes); !whole || lot.Progress().Rows.Len() != 0 {
		t.Error("a refused piece was kept, or its buffer was")
	}
}

func TestALotThatMissesItsRootIsEmptiedAndNotSigned(t *testing.T) {
	w := lotkit.NewWorld(4, 1)
	d := w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 3)
	s := open(t, w, lotkit.NewDisk(), 1<<30)
	lot, err := s.Reserve(d.Admitted, 0)
	check(t, err)
	check(t, errors.Join(put(t, d, lot, 0), put(t, d, lot, 1)))
	d.Pieces[0][0][7]++
	check(t, s.Shelf(d.ID).SetRoots(d.Roots(0)))
	haves := s.Haves(t.Context(), d.ID, delivery.Lots(0), 0, 0)
	if haves.Signed.Len() != 0 || len(haves.Filling) != 1 || haves.Filling[0].Rows.Len() != 0 {
		t.Fatalf("the have-list is %+v", haves)
	}
	check(t, upload(t, s, d, 0))
	check(t, intact(s, d, 0))
}

func TestAPollWaitsForItsLotsEvenBeforeTheyAreReserved(t *testing.T) {
	w := lotkit.NewWorld(5, 1)
	d := w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 3)
	s := open(t, w, lotkit.NewDisk(), 1<<30)
	version := s.Haves(t.Context(), d.ID, delivery.Lots(1), 0, 0).Version
	answered := make(chan int)
	go func() { answered <- len(s.Haves(t.Context(), d.ID, delivery.Lots(1), version, 0).Filling) }()
	check(t, upload(t, s, d, 0))
	select {
	case <-answered:
		t.Fatal("another lot's change ended the poll")
	case <-time.After(50 * time.Millisecond):
	}
	_, err := s.Reserve(d.Admitted, 1)
	check(t, err)
	if n := <-answered; n != 1 {
		t.Fatalf("%d lots are filling", n)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if reply := s.Haves(ended, d.ID, delivery.Lots(0, 2), 1<<60, 0); !reply.Signed.Equal(delivery.Lots(0)) {
		t.Fatalf("a poll that timed out says %+v", reply)
	}
}

func TestOnlyUnsignedLotsLapseOrAreAbandoned(t *testing.T) {
	w := lotkit.NewWorld(6, 1)
	d := w.NewDelivery(lotkit.Shape(2, 1, 2, 4096), 1)
	s := open(t, w, lotkit.NewDisk(), 1<<30)
	check(t, upload(t, s, d, 0))
	one := s.Usage()
	lot, err := s.Reserve(d.Admitted, 1)
	check(t, errors.Join(err, put(t, d, lot, 0)))
	if s.Lapse(time.Now().Add(-time.Hour)); s.Usage().Filling != 1 {
		t.Fatal("a live reservation lapsed")
	}
	s.Lapse(time.Now().Add(1000 * time.Hour))
	s.Shelf(d.ID).Lot(0).Abandon()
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
	lot := s.Shelf(d.ID).Lot(0)
	if got, err := read(lot, 0, 0, size); err != nil || !bytes.Equal(got, d.Pieces[0][0]) {
		t.Fatalf("a sound row of the damaged lot: %v", err)
	}
	sealed := buffer.New(size)
	if err := lot.Heal(sealed, lotstore.Source{Piece: func(int) error { return nil }}); !fault.Integrity.Has(err) {
		t.Fatalf("healing with a false piece: %v", err)
	}
	fetched, err := heal(d, lot, true)
	check(t, err)
	if len(fetched) != 1 || signedLots(t, s, d).Len() != 2 {
		t.Fatalf("healing fetched rows %v, and the record has %v", fetched, signedLots(t, s, d))
	}
	check(t, intact(s, d, 0))
}
