package lotstore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
)

func wantMissing(t *testing.T, when string, s *lotstore.Store, d *lotkit.Delivery, lots ...int) {
	t.Helper()
	if got := s.Missing()[d.ID]; !got.Equal(delivery.Lots(lots...)) || s.Usage().Missing != len(lots) {
		t.Fatalf("%s it misses %v and counts %d, want %v", when, got, s.Usage().Missing, lots)
	}
}

func TestAnOldCopyOfTheStoreMissesTheLaterLots(t *testing.T) {
	w, disk, identity := lotkit.NewWorld(20, 1), lotkit.NewDisk(), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(3, 1, 1, 4096), 1)
	s := openBeside(t, w, disk, identity, 1<<30)
	check(t, upload(t, s, d, 0))
	old := disk.Kill()
	check(t, errors.Join(upload(t, s, d, 1), upload(t, s, d, 2), upload(t, s, d, 3)))
	restart := func(on *lotkit.Disk) {
		s.Close()
		s = openBeside(t, w, on, identity, 1<<30)
	}
	restart(old)
	wantMissing(t, "on the old copy", s, d, 1, 2, 3)
	lot, err := s.Reserve(d.Admitted, 2)
	check(t, err)
	lot.Abandon()
	check(t, upload(t, s, d, 1))
	wantMissing(t, "with one stored again", s, d, 2, 3)
	restart(old)
	wantMissing(t, "after a restart", s, d, 2, 3)
	restart(disk)
	wantMissing(t, "on the right disk", s, d)

	check(t, disk.Remove(fileOf(t, disk, d, 3)))
	signedLots(t, s, d)
	wantMissing(t, "with a file deleted as it runs", s, d, 3)
	if surplus := s.LotsOf(d.ID).Lot(0); !surplus.SetAside() || !surplus.DropSurplus() {
		t.Fatal("it keeps its surplus")
	}
	restart(disk)
	wantMissing(t, "without its surplus", s, d, 3)

	s.Close()
	if n, err := lotstore.GiveUpMissing(disk, identity); n != (lotstore.GivenUp{Lots: 1}) || err != nil {
		t.Fatalf("it gives up %+v: %v", n, err)
	}
	restart(lotkit.NewDisk())
	wantMissing(t, "on a bare mount point", s, d, 1, 2)
	s.Delete(d.ID)
	restart(lotkit.NewDisk())
	wantMissing(t, "after the release", s, d)
}

func TestTheLotsOfAStoreWithoutALedgerAreListed(t *testing.T) {
	w, disk := lotkit.NewWorld(21, 1), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 1)
	check(t, upload(t, open(t, w, disk, 1<<30), d, 1))
	for name, content := range map[string][]byte{"none": nil, "junk": []byte("junk")} {
		identity := lotkit.NewDisk()
		if content != nil {
			identity.Edit(lotstore.LedgerFile, func([]byte) []byte { return content })
		}
		s := openBeside(t, w, disk.Kill(), identity, 1<<30)
		if age := s.LotsOf(d.ID).ReadAge(); age.Known || !signedLots(t, s, d).Has(1) {
			t.Errorf("with %s for a ledger, the age is %+v, or the lot is not signed for", name, age)
		}
		wantMissing(t, name, openBeside(t, w, lotkit.NewDisk(), identity.PowerCut(nil), 1<<30), d, 1)
	}
}

