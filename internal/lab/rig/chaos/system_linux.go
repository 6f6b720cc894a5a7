package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func nodeAttributes(ownGroup bool, group int) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	if ownGroup {
		attributes.Credential = &syscall.Credential{Uid: uint32(os.Getuid()), Gid: uint32(group)}
	}
	return attributes
}

func toolAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func mountMemory(dir string) error { return unix.Mount("tmpfs", dir, "tmpfs", 0, "") }

// A disk is an ext4 file system in an image file. It goes with the mount namespace.
type disk struct {
	dir, image string
	device     *os.File
}

func newDisk(ctx context.Context, dir string, bytes int64) (*disk, error) {
	d := &disk{dir: dir, image: dir + ".img"}
	// Without an initialised journal a new image costs no memory, and it is all zeros anyway.
	err := errors.Join(os.MkdirAll(dir, 0o755), run(ctx, "", "mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-N", "8192",
		"-E", "lazy_journal_init=1,lazy_itable_init=1,nodiscard", d.image, fmt.Sprint(bytes/4096)))
	if err == nil {
		d.device, err = attach(d.image)
	}
	if err == nil {
		err = d.mount()
	}
	if err != nil {
		return nil, err
	}
	return d, nil
}

// attach returns a loop device for image, which lasts while it is open or mounted.
func attach(image string) (*os.File, error) {
	backing, err := os.OpenFile(image, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer backing.Close()
	control, err := os.Open("/dev/loop-control")
	if err != nil {
		return nil, err
	}
	defer control.Close()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, err
		}
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		config := unix.LoopConfig{Fd: uint32(backing.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
		if err = unix.IoctlLoopConfigure(int(device.Fd()), &config); err == nil {
			return device, nil
		}
		if device.Close(); !errors.Is(err, unix.EBUSY) { // another run took it first
			return nil, err
		}
	}
}

// mount turns off ext4's own commits and its help for programs that forget to sync.
func (d *disk) mount() error {
	return unix.Mount(d.device.Name(), d.dir, "ext4", 0, "commit=600,noauto_da_alloc,noinit_itable")
}

func (d *disk) control(do func(fd int) error) error {
	dir, err := os.Open(d.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return do(int(dir.Fd()))
}

// cut stops the file system with no flush of its data or its journal.
func (d *disk) cut() error {
	const shutdown, noLogFlush = 0x8004587d, 2
	return d.control(func(fd int) error { return unix.IoctlSetPointerInt(fd, shutdown, noLogFlush) })
}

// remount brings the disk back after a cut, with what was synced.
func (d *disk) remount() error {
	err := unix.Unmount(d.dir, 0)
	// The lab itself may be listing a folder.
	for deadline := time.Now().Add(time.Minute); errors.Is(err, unix.EBUSY) && time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
		err = unix.Unmount(d.dir, 0)
	}
	return errors.Join(err, d.mount())
}

func (d *disk) sync() error { return d.control(unix.Syncfs) }

// stall blocks all writes for a time. A shell does it, so that the disk thaws even if the lab dies.
func (d *disk) stall(ctx context.Context, length time.Duration) error {
	return run(ctx, "", "sh", "-c", `fsfreeze -f "$0" && sleep "$1"; fsfreeze -u "$0"`, d.dir, fmt.Sprintf("%.3f", length.Seconds()))
}

func (d *disk) ballast() string { return filepath.Join(d.dir, "ballast") }

// fill takes every free block.
func (d *disk) fill() error {
	file, err := os.Create(d.ballast())
	if errors.Is(err, unix.ENOSPC) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for at, step := int64(0), int64(64<<20); step >= 4096; {
		switch err := unix.Fallocate(int(file.Fd()), 0, at, step); {
		case err == nil:
			at += step
		case errors.Is(err, unix.ENOSPC):
			step /= 4
		case !errors.Is(err, unix.EINTR):
			return err
		}
	}
	return nil
}

// free undoes fill for good, so that no power cut brings the ballast back.
func (d *disk) free() error { return errors.Join(os.RemoveAll(d.ballast()), d.sync()) }

// written returns every block that was ever written, so also deleted files.
func (d *disk) written() ([]byte, error) {
	image, err := os.Open(d.image)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	var all []byte
	for end := int64(0); ; {
		start, err := image.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		if end, err = image.Seek(start, unix.SEEK_HOLE); err != nil {
			return nil, err
		}
		all = append(all, make([]byte, end-start)...)
		if _, err := image.ReadAt(all[int64(len(all))-(end-start):], start); err != nil {
			return nil, err
		}
	}
}
