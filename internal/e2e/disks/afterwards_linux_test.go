package disks

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"baton/internal/lab/kit/baddisk"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAPowerCutAfterAReceiveBringsNoPartialDataBack(t *testing.T) {
	t.Parallel()
	d, c := baddisk.New(t, baddisk.Ext4), smallNetwork(t)
	source, _ := reel(t, 3, 10_000)
	out := filepath.Join(d.Dir, "in")
	ct.Must(c.User("bob").Receive(t.Context(), send(t, c, source), out))(t)
	d.PowerCut()
	names := ct.Must(os.ReadDir(out))(t)
	ct.Check(t, errors.Join(ct.Want("the first name", names[0].Name(), "the-reel"), ct.Want("names", len(names), 1)))
}

// The package fits once, and not twice.
func TestASnapshotDuringADownloadTakesNoSpaceTwice(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("btrfs"); err != nil {
		t.Skip("it needs the program btrfs")
	}
	d, c := baddisk.New(t, baddisk.Btrfs), smallNetwork(t)
	source, want := ct.Package(t, 0, 150e6, 1)
	id, out := send(t, c, source), filepath.Join(d.Dir, "in")
	slow, partial := startReceiving(t, c.User("bob"), id, out)
	ct.Eventually(t, patience, func() error {
		info, err := os.Stat(filepath.Join(partial, "tree", filepath.Base(source)))
		return errors.Join(err, ct.Want("it is being written", err == nil && info.Size() > 0, true))
	})
	ct.Check(t, baddisk.Run("btrfs", "subvolume", "snapshot", "-r", d.Dir, filepath.Join(d.Dir, "snapshot")))
	slow.Kill()
	ct.Check(t, want.Check(ct.Must(c.User("bob").Receive(t.Context(), id, out))(t).Path))
}

func TestAReceiveOntoNTFSLeavesNoHiddenFolder(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("ntfs-3g"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and ntfs-3g")
	}
	c, image, out := smallNetwork(t), filepath.Join(t.TempDir(), "image"), t.TempDir()
	ct.Check(t, errors.Join(baddisk.Run("truncate", "-s", "20M", image), baddisk.Run("mkntfs", "-FQq", image), baddisk.Run("ntfs-3g", image, out)))
	t.Cleanup(func() { ct.Check(t, baddisk.Run("umount", out)) })
	source, _ := reel(t, 3, 10_000)
	ct.Must(c.User("bob").Receive(t.Context(), send(t, c, source), out))(t)
	ct.Check(t, ct.Want("names", len(ct.Must(os.ReadDir(out))(t)), 1))
}