// Both disks lose power before each operation on either. Every lot that was signed for is on the
// ledger then, and the ledger has none that the store lacks.
func TestPowerCutAtEveryOperationOnTheLedger(t *testing.T) {
	w, disk, identity, rng := lotkit.NewWorld(22, 1), lotkit.NewDisk(), lotkit.NewDisk(), rand.New(rand.NewPCG(22, 22))
	kept, ended := w.NewDelivery(lotkit.Shape(2, 1, 1, 4096), 1), w.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 1)
	s := openBeside(t, w, disk, identity, 1<<30)
	type cut struct {
		promised       delivery.LotSet
		disk, identity *lotkit.Disk
	}
	var mu sync.Mutex
	var cuts []cut
	var compacted atomic.Bool
	note := func(op lotkit.Op, name string) error {
		mu.Lock()
		defer mu.Unlock()
		if op == lotkit.Rename && name == lotstore.LedgerFile+".new" {
			compacted.Store(true)
		}
		cuts = append(cuts, cut{signedNow(s, kept), disk.PowerCut(nil), identity.PowerCut(nil)}, cut{signedNow(s, kept), disk.PowerCut(rng), identity.PowerCut(rng)})
		return nil
	}
	disk.Before(note)
	identity.Before(note)
	check(t, errors.Join(upload(t, s, ended, 0), upload(t, s, kept, 0), upload(t, s, kept, 1)))
	for !compacted.Load() {
		s.LotsOf(kept.ID).Lot(0).NoteRead(time.Now())
		s.Probe()
	}
	check(t, upload(t, s, kept, 2))
	s.Delete(ended.ID)
	s.Close()
	check(t, note("the end", ""))
	for i, c := range cuts {
		wantMissing(t, fmt.Sprint("after cut ", i), openBeside(t, w, c.disk, c.identity.Kill(), 1<<30), kept)
		if listed := openBeside(t, w, lotkit.NewDisk(), c.identity, 1<<30).Missing()[kept.ID]; c.promised.Without(listed).Len() > 0 {
			t.Fatalf("after cut %d it lists %v, and had signed for %v", i, listed, c.promised)
		}
	}
}

func TestNoLotIsSignedForThatTheLedgerCannotTake(t *testing.T) {
	for _, failing := range []lotkit.Op{lotkit.Write, lotkit.Sync} {
		w, disk, identity := lotkit.NewWorld(23, 1), lotkit.NewDisk(), lotkit.NewDisk()
		d := w.NewDelivery(lotkit.Shape(2, 1, 1, 4096), 1)
		s := openBeside(t, w, disk, identity, 1<<30)
		check(t, upload(t, s, d, 0))
		identity.Before(func(op lotkit.Op, _ string) error { return map[lotkit.Op]error{failing: syscall.ENOSPC}[op] })
		err := upload(t, s, d, 1)
		if s.Probe(); err == nil || !errors.Is(s.Trouble(), lotstore.ErrLedger) || !signedLots(t, s, d).Equal(delivery.Lots(0)) {
			t.Fatalf("with a failing %s the upload gives %v, and the trouble is %v", failing, err, s.Trouble())
		}
		check(t, intact(s, d, 0))
		identity.Before(nil)
		s.Probe()
		check(t, upload(t, s, d, 2))
		wantMissing(t, "once it is well", openBeside(t, w, lotkit.NewDisk(), identity.PowerCut(nil), 1<<30), d, 0, 2)
	}
}

func TestSigningsShareAppendsAndTheLedgerStaysSmall(t *testing.T) {
	const lots, rounds = 16, 40
	w, identity := lotkit.NewWorld(24, 1), lotkit.NewDisk()
	s := openBeside(t, w, lotkit.NewDisk(), identity, 1<<30)
	d := w.NewDelivery(lotkit.Shape(lots-1, 1, 1, 4096), 1)
	var syncs, others atomic.Int64
	listed := func() (n int) { // the lots that wait for the ledger have their final names
		names, err := s.FS.List()
		check(t, err)
		for _, name := range names {
			if name[len(name)-4:] == ".lot" {
				n++
			}
		}
		return n
	}
	identity.Before(func(op lotkit.Op, _ string) error {
		if op == lotkit.Sync && syncs.Add(1) == 1 {
			eventually(t, "all lots wait for the ledger", func() bool { return listed() == lots })
		} else if op == lotkit.Create || op == lotkit.SyncDir {
			others.Add(1)
		}
		return nil
	})
	var uploads sync.WaitGroup
	for lot := range lots {
		uploads.Go(func() { check(t, upload(t, s, d, lot)) })
	}
	if uploads.Wait(); syncs.Load() > lots/2 || others.Load() > 0 {
		t.Errorf("%d lots at once take %d syncs, and %d other changes", lots, syncs.Load(), others.Load())
	}
	for range rounds {
		d := w.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 1)
		check(t, errors.Join(upload(t, s, d, 0), upload(t, s, d, 1)))
		s.Delete(d.ID)
		s.Probe()
	}
	if _, peak := identity.Bytes(); peak > 24*buffer.PageBytes {
		t.Errorf("the ledger of %d lots took %d bytes", lots, peak)
	}
}

