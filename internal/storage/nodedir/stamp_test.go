package nodedir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/core/identity"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func markedNode(t *testing.T) *Node {
	n := &Node{Dir: t.TempDir(), StoreDir: t.TempDir(), Key: identity.NewKey()}
	must(t, os.Mkdir(identityPath(n.Dir, ""), 0o700), n.mark())
	return n
}

// leaveOnAnotherDisk makes it seem that the lots were last stamped on a disk that is absent now.
func leaveOnAnotherDisk(t *testing.T, n *Node) {
	tokens, _ := n.notedStamp()
	must(t, n.noteStamp("/absent", tokens...))
}

func TestOnlyTheLatestCopyOfTheLotsPassesOnAnotherDisk(t *testing.T) {
	n := markedNode(t)
	leaveOnAnotherDisk(t, n)
	must(t, n.StampLots(false))
	earlier, err := os.ReadFile(n.stampPath())
	must(t, err, n.StampLots(false))
	if tokens, _ := n.notedStamp(); tokens[0] != string(earlier) {
		t.Error("an idle disk is written to")
	}
	must(t, os.Chtimes(n.lotsPath(), time.Time{}, time.Unix(1, 0)), n.StampLots(false)) // as if a lot had come
	latest, err := os.ReadFile(n.stampPath())
	must(t, err, os.WriteFile(n.stampPath(), earlier, 0o600), n.CheckStore()) // it is on the right disk

	leaveOnAnotherDisk(t, n)
	for _, err := range []error{n.CheckStore(), n.StampLots(false)} {
		if !errors.Is(err, ErrNoStore) {
			t.Errorf("an earlier copy gives %v", err)
		}
	}
	must(t, os.WriteFile(n.stampPath(), latest, 0o600), n.CheckStore(), os.Remove(n.stampPath()))
	if restored, err := n.Restore(); !restored || err != nil || n.CheckStore() != nil {
		t.Errorf("a restore gives %t and %v, and then the check %v", restored, err, n.CheckStore())
	}
}

func TestABareMountPointIsNotStamped(t *testing.T) {
	n := markedNode(t)
	leaveOnAnotherDisk(t, n)
	must(t, n.StampLots(false))
	token, err := os.ReadFile(n.stampPath())
	must(t, err, os.Remove(n.stampPath()), n.StampLots(true), os.WriteFile(n.stampPath(), token, 0o600))
	leaveOnAnotherDisk(t, n)
	must(t, n.CheckStore())
}

func TestACopyWithALotCutShortIsRefused(t *testing.T) {
	original, copied := markedNode(t), markedNode(t)
	put := func(n *Node, data string) error {
		return errors.Join(os.MkdirAll(n.lotsPath(), 0o700), os.WriteFile(filepath.Join(n.lotsPath(), "a.lot"), []byte(data), 0o600))
	}
	must(t, put(original, "whole"), put(copied, ""))
	if copied.CheckCopyOf(original.StoreDir) == nil {
		t.Error("an empty lot passes")
	}
	must(t, put(copied, "whole"), copied.CheckCopyOf(original.StoreDir))
}
