package lotstore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
)

// Whatever the operation before which power is cut, every lot that was signed
// for is served afterwards, and every lot that is signed for afterwards is whole.
func TestPowerCutAtEveryOperation(t *testing.T) {
	w, disk, rng := lotkit.NewWorld(8, 1), lotkit.NewDisk(), rand.New(rand.NewPCG(8, 8))
	kept, ended := w.NewDelivery(lotkit.Shape(2, 1, 3, 8192), 3), w.NewDelivery(lotkit.Shape(1, 1, 2, 4096), 3)
	s := open(t, w, disk, 1<<30)
	type cut struct {
		before   lotkit.Op
		promised delivery.LotSet
		disks    []*lotkit.Disk
		killed   *lotkit.Disk
	}
	var mu sync.Mutex
	var cuts []cut
	note := func(op lotkit.Op, _ string) error {
		mu.Lock()
		defer mu.Unlock()
		c := cut{op, signedNow(s, kept), []*lotkit.Disk{disk.PowerCut(nil)}, disk.Kill()}
		for range 8 {
			c.disks = append(c.disks, disk.PowerCut(rng))
		}
		cuts = append(cuts, c)
		return nil
	}
	disk.Before(note)
	check(t, errors.Join(upload(t, s, ended, 0), upload(t, s, kept, 0), upload(t, s, kept, 1)))
	s.Delete(ended.ID)
	check(t, upload(t, s, kept, 2))
	s.Close()
	check(t, note("the end", ""))

	survive := func(disk *lotkit.Disk, promised delivery.LotSet, when string) delivery.LotSet {
		s := open(t, w, disk, 1<<30)
		signed := signedLots(t, s, kept)
		for lot := range signed.Union(promised).All() {
			if err := intact(s, kept, lot); err != nil || !signed.Has(lot) {
				t.Fatalf("%s: promised %v, signs for %v: %v", when, promised, signed, err)
			}
		}
		return signed
	}
	for i, c := range cuts {
		when := fmt.Sprintf("operation %d (%s)", i, c.before)
		for _, disk := range c.disks {
			survive(disk, c.promised, "power cut before "+when)
		}
		again := survive(c.killed, c.promised, "kill before "+when)
		survive(c.killed.PowerCut(nil), again, "power cut after a restart from a kill before "+when)
	}
	for _, op := range []lotkit.Op{lotkit.Create, lotkit.Write, lotkit.Sync, lotkit.Rename, lotkit.SyncDir, lotkit.Remove} {
		if !slices.ContainsFunc(cuts, func(c cut) bool { return c.before == op }) {
			t.Errorf("power was never cut before a %s", op)
		}
	}
	if promised := cuts[len(cuts)-1].promised; promised.Len() != 3 {
		t.Errorf("in the end it had signed for %v", promised)
	}
}

func TestNothingIsSignedForWhenAnyOneOperationFails(t *testing.T) {
	w := lotkit.NewWorld(9, 1)
	d := w.NewDelivery(lotkit.Shape(1, 1, 2, 4096), 3)
	for nth := int64(1); ; nth++ {
		disk := lotkit.NewDisk()
		s := open(t, w, disk, 1<<30)
		var seen atomic.Int64
		disk.Before(func(op lotkit.Op, _ string) error {
			if op.Changes() && seen.Add(1) == nth {
				return syscall.EIO
			}
			return nil
		})
		err := upload(t, s, d, 0)
		if seen.Load() < nth {
			check(t, err)
			return
		}
		if err == nil || signedLots(t, s, d).Len() != 0 || s.Trouble() == nil {
			t.Fatalf("write %d failed, and the store went on: %v", nth, err)
		}
		s.Probe()
		check(t, upload(t, s, d, 0))
		eventually(t, "the use equals a recount", func() bool { now, _ := disk.Bytes(); return now == s.Usage().Bytes })
	}
}

