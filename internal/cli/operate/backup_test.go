package operate

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARestoreReplacesOnlyDamagedSettingsAndKeepsThem(t *testing.T) {
	dir, patterns := t.TempDir(), []string{"key", "*.json"}
	there := map[string][]byte{"key": []byte("k"), "damaged.json": []byte(`{"a`), "newer.json": []byte(`{"a":2}`)}
	backup := map[string][]byte{"key": []byte("k"), "damaged.json": []byte(`{"a":1}`), "newer.json": []byte(`{"a":1}`)}
	for _, files := range []map[string][]byte{there, backup} {
		if err := putBack(files, dir, patterns); err != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string]string{"damaged.json": `{"a":1}`, "damaged.json.damaged": `{"a`, "newer.json": `{"a":2}`} {
		if got, err := os.ReadFile(filepath.Join(dir, name)); string(got) != want {
			t.Errorf("%s has %q: %v", name, got, err)
		}
	}
}
