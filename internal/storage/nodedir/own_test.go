//go:build unix

package nodedir

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/identity"
	"baton/internal/system/disk"
)

func newNode(t *testing.T) *Node {
	t.Helper()
	n := &Node{Role: Record, Dir: filepath.Join(t.TempDir(), "node"), Key: identity.NewKey(), Listen: ":1"}
	must(t, Init(n))
	return n
}

// run opens a node and keeps its lock, until the test ends.
func run(t *testing.T, n *Node) (stopped <-chan error) {
	t.Helper()
	n, err := Open(n.Dir)
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- n.KeepLock(ctx) }()
	t.Cleanup(func() { cancel(); n.Close() })
	return ended
}

func awaitLooks(looks int) {
	time.Sleep(time.Duration(looks) * lockInterval)
	synctest.Wait()
}

func TestARunningNodeKeepsItsLockWhateverBecomesOfTheFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, rng := newNode(t), rand.New(rand.NewPCG(1, 6))
		stopped := run(t, n)
		for step := range 100 {
			for _, path := range []string{LockPath(n.Dir), LockPath(n.Dir) + ".holder"} {
				switch rng.IntN(3) {
				case 0:
					must(t, os.Remove(path))
				case 1:
					must(t, disk.WriteFile(path, []byte(`{"pid":1,"what":"an earlier run"}`), 0o600))
				}
			}
			awaitLooks(1)
			if holder, running := Running(n.Dir); !running || holder.PID != os.Getpid() || len(stopped) > 0 {
				t.Fatalf("step %d: running is %t, as %+v", step, running, holder)
			}
		}
	})
}

func TestOfTwoProcessesInOneFolderOneStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		first := run(t, n)
		must(t, os.Remove(LockPath(n.Dir)))
		brief, err := Open(n.Dir)
		must(t, err)
		awaitLooks(1)
		brief.Close()
		if awaitLooks(3); len(first) > 0 {
			t.Fatalf("a start that has failed stops the node: %v", <-first)
		}
		must(t, os.Remove(LockPath(n.Dir)))
		second := run(t, n)
		awaitLooks(4)
		if len(first) == 0 || len(second) > 0 || !errors.As(<-first, new(*disk.LockedError)) {
			t.Error("the process without the lock does not stop, or the other does")
		}
	})
}

func TestANodeLeavesAloneTheFolderThatHasTakenItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, other := newNode(t), newNode(t)
		run(t, n)
		must(t, os.Rename(n.Dir, n.Dir+".old"), os.Rename(other.Dir, n.Dir))
		awaitLooks(2)
		if _, running := Running(n.Dir); running || n.keep(closedFile, []byte("closed")) == nil || n.EraseKey() == nil {
			t.Error("the node has locked, written to or erased another node's folder")
		}
	})
}

func TestTwoRelaysShareNoFolderOfLots(t *testing.T) {
	first, second := newNode(t), newNode(t)
	must(t, os.Mkdir(first.lotsPath(), 0o700), os.Symlink(first.lotsPath(), second.lotsPath()))
	must(t, first.MarkLots(), second.MarkLots(), first.CheckStore())
	if err := second.CheckStore(); err == nil || !strings.Contains(err.Error(), "another relay") {
		t.Errorf("the second finds %v", err)
	}
}

func TestTheFolderOfTheLotsDoesNotPassForTheStore(t *testing.T) {
	n := newNode(t)
	must(t, os.Mkdir(n.lotsPath(), 0o700), n.MarkLots())
	if n.StoreDir = n.lotsPath(); !errors.Is(n.CheckStore(), ErrNoStore) {
		t.Errorf("the check gives %v", n.CheckStore())
	}
}
