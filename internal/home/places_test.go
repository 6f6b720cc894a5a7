package home

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/core/fault"
)

func TestANoteThatCannotBeReadPassesNoFolder(t *testing.T) {
	drives, out := (&Home{Dir: t.TempDir()}).Drives(), t.TempDir()
	if err := drives.CheckMounted(out); err != nil {
		t.Fatal(err)
	}
	if err := os.MkdirAll(filepath.Join(drives.dir, placePrefix+"0"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := drives.CheckMounted(out); !fault.Local.Has(err) {
		t.Errorf("the check gives %v", err)
	}
}
