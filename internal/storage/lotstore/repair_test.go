package lotstore_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"baton/internal/core/signed"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
)

// repairInPlace repairs a lot from others who have its stripe's roots, and perhaps its rows.
func repairInPlace(d *lotkit.Delivery, lot *lotstore.Lot, haveRows bool) (fetched []int, err error) {
	sealed := buffer.New(d.Geometry.SealedBytes())
	err = lot.RepairInPlace(sealed, lotstore.Source{
		Roots: func() (signed.Message, error) { return d.Roots(0), nil },
		Piece: func(row int) error {
			if !haveRows {
				return lotstore.ErrAbsent
			}
			fetched = append(fetched, row)
			copy(sealed, d.Pieces[lot.Index()][row])
			return nil
		},
	})
	return fetched, err
}

// A lastCopy is the file of lot 0 of a delivery, and all that a relay has of that.
type lastCopy struct {
	*lotkit.Delivery
	world *lotkit.World
	name  string
	sound []byte
}

func newLastCopy(t *testing.T) lastCopy {
	w, disk := lotkit.NewWorld(13, 1), lotkit.NewDisk()
	c := lastCopy{Delivery: w.NewDelivery(lotkit.Shape(2, 1, 3, 4096), 1), world: w}
	check(t, upload(t, open(t, w, disk, 1<<30), c.Delivery, 0))
	c.name = fileOf(t, disk, c.Delivery, 0)
	c.sound = contents(disk, c.name)
	return c
}

func contents(disk *lotkit.Disk, name string) (data []byte) {
	disk.Edit(name, func(stored []byte) []byte { data = stored; return stored })
	return data
}

// start opens a store on the file as damage has left it, and has that noticed.
func (c lastCopy) start(t *testing.T, damage func([]byte) []byte) (*lotstore.Store, *lotkit.Disk) {
	t.Helper()
	disk := lotkit.NewDisk()
	disk.Edit(c.name, func([]byte) []byte { return damage(slices.Clone(c.sound)) })
	s := open(t, c.world, disk, 1<<30)
	if signedLots(t, s, c.Delivery).Len() > 0 || s.LotsOf(c.ID).Lot(0) == nil {
		t.Fatal("the lot is signed for, or dropped")
	}
	return s, disk
}

func (c lastCopy) mustRepair(t *testing.T, s *lotstore.Store, disk *lotkit.Disk, haveRows bool) {
	t.Helper()
	_, err := repairInPlace(c.Delivery, s.LotsOf(c.ID).Lot(0), haveRows)
	check(t, err)
	if !signedLots(t, s, c.Delivery).Has(0) || !bytes.Equal(contents(disk.PowerCut(nil), c.name), c.sound) {
		t.Fatal("the healed lot is not signed for, or not as it was")
	}
}

func cutShort(data []byte) []byte { return data[:len(data)-5000] }

func TestAFlippedBitInAHeaderCostsNothing(t *testing.T) {
	c := newLastCopy(t)
	for at := range 20 + int(binary.BigEndian.Uint32(c.sound[12:])) {
		if at > 20 && at%7 != 0 {
			continue
		}
		s, disk := c.start(t, func(data []byte) []byte { data[at] ^= 1 << (at % 8); return data })
		if err := intact(s, c.Delivery, 0); err != nil {
			t.Fatalf("byte %d: %v", at, err)
		}
		c.mustRepair(t, s, disk, false)
	}
}

func TestALostHeaderIsMadeAnewFromTheRows(t *testing.T) {
	c := newLastCopy(t)
	s, disk := c.start(t, func(data []byte) []byte { clear(data[:4096]); return data })
	s.LotsOf(c.ID).Learn(c.Admitted)
	disk.Before(func(op lotkit.Op, _ string) error { return map[bool]error{true: syscall.EROFS}[op.Changes()] })
	if _, err := repairInPlace(c.Delivery, s.LotsOf(c.ID).Lot(0), false); !errors.Is(err, syscall.EROFS) {
		t.Fatalf("healing on a read-only disk: %v", err)
	}
	check(t, intact(s, c.Delivery, 0))
	disk.Before(nil)
	c.mustRepair(t, s, disk, false)
}

