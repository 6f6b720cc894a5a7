package baddisk

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

// copyMounts makes a mount namespace with a copy of every mount, as tests that run beside this one do.
func copyMounts(t *testing.T) {
	bystander := exec.CommandContext(t.Context(), "sleep", "600")
	bystander.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	ct.Check(t, bystander.Start())
	t.Cleanup(func() { _ = bystander.Wait() })
}

func TestADiskEndsBeforeAnotherNamespaceThatHasItMounted(t *testing.T) {
	t.Run("disk", func(inner *testing.T) {
		New(inner, Ext4)
		copyMounts(t)
	})
}

func TestAPowerCutReachesADiskThatAnotherNamespaceHasMounted(t *testing.T) {
	d := New(t, NoJournal)
	copyMounts(t)

	file := filepath.Join(d.Dir, "unsynced")
	d.Fail(Holding("unsynced"))
	ct.Check(t, Run("touch", file))
	d.PowerCut()
	if _, err := os.Stat(file); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a file that never reached the device: %v", err)
	}
}

func TestNoChildKeepsTheDeviceOfAKilledTestOpen(t *testing.T) {
	New(t, Ext4)
	ct.Check(t, Run("sh", "-c", "! ls -l /proc/self/fd | grep /dev/fuse"))
}
