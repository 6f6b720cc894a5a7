package recordnode

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/statement"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
)

// A start does not check all of a large file.
func TestDamageThatIsFoundLaterStopsTheStore(t *testing.T) {
	t.Parallel()
	w := recordtest.NewWorld(5)
	d := w.Offer(w.User("alice", 0), 1, statement.Offer{})
	for name, use := range map[string]func(*store) error{
		"a read":  func(s *store) error { return second(s.replicaState(d.ID)) },
		"a write": func(s *store) error { return s.update(t.Context(), merging(d.Set())) },
	} {
		path := filepath.Join(t.TempDir(), StoreFile)
		s := must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t)
		file := must(os.OpenFile(path, os.O_WRONLY, 0))(t)
		heads := int64(2 * os.Getpagesize())
		must(file.WriteAt(bytes.Repeat([]byte{0xa5}, int(must(file.Stat())(t).Size()-heads)), heads))(t)
		ended := make(chan error)
		go func() { ended <- s.run(t.Context()) }()
		if use(s) == nil {
			t.Fatalf("%s succeeds", name)
		}
		if err := <-ended; !errors.Is(err, errDamaged) || !strings.Contains(err.Error(), path) {
			t.Errorf("after %s the store ends with %v", name, err)
		}
		check(t, errors.Join(file.Close(), s.close()))
	}
}

// largeStore returns the path of a store that is too large to be checked whole at a start, and one of its lowest branches.
func largeStore(t *testing.T, w *recordtest.World) (path string, branch int64) {
	path = filepath.Join(t.TempDir(), StoreFile)
	check(t, must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t).close())
	db := must(bolt.Open(path, 0o600, &bolt.Options{NoSync: true}))(t)
	check(t, db.Update(func(tx *bolt.Tx) error {
		for i := range uint32(1 << 16) {
			check(t, tx.Bucket(wantedBucket).Put(join(binary.BigEndian.AppendUint32(nil, i<<16), make([]byte, 60)), marked))
		}
		return tx.Bucket(attachmentsBucket).Put(make([]byte, 64), make([]byte, checkedBytes))
	}))
	check(t, db.View(func(tx *bolt.Tx) error {
		return walkPages(tx, func(w *walk) error {
			for number := uint64(tx.Bucket(wantedBucket).Root()); ; {
				below, _ := pagesBelow(must(w.read(number))(t))
				if len(below) == 0 {
					return nil
				}
				branch, number = int64(number), below[len(below)/2].number
			}
		})
	}))
	check(t, db.Close())
	return path, branch
}

func TestALargeStoreHasItsPagesWalked(t *testing.T) {
	long.Only(t)
	t.Parallel()
	w := recordtest.NewWorld(5)
	path, branch := largeStore(t, w)
	file := must(os.OpenFile(path, os.O_RDWR, 0))(t)
	defer file.Close()
	size, leaf := int64(os.Getpagesize()), make([]byte, 8)
	at := branch*size + pageHeadBytes + elementBytes + 8
	must(file.ReadAt(leaf, at))(t)

	must(file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(branch)), at))(t)
	if _, err := openStore(path, w.Net, w.Nodes[0].ID(), present); !errors.Is(err, errDamaged) {
		t.Fatalf("with a cycle the start gives %v", err)
	}
	must(file.WriteAt(leaf, at))(t)
	s := must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t)
	defer s.close()
	scrub := func() (err error) {
		for first := range groups {
			err = errors.Join(err, s.inspect(func(tx *bolt.Tx) error { return checkPagesOf(tx, byte(first)) }))
		}
		return err
	}
	check(t, scrub())
	must(file.WriteAt([]byte{0x40, 0x40, 0x40, 0x40}, int64(binary.NativeEndian.Uint64(leaf))*size+12))(t) // a leaf's count of further pages
	if err := scrub(); !errors.Is(err, errDamaged) {
		t.Errorf("with a damaged leaf the scrub gives %v", err)
	}
}
