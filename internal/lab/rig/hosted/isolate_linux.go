package hosted

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Isolate makes cmd start in network and mount namespaces of its own, and
// reports whether this process has the rights for that.
func Isolate(ctx context.Context, cmd *exec.Cmd) bool {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	isolated := &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setsid: true, Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	trial := exec.CommandContext(ctx, "ip", "link", "set", "lo", "up")
	trial.SysProcAttr = isolated
	if trial.Run() != nil {
		return false
	}
	cmd.SysProcAttr = isolated
	return true
}

// ShareNetwork leaves a command that was isolated in this process's network namespace.
func ShareNetwork(cmd *exec.Cmd) { cmd.SysProcAttr.Unshareflags &^= syscall.CLONE_NEWNET }

// IsIsolated reports whether this process has other network and mount namespaces than its parent.
func IsIsolated() bool {
	for _, kind := range []string{"net", "mnt"} {
		own, ownErr := os.Readlink("/proc/self/ns/" + kind)
		parents, parentsErr := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", os.Getppid(), kind))
		if ownErr != nil || parentsErr != nil || own == parents {
			return false
		}
	}
	return true
}

// Inside calls do in h's namespace, where the sockets that it opens then stay.
func (h *Host) Inside(do func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer own.Close()
	hosts, err := os.Open(filepath.Join(namespaceDir, h.namespace()))
	if err != nil {
		return err
	}
	defer hosts.Close()
	if err := unix.Setns(int(hosts.Fd()), unix.CLONE_NEWNET); err != nil {
		return err
	}
	return errors.Join(do(), unix.Setns(int(own.Fd()), unix.CLONE_NEWNET))
}
