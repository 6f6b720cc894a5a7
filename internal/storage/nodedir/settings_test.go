package nodedir

import (
	"os"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

func TestInitKeepsAKeyThatHasLostItsSettings(t *testing.T) {
	dir := t.TempDir()
	first := &Node{Role: Record, Dir: dir, Key: identity.NewKey(), Listen: ":7441"}
	if err := Init(first); err != nil {
		t.Fatal(err)
	}
	for _, lost := range []string{identityPath(dir, settingsFile), first.StoreDir} {
		if err := os.RemoveAll(lost); err != nil {
			t.Fatal(err)
		}
	}
	if err := Init(&Node{Role: Record, Dir: dir, Key: identity.NewKey(), Listen: ":7441"}); !fault.Local.Has(err) {
		t.Errorf("a second Init gives %v", err)
	}
	if kept, err := os.ReadFile(identityPath(dir, keyFile)); err != nil || strings.TrimSpace(string(kept)) != first.Key.Secret() {
		t.Errorf("the first key is gone (%v)", err)
	}
}
