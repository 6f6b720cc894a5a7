//go:build unix

package source

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAShareThatIsLeftOutGoesUnsearched(t *testing.T) {
	film := filepath.Join(t.TempDir(), "film")
	if err := os.MkdirAll(filepath.Join(film, "mounts", "nas"), 0o700); err != nil {
		t.Fatal(err)
	}
	for pattern, want := range map[string]bool{
		"mounts": true, "nas": true, "film/mounts": true, film + "/mounts/n*": true,
		"*.tmp": false, "mounts/nas/cache": false, "./nas": false, "film": false,
	} {
		w, err := newWalker(film, Options{Exclude: []string{"**/cache/*.tmp", pattern}})
		if err != nil {
			t.Fatal(err)
		}
		if p := w.parts[0]; w.surelyExcludes(p, filepath.Join(p.path, "mounts", "nas")) != want {
			t.Errorf("%s leaves the share out: %v", pattern, !want)
		}
	}
}
