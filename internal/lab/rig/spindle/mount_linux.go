package spindle

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"baton/internal/lab/rig/hosted"
)

// Mount makes dir the root of an empty disk, until the result is called. Its image lies beside dir. The model
// runs in a process of its own, since one that waits for a disk that it serves can't be ended.
func Mount(ctx context.Context, kind, dir string) (unmount func() error, err error) {
	lab, err := os.Executable()
	if err != nil {
		return nil, err
	}
	err = hosted.Script(ctx, fmt.Sprintf(`mkdir -p %[1]q %[1]q.fuse; truncate -s 32G %[1]q.image
		mkfs.ext4 -q -E assume_storage_prezeroed=1 %[1]q.image`, dir))
	if err != nil {
		return nil, err
	}
	model := exec.CommandContext(context.WithoutCancel(ctx), lab, Command, kind, dir+".image", dir+".fuse")
	model.Stderr, model.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := model.Start(); err != nil {
		return nil, err
	}
	unmount = func() error {
		err := syscall.Unmount(dir, 0)
		_, _ = model.Process.Kill(), model.Wait() // it ends in no other way
		return errors.Join(err, syscall.Unmount(dir+".fuse", syscall.MNT_DETACH))
	}
	// Without direct I/O a loop device sends one request at a time. Detached while in use, it goes with the mount.
	err = hosted.Script(ctx, fmt.Sprintf(`until [ -e %[1]q.fuse/disk ]; do kill -0 %[2]d; sleep 0.1; done
		loop=$(losetup --find --show --direct-io=on %[1]q.fuse/disk); trap 'losetup -d $loop' EXIT
		blockdev --setra 256 $loop; mount $loop %[1]q; rmdir %[1]q/lost+found`, dir, model.Process.Pid))
	if err != nil {
		return nil, errors.Join(err, unmount())
	}
	return unmount, nil
}
