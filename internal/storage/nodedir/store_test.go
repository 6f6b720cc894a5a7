package nodedir

import (
	"errors"
	"os"
	"testing"

	"baton/internal/core/identity"
)

func TestRestoringADamagedMarkerGivesUpNoDisk(t *testing.T) {
	n := markedNode(t)
	noteDisk(t, n, "token")
	must(t, os.WriteFile(n.markerPath(), []byte("damaged"), 0o600))
	if _, err := n.Restore(); !errors.Is(err, ErrNoStore) || !errors.Is(n.CheckStore(), ErrNoStore) {
		t.Errorf("without the lots' disk a restore gives %v, and then the check %v", err, n.CheckStore())
	}
	_, err := n.Restore()
	must(t, err, n.CheckStore())
}

func TestAnInitThatCannotMarkItsStoreCanBeRepeated(t *testing.T) {
	n := &Node{Role: Record, Dir: t.TempDir(), StoreDir: t.TempDir(), Key: identity.NewKey(), Listen: ":1"}
	if os.Symlink("absent", n.lotsPath()) != nil {
		t.Skip("no links here")
	}
	if Init(n) == nil {
		t.Fatal("it takes a link to nothing")
	}
	must(t, os.Remove(n.lotsPath()), Init(n))
}
