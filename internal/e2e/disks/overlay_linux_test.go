package disks

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/kit/baddisk"
	ct "baton/internal/lab/kit/clustertest"
)

// Overlayfs does not tell a sync of the whole file system that a write has failed.
func TestAFailedWriteInAContainerIsNotSignedFor(t *testing.T) {
	t.Parallel()
	for _, files := range []int{400, 4200} { // all can be pinned in memory, or not
		t.Run(fmt.Sprint(files), func(t *testing.T) {
			t.Parallel()
			d, c := baddisk.New(t, baddisk.Ext4), smallNetwork(t)
			path, want := reel(t, files, 3000)
			id, bob := send(t, c, path), c.User("bob")
			upper, work, out := filepath.Join(d.Dir, "upper"), filepath.Join(d.Dir, "work"), t.TempDir()
			ct.Check(t, baddisk.Run("mkdir", upper, work))
			if err := baddisk.Run("mount", "-t", "overlay", "-o", fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", t.TempDir(), upper, work), "overlay", out); err != nil {
				t.Skip("it needs overlayfs:", err)
			}
			func() {
				defer ct.Eventually(t, time.Minute, func() error { return baddisk.Run("umount", out) })
				d.Fail(baddisk.Holding(frameText + "342" + frameText))
				ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", out), 5, "input/output error")
				d.StopFailing()
				receiveAtLast(t, bob, id, out)
			}()
			d.PowerCut()
			ct.Check(t, want.Check(filepath.Join(upper, "the-reel")))
		})
	}
}
