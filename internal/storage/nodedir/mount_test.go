package nodedir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/system/disk"
)

func TestAnOldCopyOfTheStorePassesOnlyOnItsDisk(t *testing.T) {
	n := &Node{Dir: t.TempDir(), StoreDir: t.TempDir(), Key: identity.NewKey()}
	_, mount, err := disk.Locate(n.StoreDir)
	if err := errors.Join(err, os.Mkdir(identityPath(n.Dir, ""), 0o700), n.mark()); err != nil {
		t.Fatal(err)
	}
	for noted, want := range map[string]error{mount: nil, filepath.Join(mount, "absent"): ErrNoStore} {
		if err := os.WriteFile(n.notedMountPath(), []byte(noted), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := n.CheckStore(); !errors.Is(err, want) {
			t.Errorf("on %s, with %s noted, the check gives %v", mount, noted, err)
		}
	}
}
