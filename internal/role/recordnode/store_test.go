package recordnode

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

func present() error { return nil }

func runStore(t testing.TB, w *recordtest.World, path string, committed func([]change)) (s *store, stop func()) {
	s = must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t)
	s.committed = committed
	return s, background(t, func(ctx context.Context) { _ = s.run(ctx); _ = s.close() })
}

func merging(set *record.Set) func(*txn) error {
	return func(t *txn) error {
		return t.edit(set.ID(), func(rs record.ReplicaState) (record.ReplicaState, error) { return rs.Merge(set, t.now), nil })
	}
}

// dump opens the store in image, and returns all its rows.
func dump(t *testing.T, w *recordtest.World, path string, image []byte) string {
	t.Helper()
	check(t, os.WriteFile(path, image, 0o600))
	s := must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t)
	defer func() { check(t, s.close()) }()
	must(newLiveTable(s))(t)
	return must(query(s, func(tx *bolt.Tx) (rows string, err error) {
		for problem := range tx.Check() {
			err = errors.Join(err, problem)
		}
		for _, name := range buckets {
			for key, value := range scan(tx.Bucket(name), nil, nil) {
				rows += string(join(name, key, value))
			}
		}
		return rows, err
	}))(t)
}

var headBytes = 2 * os.Getpagesize()

func somePages(old, confirmed []byte, rng *rand.Rand) []byte {
	const sector = 512
	image := append(slices.Clone(old), make([]byte, len(confirmed)-len(old))...)
	for at := headBytes; at < len(image); at += sector {
		if rng.IntN(2) == 0 {
			copy(image[at:at+sector], confirmed[at:])
		}
	}
	return image
}

func tornHead(old, confirmed []byte, rng *rand.Rand) []byte {
	image := slices.Clone(confirmed)
	for at := range headBytes {
		if image[at] != old[at] && rng.IntN(8) == 0 {
			image[at] = old[at]
		}
	}
	return image
}

// A commit writes its pages, syncs, writes one of the two head pages, and syncs.
// So a power cut leaves any of the pages with the old head, or all of them with
// some of the new head. Each such disk must hold the state before or after.
func TestPowerCutInEveryCommit(t *testing.T) {
	t.Parallel()
	w, rng, dir := recordtest.NewWorld(5), rand.New(rand.NewPCG(3, 4)), t.TempDir()
	bob := w.User("bob", 0)
	d := w.Offer(w.User("alice", 0), 1<<30, statement.Offer{})
	statements := []signed.Message{d.Name(bob), d.Seal(), d.Certify(d.RollCall(w.Relays(3))), d.Collect(bob), d.Progress(bob, 1, 1), d.Progress(bob, 2, 1), d.Complete(bob)}
	for _, node := range w.Nodes[:4] {
		statements = append(statements, w.Sign(node, statement.ReleaseVote{Delivery: d.ID, Reason: statement.Delivered}))
	}
	withdrawal := w.Sign(w.Key, record.Withdrawal{Serial: bob.Serial})
	writes := []func(*txn) error{
		func(t *txn) error { t.claim(bob.Serial, bob.ID()); return nil },
		func(t *txn) error {
			return t.mergeInviteState(record.News{InviteState: record.InviteState{Serial: bob.Serial, Withdrawal: &withdrawal}})
		},
		merging(d.Set()),
		func(t *txn) error {
			for _, data := range d.Attachments {
				t.attach(d.ID, statement.AttachmentHash(data), data)
			}
			return t.edit(d.ID, func(rs record.ReplicaState) (record.ReplicaState, error) { return rs.Vote(statements[0], t.now) })
		},
	}
	for i := range statements {
		writes = append(writes, merging(d.Set(statements[:i+1]...)))
	}

	path, crashed := filepath.Join(dir, StoreFile), filepath.Join(dir, "crashed")
	s, _ := runStore(t, w, path, func([]change) {})
	for i, write := range writes {
		old := must(os.ReadFile(path))(t)
		check(t, s.update(t.Context(), write))
		confirmed := must(os.ReadFile(path))(t)
		before, after := dump(t, w, crashed, old), dump(t, w, crashed, confirmed)
		if before == after {
			t.Fatalf("write %d was confirmed and is not on the disk", i)
		}
		for range 8 {
			if dump(t, w, crashed, somePages(old, confirmed, rng)) != before {
				t.Fatalf("write %d: a cut before the first sync damaged the old state", i)
			}
			if got := dump(t, w, crashed, tornHead(old, confirmed, rng)); got != before && got != after {
				t.Fatalf("write %d: a torn head left half of it", i)
			}
		}
	}
	if rs := must(s.replicaState(d.ID))(t); rs.Set.Record().Release == nil {
		t.Fatal("the writes don't add up to a release")
	}
}

func TestWaitingWritesShareOneCommit(t *testing.T) {
	t.Parallel()
	w := recordtest.NewWorld(5)
	alice := w.User("alice", 0)
	var commits atomic.Int32
	s, _ := runStore(t, w, filepath.Join(t.TempDir(), StoreFile), func([]change) { commits.Add(1) })
	entered, slowDisk, refusal := make(chan struct{}), make(chan struct{}), errors.New("refused")
	var group sync.WaitGroup
	group.Go(func() { _ = s.update(t.Context(), func(*txn) error { close(entered); <-slowDisk; return nil }) })
	<-entered
	ids, results := make([]delivery.ID, 50), make([]error, 51)
	for i := range ids {
		set := w.Offer(alice, int64(i), statement.Offer{}).Set()
		ids[i] = set.ID()
		group.Go(func() { results[i] = s.update(t.Context(), merging(set)) })
	}
	group.Go(func() { results[50] = s.update(t.Context(), func(*txn) error { return refusal }) })
	eventually(t, "all writes wait", func() bool { return len(s.writes) == len(results) })
	close(slowDisk)
	group.Wait()
	if unknown := must(s.releases(ids))(t).Unknown; commits.Load() != 2 || len(unknown) > 0 || errors.Join(results[:50]...) != nil || !errors.Is(results[50], refusal) {
		t.Fatalf("%d commits, %d writes missing, results %v", commits.Load(), len(unknown), results)
	}
}

func TestAnotherNodesStoreIsRefused(t *testing.T) {
	t.Parallel()
	w, path := recordtest.NewWorld(5), filepath.Join(t.TempDir(), StoreFile)
	check(t, must(openStore(path, w.Net, w.Nodes[0].ID(), present))(t).close())
	if _, err := openStore(path, w.Net, w.Nodes[1].ID(), present); err == nil {
		t.Fatal("opened another node's store")
	}
	check(t, os.WriteFile(path, bytes.Repeat([]byte("junk"), 8192), 0o600))
	if _, err := openStore(path, w.Net, w.Nodes[0].ID(), present); err == nil {
		t.Fatal("opened junk")
	}
}

func TestClockIgnoresAJump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClock(time.Hour)
		time.Sleep(tick)
		if got := c.now(); got != time.Hour+tick {
			t.Fatal(got)
		}
		time.Sleep(365 * 24 * time.Hour)
		if got := c.now(); got != time.Hour+tick+longestStep {
			t.Fatal(got)
		}
	})
}
