package source_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/files/source"
)

// As in `send raid/* usb/* --exclude raid/secret.mov`.
func TestAPathToOneOfSeveralLeavesItOut(t *testing.T) {
	dir := t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	for _, name := range []string{"raid/secret.mov", "raid/a.tmp", "raid/reel/cache", "raid/reel/frame", "usb/b.tmp"} {
		if err := errors.Join(os.MkdirAll(filepath.Dir(at(name)), 0o700), os.WriteFile(at(name), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	s, err := source.Scan(t.Context(), "film", source.Options{
		Parts:   []string{at("raid/secret.mov"), at("raid/a.tmp"), at("raid/reel"), at("usb/b.tmp")},
		Exclude: []string{at("raid/secret.mov"), at("raid/*.tmp"), at("raid/*/cache")},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var names []string
	for _, e := range s.Listing().Entries[1:] {
		names = append(names, e.Name)
	}
	if !slices.Equal(names, []string{"b.tmp", "reel", "frame"}) {
		t.Errorf("it sends %q", names)
	}
}
