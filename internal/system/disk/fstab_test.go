//go:build unix

package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAnEmptyMountPointOfTheTableAwaitsADrive(t *testing.T) {
	top := t.TempDir()
	table := "# /dev/sdb1 " + top + "/retired\n#/dev/sdb1 " + top + "/retired\n\nLABEL=raid\t" + top + `/the\040raid/ xfs nofail 0 2` + "\nnas:/in " + top + "/used nfs"
	for folder, want := range map[string]bool{"the raid": true, "retired": false, "other": false, "used/reel": false} {
		if err := os.MkdirAll(filepath.Join(top, folder), 0o700); err != nil {
			t.Fatal(err)
		}
		if got := awaited(table)(filepath.Join(top, folder)); got != want {
			t.Errorf("%s awaits a drive: %v", folder, got)
		}
	}
	if awaited(table)(filepath.Join(top, "used")) {
		t.Error("a folder that is in use awaits a drive")
	}
}

func TestTheTableMayNameAMountPointThroughSymlinks(t *testing.T) {
	top, _ := filepath.EvalSymlinks(t.TempDir())
	raid := filepath.Join(top, "raid")
	if err := errors.Join(os.Mkdir(raid, 0o700), os.Symlink(top, top+"/mnt"), os.Symlink("raid", top+"/big")); err != nil {
		t.Fatal(err)
	}
	for _, listed := range []string{"/mnt/raid", "/big", "/mnt/big/"} {
		if !awaited("LABEL=raid " + top + listed + " xfs")(raid) {
			t.Errorf("as %s, the folder awaits no drive", listed)
		}
	}
}
