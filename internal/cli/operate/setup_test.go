package operate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/kit/treetest"
	"baton/internal/storage/nodedir"
)

func TestNoRelayIsSetUpWhereADiskMayBeMissing(t *testing.T) {
	top := treetest.Write(t, t.TempDir(), treetest.Files{
		"empty/lost+found": treetest.Folder, "unmounted/old": treetest.Folder, "link": treetest.Symlink("gone"), "via": treetest.Symlink("unmounted"),
		"marked/" + nodedir.MarkerFile: "", "keyless/store/lots": treetest.Folder,
	})
	resolved, err := filepath.EvalSymlinks(top)
	if err != nil {
		t.Fatal(err)
	}
	due := func(folder string) bool { return folder == filepath.Join(resolved, "unmounted") }
	for _, c := range []struct{ dir, store, refusal string }{
		{"empty", "empty/store", ""},
		{"new", "new/store", ""},
		{"new", "empty", ""},
		{"gone/relay", "gone/relay/store", "is not there"},
		{"new", "gone/store", "is not there"},
		{"link", "link/store", "link to nothing"},
		{"new", "link", "link to nothing"},
		{"unmounted", "unmounted/store", "fstab"},
		{"via/old/relay", "empty", "fstab"},
		{"new", "unmounted/store", "fstab"},
		{"new", "marked", "a relay that has run"},
		{"keyless", "keyless/store", "a relay that has run"},
	} {
		err := checkUnused(&nodedir.Node{Role: nodedir.Relay, Dir: filepath.Join(top, c.dir), StoreDir: filepath.Join(top, c.store)}, due)
		if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
	}
	if _, err := os.Lstat(filepath.Join(top, "new")); err == nil {
		t.Error("the check has made a folder")
	}
}
