package source_test

import (
	"testing"

	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
)

func TestALinuxWastebasketIsSkippedOnWindows(t *testing.T) {
	s, err := source.Scan(t.Context(), treetest.Write(t, t.TempDir(), treetest.Files{"a": "1", ".local/share/Trash/old": "deleted"}), source.Options{})
	treetest.Must(t, err)
	defer s.Close()
	if bytes := s.Listing().ContentBytes(); bytes != 1 {
		t.Errorf("it would send %d bytes", bytes)
	}
}
