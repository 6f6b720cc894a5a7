package recordnode

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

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