func TestAFileOfAnotherLengthServesTheRowsThatItHas(t *testing.T) {
	c := newLastCopy(t)
	s, disk := c.start(t, func(data []byte) []byte { return append(data, "more"...) })
	check(t, intact(s, c.Delivery, 0))
	c.mustRepair(t, s, disk, false)

	s, disk = c.start(t, cutShort)
	if _, err := repairInPlace(c.Delivery, s.LotsOf(c.ID).Lot(0), false); err == nil {
		t.Fatal("it was healed from nothing")
	}
	if err := intact(s, c.Delivery, 0); !errors.Is(err, lotstore.ErrDamaged) || !strings.Contains(err.Error(), "lot 0, row 2") {
		t.Fatalf("only the last row should fail: %v", err)
	}
	c.mustRepair(t, s, disk, true)
}

func TestAHealThatFailsAtAnyOperationSignsForNothingUnsynced(t *testing.T) {
	c := newLastCopy(t)
	for nth := int64(1); ; nth++ {
		s, disk := c.start(t, func(data []byte) []byte { clear(data[:4096]); return cutShort(data) })
		s.LotsOf(c.ID).Learn(c.Admitted)
		var seen atomic.Int64
		disk.Before(func(op lotkit.Op, _ string) error {
			return map[bool]error{true: syscall.EIO}[op.Changes() && seen.Add(1) == nth]
		})
		if _, err := repairInPlace(c.Delivery, s.LotsOf(c.ID).Lot(0), true); (err == nil) != (seen.Load() < nth) {
			t.Fatalf("operation %d of %d failed, and healing gave %v", nth, seen.Load(), err)
		} else if err == nil {
			return
		}
		c.mustRepair(t, s, disk, true)
	}
}

func TestADamagedLotStaysUntilAnotherIsSignedInItsPlace(t *testing.T) {
	c := newLastCopy(t)
	s, disk := c.start(t, cutShort)
	servesFirstRow := func(when string, s *lotstore.Store) {
		t.Helper()
		if lot := s.LotsOf(c.ID).Lot(0); lot == nil {
			t.Fatalf("%s the lot is gone", when)
		} else if got, err := read(lot, 0, 0, c.Geometry.SealedBytes()); !bytes.Equal(got, c.Pieces[0][0]) {
			t.Fatalf("%s: %v", when, err)
		}
	}
	s.LotsOf(c.ID).Lot(0).Abandon()
	servesFirstRow("once it is given up", s)
	fresh, err := s.Reserve(c.Admitted, 0)
	check(t, errors.Join(err, put(t, c.Delivery, fresh, 2)))
	servesFirstRow("after a kill in a new upload", open(t, c.world, disk.Kill(), 1<<30))
	fresh.Abandon()
	servesFirstRow("after a new upload is given up", s)
	check(t, upload(t, s, c.Delivery, 0))
	s.Close()
	if now, _ := disk.Bytes(); now != int64(len(c.sound)) || s.Usage() != (lotstore.Usage{Bytes: now, Signed: 1, Lost: 1}) {
		t.Fatalf("the disk holds %d bytes, and the store counts %+v", now, s.Usage())
	}
}

func TestALotWhoseRenameWasLostIsSignedForAgain(t *testing.T) {
	c, disk := newLastCopy(t), lotkit.NewDisk()
	disk.Edit(strings.TrimSuffix(c.name, "lot")+"part", func([]byte) []byte { return c.sound })
	s := open(t, c.world, disk, 1<<30)
	s.Probe()
	check(t, intact(s, c.Delivery, 0))
	c.mustRepair(t, s, disk, false)
}
