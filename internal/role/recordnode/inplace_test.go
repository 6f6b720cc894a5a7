package recordnode

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
)

func putRow(i int) func(*txn) error {
	return func(t *txn) error { t.put(rootsBucket, rowKey(i), marked); return nil }
}

func rowKey(i int) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, digest.Size-4), uint32(i))
}

// rowsUnder counts the rows that a start from the file under path would find.
func rowsUnder(t *testing.T, path string) (rows int) {
	t.Helper()
	copied := filepath.Join(t.TempDir(), StoreFile)
	check(t, os.WriteFile(copied, must(os.ReadFile(path))(t), 0o600))
	db := must(openDatabase(copied))(t)
	defer db.Close()
	check(t, db.View(func(tx *bolt.Tx) error { rows = tx.Bucket(rootsBucket).Stats().KeyN; return nil }))
	return rows
}

func renameOver(t *testing.T, path string, data []byte) {
	t.Helper()
	check(t, os.WriteFile(path+".copy", data, 0o600))
	check(t, os.Rename(path+".copy", path))
}

func TestWhatIsAcknowledgedIsUnderTheStoresName(t *testing.T) {
	w := recordtest.NewWorld(5)
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			rng, folder := rand.New(rand.NewPCG(seed, 5)), filepath.Join(t.TempDir(), "store")
			check(t, os.Mkdir(folder, 0o700))
			path := filepath.Join(folder, StoreFile)
			s, stop := runStore(t, w, path, func([]change) {})
			defer stop()
			copies := [][]byte{must(os.ReadFile(path))(t)}
			meddle := func() {
				copied := copies[rng.IntN(len(copies))]
				switch rng.IntN(6) {
				case 0:
					check(t, os.RemoveAll(path))
				case 1:
					renameOver(t, path, copied)
				case 2:
					renameOver(t, path, copied[:rng.IntN(len(copied))])
				case 3: // the whole folder is swapped for an earlier copy
					check(t, os.Rename(folder, filepath.Join(t.TempDir(), "old")))
					check(t, os.Mkdir(folder, 0o700))
					renameOver(t, path, copied)
				}
			}
			for i := range 12 {
				check(t, s.update(t.Context(), func(tx *txn) error { meddle(); return putRow(i)(tx) }))
				if rows := rowsUnder(t, path); rows != i+1 {
					t.Fatalf("seed %d: %d of %d acknowledged rows are under the name", seed, rows, i+1)
				}
				copies = append(copies, must(os.ReadFile(path))(t))
			}
			renameOver(t, path, copies[0])
			time.Sleep(2 * lookEvery)
			synctest.Wait()
			if rows := rowsUnder(t, path); rows != 12 {
				t.Errorf("seed %d: an idle store has left %d of 12 rows under its name", seed, rows)
			}
		})
	}
}

func TestAStoreOverwritesNoFileThatMayHaveMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := recordtest.NewWorld(5)
		others := filepath.Join(t.TempDir(), StoreFile)
		check(t, must(openStore(others, w.Net, w.Nodes[1].ID(), present))(t).close())
		later := filepath.Join(t.TempDir(), StoreFile)
		s, stop := runStore(t, w, later, func([]change) {})
		for i := range 10 {
			check(t, s.update(t.Context(), putRow(i)))
		}
		stop()
		for _, theirs := range []string{others, later} {
			path, data := filepath.Join(t.TempDir(), StoreFile), must(os.ReadFile(theirs))(t)
			s, stop := runStore(t, w, path, func([]change) {})
			renameOver(t, path, data)
			for i := range 12 {
				if err := s.update(t.Context(), putRow(i)); err == nil || !strings.Contains(err.Error(), "no earlier copy") {
					t.Fatalf("write %d gives %v", i, err)
				}
			}
			if !bytes.Equal(must(os.ReadFile(path))(t), data) {
				t.Error("the file was changed")
			}
			check(t, os.Remove(path))
			check(t, s.update(t.Context(), putRow(1)))
			if rows := rowsUnder(t, path); rows != 2 {
				t.Errorf("once the name is free, %d rows are under it", rows)
			}
			stop()
		}
	})
}

func TestANodeShowsNothingThatItsNextStartWouldNotFind(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.handOff(statement.Offer{Keep: 3600}, n.bob)
		time.Sleep(time.Second)
		renameOver(t, n.file(0), must(os.ReadFile(n.file(1)))(t)) // which the node never overwrites
		for range 2 {
			if _, err := call(n, n.bob.Key, 0, wire.RecordWrite, wire.WriteRequest{Delivery: d.ID, Entries: d.Entries(d.Complete(n.bob))}); err == nil {
				t.Fatal("the node acknowledges the receipt")
			}
		}
		if _, err := call(n, n.bob.Key, 0, wire.RecordView, wire.ReadRequest{Delivery: d.ID}); !wire.Unavailable.Has(err) {
			t.Fatalf("a read gives %v", err)
		}
		check(t, os.Remove(n.file(0)))
		time.Sleep(2 * lookEvery)
		if state := n.own(0, d.ID).State; state != record.Delivered {
			t.Errorf("once the name is free, the delivery is %s", state)
		}
	})
}

func TestAStoreOverwritesNoFileThatIsOpenElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, path := recordtest.NewWorld(5), filepath.Join(t.TempDir(), StoreFile)
		s, stop := runStore(t, w, path, func([]change) {})
		defer stop()
		renameOver(t, path, must(os.ReadFile(path))(t))
		other := must(openDatabase(path))(t)
		for i := range 3 {
			if err := s.update(t.Context(), putRow(i)); err == nil || rowsUnder(t, path) != 0 {
				t.Fatalf("write %d gives %v, or has changed the file", i, err)
			}
		}
		check(t, other.Close())
		check(t, s.update(t.Context(), putRow(3)))
		if rows := rowsUnder(t, path); rows != 2 {
			t.Errorf("once the file is closed, %d rows are under its name", rows)
		}
	})
}

func TestAStoreInUseIsNotCalledDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, path := recordtest.NewWorld(5), filepath.Join(t.TempDir(), StoreFile)
		defer must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t).close()
		if _, err := openStore(path, w.Net, w.Nodes[0].ID(), present); err == nil || !strings.Contains(err.Error(), "in use by another process") {
			t.Errorf("a second start gives %v", err)
		}
	})
}

func BenchmarkConfirm(b *testing.B) {
	w := recordtest.NewWorld(5)
	s := must(openStore(filepath.Join(b.TempDir(), StoreFile), w.Net, w.Nodes[0].ID(), present))(b)
	defer s.close()
	s.committed = func([]change) {}
	b.Run("alone", func(b *testing.B) {
		for b.Loop() {
			check(b, s.confirm())
		}
	})
	b.Run("in a commit", func(b *testing.B) {
		for b.Loop() {
			s.commit(nil)
		}
	})
}