func TestASteadyStreamOfSigningsSharesSyncsToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const signers, lotsEach, syncTime = 16, 5, time.Second
		w, identity := lotkit.NewWorld(24, 1), lotkit.NewDisk()
		s := openBeside(t, w, lotkit.NewDisk(), identity, 1<<30)
		identity.Before(func(op lotkit.Op, _ string) error {
			if op == lotkit.Sync {
				time.Sleep(syncTime)
			}
			return nil
		})
		var uploads sync.WaitGroup
		for range signers {
			d := w.NewDelivery(lotkit.Shape(lotsEach-1, 1, 1, 4096), 1)
			uploads.Go(func() {
				for lot := range lotsEach {
					began := time.Now()
					// It waits for the sync that is under way, for its own, and for one more if it is passed on its way into the queue.
					if err := upload(t, s, d, lot); err != nil || time.Since(began) > 3*syncTime {
						t.Errorf("a lot takes %s, and ends with %v", time.Since(began), err)
					}
				}
			})
		}
		uploads.Wait()
	})
}

func TestTheAgeOfAFullReadOutlastsARestartAndOnlyRunningTimeIsOverdue(t *testing.T) {
	w, disk, identity := lotkit.NewWorld(25, 1), lotkit.NewDisk(), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 1)
	synctest.Test(t, func(t *testing.T) {
		s := openBeside(t, w, disk, identity, 1<<30)
		want := func(age, running time.Duration) {
			t.Helper()
			if got := s.LotsOf(d.ID).ReadAge(); got != (lotstore.ReadAge{Age: age, Known: true, Running: running}) {
				t.Fatalf("it is %+v, want %s, of which %s running", got, age, running)
			}
		}
		check(t, upload(t, s, d, 0))
		time.Sleep(time.Hour)
		check(t, upload(t, s, d, 1))
		time.Sleep(2 * time.Hour)
		want(3*time.Hour, 3*time.Hour)
		s.LotsOf(d.ID).Lot(0).NoteRead(time.Now())
		want(2*time.Hour, 2*time.Hour)
		s.Close()
		time.Sleep(100 * time.Hour)
		s = openBeside(t, w, disk, identity, 1<<30)
		time.Sleep(time.Hour)
		want(103*time.Hour, time.Hour)
	})
}

func TestAFolderLacksAllOnlyOfTheLotsThatTheRelayLastHad(t *testing.T) {
	w, disk, identity, bare := lotkit.NewWorld(26, 1), lotkit.NewDisk(), lotkit.NewDisk(), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(2, 1, 1, 4096), 1)
	want := func(when string, on *lotkit.Disk, lots int) {
		t.Helper()
		if got := lotstore.LacksAll(on, identity); got != lots {
			t.Errorf("%s it lacks all of %d lots, want %d", when, got, lots)
		}
	}
	want("before the first start", bare, 0)
	s := openBeside(t, w, disk, identity, 1<<30)
	check(t, upload(t, s, d, 0))
	old := disk.Kill()
	check(t, upload(t, s, d, 1))
	s.Close()
	want("on a bare mount point", bare, 2)
	want("on an old copy", old, 0)
	openBeside(t, w, old, identity, 1<<30).Close()
	want("after a run on the old copy", bare, 1)
	openBeside(t, w, disk, identity, 1<<30).Close()
	want("after a run on the right disk", bare, 2)
}

func TestAStoreThatWasEmptiedBesideAReadOnlyLedgerIsStillTheRelays(t *testing.T) {
	w, disk, identity := lotkit.NewWorld(27, 1), lotkit.NewDisk(), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 1)
	s := openBeside(t, w, disk, identity, 1<<30)
	check(t, upload(t, s, d, 0))
	identity.Before(func(op lotkit.Op, _ string) error { return map[lotkit.Op]error{lotkit.Write: syscall.EROFS}[op] })
	s.Delete(d.ID)
	for start := range 2 {
		s.Probe()
		s.Close()
		if own, bare := lotstore.LacksAll(disk, identity), lotstore.LacksAll(lotkit.NewDisk(), identity); own != 0 || bare != 1 {
			t.Fatalf("at start %d its store lacks all of %d lots, and a bare mount point of %d", start, own, bare)
		}
		s = openBeside(t, w, disk, identity, 1<<30)
	}
	old := disk.Kill()
	identity.Before(nil)
	s.Delete(d.ID)
	s.Probe()
	if files, err := disk.List(); len(files) > 0 || err != nil {
		t.Errorf("once the ledger is saved, the store has %q: %v", files, err)
	}
	check(t, upload(t, s, w.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 1), 0))
	if lotstore.LacksAll(old, identity) != 1 {
		t.Error("an old copy passes for the store by its traces")
	}
}
