package lotstore_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
)

// A meddler is another program in a store's folder. Between any two of the store's operations it may begin to copy a
// file, rename such a copy over its original, delete a file, or link two files.
type meddler struct {
	disk   *lotkit.Disk
	rng    *rand.Rand
	wanted func(name string) bool

	mu     sync.Mutex
	copies map[string][]byte
	acts   int
}

func meddle(disk *lotkit.Disk, seed uint64, wanted func(string) bool) *meddler {
	m := &meddler{disk: disk, rng: rand.New(rand.NewPCG(seed, 4)), wanted: wanted, copies: map[string][]byte{}}
	disk.Before(m.step)
	return m
}

func (m *meddler) step(lotkit.Op, string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	files := m.disk.Files()
	var names []string
	for name := range files {
		if m.wanted(name) {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) == 0 {
		return nil
	}
	name, other := names[m.rng.IntN(len(names))], names[m.rng.IntN(len(names))]
	switch roll := m.rng.IntN(40); {
	case roll < 10 && m.copies[name] == nil:
		m.copies[name] = files[name]
	case roll < 4:
		m.disk.Replace(name, m.copies[name])
		delete(m.copies, name)
		m.acts++
	case roll == 10:
		m.disk.Replace(name, nil)
		m.acts++
	case roll == 11 && bytes.Equal(files[name], files[other]):
		m.disk.Link(other, name)
	}
	return nil
}

func TestNoReplacedFileIsSignedFor(t *testing.T) {
	w := lotkit.NewWorld(21, 1)
	d := w.NewDelivery(lotkit.Shape(2, 1, 3, 4096), 1)
	signed, refused := 0, 0
	for seed := range uint64(300) {
		disk := lotkit.NewDisk()
		s := open(t, w, disk, 1<<30)
		meddle(disk, seed, func(name string) bool { return strings.HasSuffix(name, ".part") })
		var lots []*lotstore.Lot
		for index := range 3 {
			lot, err := s.Reserve(d.Admitted, index)
			check(t, err)
			lots = append(lots, lot)
		}
		for row := range 3 {
			for _, lot := range lots {
				_ = put(t, d, lot, row) // the commit then fails too
			}
		}
		for _, lot := range lots {
			if wrong, err := lot.Commit(d.Roots(0), nil); err != nil || wrong.Len() > 0 {
				refused++
			} else if signed++; intact(open(t, w, disk.Kill(), 1<<30), d, lot.Index()) != nil {
				t.Fatalf("seed %d: lot %d is signed for, and its file is not whole", seed, lot.Index())
			}
		}
		if err := s.Trouble(); err != nil {
			t.Fatalf("seed %d: the store takes no more lots: %v", seed, err)
		}
	}
	if signed < 100 || refused < 100 {
		t.Errorf("%d lots were signed for and %d refused", signed, refused)
	}
}

func TestNoRepairThatWasUndoneIsSignedFor(t *testing.T) {
	c, repaired, undone := newLastCopy(t), 0, 0
	for seed := range uint64(200) {
		s, disk := c.start(t, cutShort)
		lot := s.LotsOf(c.ID).Lot(0)
		s.LotsOf(c.ID).Learn(c.Admitted)
		meddle(disk, seed, func(name string) bool { return !strings.HasSuffix(name, ".lot") })
		if _, err := repairInPlace(c.Delivery, lot, true); err != nil {
			undone++
		} else if repaired++; !bytes.Equal(disk.Files()[c.name], c.sound) {
			t.Fatalf("seed %d: the lot is signed for again, and its file is not whole", seed)
		}
	}
	if repaired < 20 || undone < 20 {
		t.Errorf("%d repairs held and %d did not", repaired, undone)
	}
}

func TestTheLedgerOutlivesItsFile(t *testing.T) {
	w := lotkit.NewWorld(22, 1)
	d := w.NewDelivery(lotkit.Shape(7, 1, 1, 4096), 1)
	acts := 0
	for seed := range uint64(100) {
		identity := lotkit.NewDisk()
		s := openBeside(t, w, lotkit.NewDisk(), identity, 1<<30)
		m := meddle(identity, seed, func(string) bool { return true })
		for index := range 8 {
			_ = upload(t, s, d, index) // a lot that can't be listed is not signed for
			s.Probe()
		}
		identity.Before(nil)
		s.Probe()
		listed := openBeside(t, w, lotkit.NewDisk(), identity.PowerCut(nil), 1<<30).Missing()[d.ID]
		if signed := signedNow(s, d); !listed.Equal(signed) || s.Trouble() != nil {
			t.Fatalf("seed %d: %v are signed for and %v listed; trouble: %v", seed, signed, listed, s.Trouble())
		}
		acts += m.acts
	}
	if acts < 100 {
		t.Errorf("the ledger was replaced only %d times", acts)
	}
}

func TestACopyUnderALotsEarlierNameDoesNotCostTheLot(t *testing.T) {
	c := newLastCopy(t)
	disk := lotkit.NewDisk()
	disk.Replace(c.name, c.sound)
	disk.Replace(strings.TrimSuffix(c.name, ".lot")+".part", c.sound)
	s := open(t, c.world, disk, 1<<30)
	s.Probe()
	if files := disk.Files(); len(files) != 1 || !signedLots(t, s, c.Delivery).Has(0) {
		t.Errorf("%d files are left, and the store has %+v", len(files), s.Usage())
	}
}

func TestANewFileIsNeverWrittenThroughALink(t *testing.T) {
	for i, link := range []func(from, to string) error{os.Link, os.Symlink} {
		folder, theirs := t.TempDir(), filepath.Join(t.TempDir(), "theirs")
		check(t, os.WriteFile(theirs, []byte("theirs"), 0o600))
		name := fmt.Sprint(i)
		if link(theirs, filepath.Join(folder, name)) != nil {
			t.Skip("no links here")
		}
		f, err := lotstore.Dir(folder, func() error { return nil }).Create(name, lotstore.WriteWarm, 0, 4096)
		check(t, err)
		check(t, f.Close())
		if data, _ := os.ReadFile(theirs); string(data) != "theirs" {
			t.Errorf("the other file now has %d bytes", len(data))
		}
	}
}