// There is no index to damage. A damaged file withdraws only its own lot.
func TestFilesDamagedWhileStopped(t *testing.T) {
	w, disk := lotkit.NewWorld(10, 1), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(5, 1, 2, 4096), 1)
	s := open(t, w, disk, 1<<30)
	for lot := range 6 {
		check(t, upload(t, s, d, lot))
	}
	s.Close()
	var other []byte
	disk.Edit(fileOf(t, disk, d, 5), func(data []byte) []byte { other = data; return data })
	for lot, edit := range []func([]byte) []byte{
		func([]byte) []byte { return nil },
		func(data []byte) []byte { return data[:len(data)-4096] },
		func(data []byte) []byte { clear(data[:4096]); return data },
		func(data []byte) []byte { data[100]++; return data },
		func([]byte) []byte { return other },
	} {
		disk.Edit(fileOf(t, disk, d, lot), edit)
	}
	disk.Edit("notes.txt", func([]byte) []byte { return []byte("the operator's") })

	s = open(t, w, disk, 1<<30)
	if lots := signedLots(t, s, d); !lots.Equal(delivery.Lots(5)) || s.Usage().Lost != 5 {
		t.Fatalf("it signs for %v, with usage %+v", lots, s.Usage())
	}
	for lot := range 5 {
		if err := intact(s, d, lot); !errors.Is(err, lotstore.ErrDamaged) {
			t.Errorf("lot %d: %v", lot, err)
		}
		_, err := repairInPlace(d, s.LotsOf(d.ID).Lot(lot), true)
		check(t, err)
	}
	s = open(t, w, disk.PowerCut(nil), 1<<30)
	for lot := range 6 {
		if err := intact(s, d, lot); err != nil || !signedLots(t, s, d).Has(lot) {
			t.Errorf("after healing, lot %d is not signed for, or: %v", lot, err)
		}
	}
	s.Probe()
	_, err := disk.Size("notes.txt")
	check(t, err)
}

func TestAStartOpensNoFileThatItDoesNotServe(t *testing.T) {
	w, disk := lotkit.NewWorld(11, 1), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 1)
	check(t, upload(t, open(t, w, disk, 1<<30), d, 0))
	const others = 500_000
	many := crowded{disk.Kill(), nil}
	for i := range others {
		many.more = append(many.more, fmt.Sprintf("%064x-%d-12288-%d.lot", i/1000, i%1000, i+2))
	}
	var examined atomic.Int64
	many.Before(func(op lotkit.Op, _ string) error {
		if op == lotkit.Open || op == lotkit.Size {
			examined.Add(1)
		}
		return nil
	})
	s := open(t, w, many, 1<<40)
	check(t, intact(s, d, 0))
	if usage := s.Usage(); examined.Load() > 3 || usage.Signed != others+1 || usage.Bytes < others*12288 {
		t.Fatalf("it examined %d files, and counts %+v", examined.Load(), usage)
	}
}

type crowded struct {
	*lotkit.Disk
	more []string
}

func (c crowded) List() ([]string, error) {
	names, err := c.Disk.List()
	return append(names, c.more...), err
}

func TestTheCapacityHoldsThroughAbortsDuplicatesReleasesAndKills(t *testing.T) {
	const capacity, probeBytes = 400 << 10, 4096
	w, disk, rng := lotkit.NewWorld(12, 1), lotkit.NewDisk(), rand.New(rand.NewPCG(12, 12))
	var all []*lotkit.Delivery
	for range 6 {
		all = append(all, w.NewDelivery(lotkit.Shape(3, 1, 3, 8192), 3))
	}
	s := open(t, w, disk, capacity)
	var signed, refused atomic.Int64
	for round := range 200 {
		var uploads sync.WaitGroup
		for range 8 {
			d, index, action := all[rng.IntN(len(all))], rng.IntN(4), rng.IntN(8)
			uploads.Go(func() {
				lot, err := s.Reserve(d.Admitted, index)
				switch {
				case errors.Is(err, lotstore.ErrFull):
					refused.Add(1)
				case action < 2 && put(t, d, lot, 0) == nil:
					lot.Abandon()
				case action >= 2 && upload(t, s, d, index) == nil:
					signed.Add(1)
				}
				if action == 7 {
					s.Delete(d.ID)
				}
			})
		}
		if round%10 == 9 {
			killed := disk.Kill()
			uploads.Wait()
			s.Close()
			disk = killed
			s = open(t, w, disk, capacity)
			uploads.Go(s.Probe)
		}
		uploads.Wait()
		if _, peak := disk.Bytes(); peak > capacity+probeBytes {
			t.Fatalf("round %d: the disk held %d bytes", round, peak)
		}
	}
	for _, id := range s.Deliveries() {
		for _, lot := range s.LotsOf(id).Filling() {
			lot.Abandon()
		}
	}
	eventually(t, "the use equals a recount", func() bool { now, _ := disk.Bytes(); return now == s.Usage().Bytes })
	for _, d := range all {
		s.Delete(d.ID)
	}
	s.Close()
	names, err := disk.List()
	if usage := s.Usage(); err != nil || usage != (lotstore.Usage{}) || len(names) > 0 || signed.Load() < 100 || refused.Load() < 100 {
		t.Fatalf("left %+v in %s, after %d lots signed and %d refused", usage, strings.Join(names, " "), signed.Load(), refused.Load())
	}
}
