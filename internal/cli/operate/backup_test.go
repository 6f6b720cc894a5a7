package operate

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/storage/nodedir"
)

func TestARestoreReplacesOnlyDamagedSettingsAndKeepsThem(t *testing.T) {
	dir, patterns := t.TempDir(), []string{"key", "*.json"}
	there := map[string][]byte{"key": []byte("k"), "damaged.json": []byte(`{"a`), "newer.json": []byte(`{"a":2}`)}
	backup := map[string][]byte{"key": []byte("k"), "damaged.json": []byte(`{"a":1}`), "newer.json": []byte(`{"a":1}`)}
	var warned []string
	for _, files := range []map[string][]byte{there, backup} {
		if err := putBack(files, dir, patterns, func(text string) { warned = append(warned, text) }); err != nil {
			t.Fatal(err)
		}
	}
	if len(warned) != 1 || !strings.Contains(warned[0], "damaged.json.damaged") {
		t.Errorf("it warns %q", warned)
	}
	for name, want := range map[string]string{"damaged.json": `{"a":1}`, "damaged.json.damaged": `{"a`, "newer.json": `{"a":2}`} {
		if got, err := os.ReadFile(filepath.Join(dir, name)); string(got) != want {
			t.Errorf("%s has %q: %v", name, got, err)
		}
	}
}

func TestRestoredSettingsMarkNoStoreWhereItOnceWas(t *testing.T) {
	node := &nodedir.Node{Role: nodedir.Record, Dir: t.TempDir(), Key: identity.NewKey(), Listen: ":1"}
	backup, moved := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "store")
	run := func(args ...string) error {
		cmd := recordCommand()
		cmd.SetArgs(append(args, "--dir", node.Dir))
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		return cmd.ExecuteContext(t.Context())
	}
	err := errors.Join(nodedir.Init(node), run("backup", "--out", backup), os.Rename(node.StoreDir, moved), run("set", "--store", moved),
		os.Truncate(filepath.Join(node.Dir, "identity", "node.json"), 9), run("restore", "--from", backup))
	if err != nil {
		t.Fatal(err)
	}
	if !errors.Is(node.CheckStore(), nodedir.ErrNoStore) {
		t.Error("an empty store is marked")
	}
	if err := run("set", "--store", moved); err != nil {
		t.Error(err)
	}
}
