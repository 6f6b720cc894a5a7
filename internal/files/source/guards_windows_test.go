package source_test

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/core/listing"
	"baton/internal/files/source"
	"baton/internal/lab/kit/treetest"
)

func TestWritersAreKeptOutOrElseTheirFileIsReadTwice(t *testing.T) {
	dir := t.TempDir()
	treetest.Write(t, dir, treetest.Files{"a": "frame", "b": "frame"})
	free := filepath.Join(dir, "a")
	writer, err := os.OpenFile(filepath.Join(dir, "b"), os.O_WRONLY, 0)
	treetest.Must(t, err)
	defer writer.Close()
	s, err := source.Scan(t.Context(), dir, source.Options{})
	treetest.Must(t, err)
	if a, b := s.NeedsSecondRead(listing.Range{Length: 5}), s.NeedsSecondRead(listing.Range{Off: 5, Length: 5}); a || !b {
		t.Errorf("a second read is needed without a writer: %v, and with one: %v", a, b)
	}
	if source.HasWriter(free) || !source.HasWriter(writer.Name()) {
		t.Error("the file with a writer is not told from the other")
	}
	if os.WriteFile(free, []byte("other"), 0o600) == nil || os.Rename(free, free+"2") == nil || os.Remove(free) == nil {
		t.Error("a guarded file could be changed")
	}
	treetest.Must(t, s.ReadAt(make([]byte, 10), 0))
	if same, err := s.Unchanged(t.Context()); !same || err != nil {
		t.Errorf("Unchanged = %v, %v", same, err)
	}
	treetest.Must(t, s.Close())
	treetest.Must(t, os.WriteFile(free, []byte("other"), 0o600))
}
