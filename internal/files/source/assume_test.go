package source_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/files/source"
)

func TestAnEarlierListingIsNotAssumedOnceAFileOfItIsExcluded(t *testing.T) {
	dir := t.TempDir()
	reel := filepath.Join(dir, "reel")
	if err := errors.Join(os.Mkdir(reel, 0o700), os.WriteFile(filepath.Join(reel, "secret.mov"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for path, parts := range map[string][]string{dir: nil, "film": {reel}} {
		scanned, err := source.Scan(t.Context(), path, source.Options{Parts: parts})
		if err != nil {
			t.Fatal(err)
		}
		scanned.Close()
		for pattern, want := range map[string]bool{"*.tmp": true, "*.mov": false, "reel": false, "reel/secret.mov": false} {
			s, err := source.Assume(path, source.Options{Parts: parts, Exclude: []string{pattern}}, scanned.Listing())
			if err == nil {
				s.Close()
			}
			if (err == nil) != want {
				t.Errorf("%s without %s: got %v, want it assumed: %v", path, pattern, err, want)
			}
		}
	}
}
