package nodedir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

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

// noteDisk leaves what b613c1b did for lots on a disk that is absent now.
func noteDisk(t *testing.T, n *Node, tokens string) {
	must(t, os.MkdirAll(n.lotsPath(), 0o700), os.WriteFile(identityPath(n.Dir, stampFile), []byte(tokens+" /absent"), 0o600))
}

func TestAnEarlierReleasesNoteOfTheDiskCountsUntilItIsDropped(t *testing.T) {
	for _, tokens := range []string{"latest", "before,latest", ",latest"} {
		n := markedNode(t)
		noteDisk(t, n, tokens)
		stamp := func(token string) error {
			return os.WriteFile(filepath.Join(n.lotsPath(), stampFile), []byte(token), 0o600)
		}
		bare := n.CheckStore()
		must(t, stamp("earlier"))
		if copied := n.CheckStore(); !errors.Is(bare, ErrNoStore) || !errors.Is(copied, ErrNoStore) {
			t.Errorf("with %q noted, a bare mount point gives %v, and an earlier copy %v", tokens, bare, copied)
		}
		must(t, stamp("latest"), n.CheckStore(), n.DropDiskNotes(), n.CheckStore())
		if left, _ := filepath.Glob(filepath.Join(n.lotsPath(), "*")); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	}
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
