package memo

import (
	"os"
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/lab/kit/treetest"
)

func TestADamagedListingIsNotUsed(t *testing.T) {
	m := &Memo{t.TempDir(), delivery.ID{1}}
	treetest.Must(t, m.KeepListing([]byte("files")))
	if got := m.Listing(); string(got) != "files" {
		t.Fatalf("got %q", got)
	}
	if other := (&Memo{m.Dir, delivery.ID{2}}); other.Listing() != nil {
		t.Error("another delivery's listing was used")
	}
	stored, err := os.ReadFile(m.file("listing"))
	treetest.Must(t, err)
	for at := range stored {
		changed := slices.Clone(stored)
		changed[at]++
		for _, damaged := range [][]byte{changed, stored[:at]} {
			treetest.Must(t, os.WriteFile(m.file("listing"), damaged, 0o600))
			if m.Listing() != nil {
				t.Errorf("damage at byte %d went unseen", at)
			}
		}
	}
}
