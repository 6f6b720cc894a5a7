package site

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestWriteReplacesOnlyAnEarlierPage(t *testing.T) {
	page := func(version string) Files {
		return Files{indexFile: []byte(version), moduleFile: []byte(version), sumsFile: []byte(version + "  " + moduleFile + "\n")}
	}
	own, other := t.TempDir(), t.TempDir()
	if err := os.WriteFile(filepath.Join(other, indexFile), []byte("a site"), 0o644); err != nil {
		t.Fatal(err)
	}
	for _, version := range []string{"old", "new"} {
		if err := page(version).Write(own); err != nil {
			t.Fatal(err)
		}
	}
	if err := page("new").Write(other); err == nil || !strings.Contains(err.Error(), "has another index.html") {
		t.Errorf("a write into another site gave %v", err)
	}
	for dir, want := range map[string]string{own: "new", other: "a site"} {
		if got, err := os.ReadFile(filepath.Join(dir, indexFile)); string(got) != want {
			t.Errorf("the index is %q, %v; want %q", got, err, want)
		}
	}
}
