package disk

import (
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/core/fault"
)

func TestALockThatCannotBeTakenIsNamedWithItsFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "gone")
	_, err := Lock(filepath.Join(dir, "send.lock"), "a send")
	if !fault.Local.Has(err) || !strings.Contains(err.Error(), "the lock send.lock in ") || !strings.Contains(fault.Hint(err), "without file locks") {
		t.Errorf("the error is %v", err)
	}
}
