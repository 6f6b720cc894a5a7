package recordnode

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
)

func TestGrowingMemoryFindsTheDamageUnderACommit(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		w, path := recordtest.NewWorld(5), filepath.Join(t.TempDir(), StoreFile)
		s := must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t)
		root := must(query(s, func(tx *bolt.Tx) (int64, error) { return int64(tx.Cursor().Bucket().Root()), nil }))(t)
		s.syncing.Lock() // as a commit that never ends does
		await := func(inUse uint64) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return s.awaitRunaway(ctx, func() uint64 { return inUse })
		}
		check(t, await(firstSuspectBytes))

		file := must(os.OpenFile(path, os.O_WRONLY, 0))(t)
		must(file.WriteAt([]byte{0x40, 0x40, 0x40, 0x40}, root*int64(os.Getpagesize())+12))(t) // its count of further pages
		check(t, await(firstSuspectBytes-1))
		wantError(t, "the watch", await(firstSuspectBytes), errDamaged)
		s.syncing.Unlock()
		check(t, errors.Join(file.Close(), s.close()))
	})
}

func TestGrowingMemoryFindsADamagedLeafOfALargeStore(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		w := recordtest.NewWorld(5)
		path, branch := largeStore(t, w)
		s := must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t)
		var leaves []child
		check(t, s.inspect(func(tx *bolt.Tx) error {
			return walkPages(tx, func(w *walk) (err error) { _, leaves, err = w.open(uint64(branch)); return err })
		}))
		awaitDuring := func(key []byte) (found error) {
			_ = s.transact(func(tx *bolt.Tx) error {
				(&txn{store: s, tx: tx, checks: tally{}}).put(wantedBucket, key, marked)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				found = s.awaitRunaway(ctx, func() uint64 { return firstSuspectBytes })
				return errors.New("the commit would never end")
			})
			return found
		}
		check(t, awaitDuring(leaves[1].key))
		file := must(os.OpenFile(path, os.O_WRONLY, 0))(t)
		must(file.WriteAt([]byte{0x40, 0x40, 0x40, 0x40}, int64(leaves[1].number)*int64(os.Getpagesize())+12))(t)
		for _, leaf := range leaves[:3] {
			wantError(t, "the watch", awaitDuring(leaf.key), errDamaged)
		}
		check(t, errors.Join(file.Close(), s.close()))
	})
}
