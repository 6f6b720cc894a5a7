package disk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestWildcardsMatchAsOnWindows(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"dpx/1.dpx", "dpx/2.DPX", "dpx/3.dpx2", "dpx/notes", "take [1]/1.dpx", "file"} {
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(name, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for typed, want := range map[string]string{ // an empty one is an error
		"dpx/*.dpx":    "dpx/1.dpx|dpx/2.DPX",
		"dpx/*.*":      "dpx/1.dpx|dpx/2.DPX|dpx/3.dpx2|dpx/notes",
		"*/1.dpx":      "dpx/1.dpx|take [1]/1.dpx",
		"t*[1]/?.dpx":  "take [1]/1.dpx",
		"no such [1]/": "no such [1]/",
		"dpx/*.wav":    "",
		"gone/*":       "",
	} {
		found, err := ExpandWildcards([]string{typed})
		if got := filepath.ToSlash(strings.Join(found, "|")); got != want || (err != nil) != (want == "") {
			t.Errorf("%s matches %q, %v", typed, got, err)
		}
	}
}
