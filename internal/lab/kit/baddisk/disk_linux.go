package baddisk

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/long"
)

const (
	imageBytes = 320 << 20 // XFS needs 300
	timeout    = 2 * time.Minute
)

// A Kind is a file system.
type Kind struct {
	Name   string
	format []string
	repair []string // what a boot runs after a power cut
}

// The file systems. One without a journal goes on after losing a folder's
// block, as FAT and exFAT do. The others stop taking writes.
var (
	Ext4      = Kind{Name: "ext4", format: []string{"mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0"}}
	NoJournal = Kind{"ext4-without-journal", append(slices.Clone(Ext4.format), "-O", "^has_journal"), []string{"e2fsck", "-fy"}}
	XFS       = Kind{Name: "xfs", format: []string{"mkfs.xfs", "-q"}}
	Btrfs     = Kind{Name: "btrfs", format: []string{"mkfs.btrfs", "-q"}}
)

// A Disk is a file system that is mounted at Dir until the test ends. The test
// writes to it only through other processes: its own serves the device, and
// could not end while it waits for that.
type Disk struct {
	Dir string

	t       testing.TB
	kind    Kind
	device  *device
	served  string
	mounted bool
}

// New returns an empty, sound disk, or skips the test if it can't have one.
func New(t testing.TB, kind Kind) *Disk {
	t.Helper()
	long.Only(t)
	if _, err := exec.LookPath(kind.format[0]); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and", kind.format[0])
	}
	image := ct.Must(os.Create(filepath.Join(t.TempDir(), "image")))(t)
	t.Cleanup(func() { _ = image.Close() })
	ct.Check(t, image.Truncate(imageBytes))
	ct.Check(t, Run(append(slices.Clone(kind.format), image.Name())...))

	d := &Disk{Dir: t.TempDir(), t: t, kind: kind, device: &device{image: image}, served: filepath.Join(t.TempDir(), "device")}
	root := &fs.Inode{}
	server, err := fs.Mount(filepath.Dir(d.served), root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild(filepath.Base(d.served), root.NewPersistentInode(ctx, d.device, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		t.Skip("it needs to mount a FUSE file system:", err)
	}
	keepFUSEFromChildren(t)
	t.Cleanup(func() {
		ct.Eventually(t, timeout, func() error { return syscall.Unmount(filepath.Dir(d.served), 0) })
		unmountElsewhere(t, filepath.Dir(d.served))
		server.Wait()
	})
	if err := d.mount(); err != nil {
		t.Skip("it needs to mount a loop device:", err)
	}
	t.Cleanup(func() {
		d.Unplug()
		unmountElsewhere(t, d.Dir)
	})
	return d
}

// keepFUSEFromChildren does what go-fuse omits in a direct mount. If the test is killed, a child with that descriptor
// may wait for the device for ever, and every new loop mount on the machine waits with it.
func keepFUSEFromChildren(t testing.TB) {
	t.Helper()
	for _, open := range ct.Must(os.ReadDir("/proc/self/fd"))(t) {
		if target, _ := os.Readlink("/proc/self/fd/" + open.Name()); target == "/dev/fuse" { // it may be closed by now
			syscall.CloseOnExec(ct.Must(strconv.Atoi(open.Name()))(t))
		}
	}
}

// unmountElsewhere removes a folder that is no longer a mount point here. A mount namespace that
// was made meanwhile keeps the file system, its cache and its device until then.
func unmountElsewhere(t testing.TB, dir string) {
	t.Helper()
	ct.Check(t, Run("rm", "-r", dir))
}

// Run runs a program to its end. The error holds its output.
func Run(line ...string) error {
	if out, err := exec.CommandContext(context.Background(), line[0], line[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", line, err, out)
	}
	return nil
}

func (d *Disk) mount() error {
	err := Run("mount", "-o", "loop", d.served, d.Dir)
	d.mounted = err == nil
	return err
}

// Fail makes each write to the device fail for which fails is true. It is called
// for one write at a time.
func (d *Disk) Fail(fails func(written []byte) bool) { d.device.set(fails) }

// Holding picks the writes that have text in them.
func Holding(text string) func([]byte) bool {
	return func(written []byte) bool { return bytes.Contains(written, []byte(text)) }
}

// ReadErrors are what Linux gives a direct read for a general failure, a medium error, a failed
// integrity check, a failed target and a timeout. Reads through its cache get only the first.
var ReadErrors = []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.ETIMEDOUT}

// SpoilSector makes the first sector that has text in it fail its reads, until it is written again.
func (d *Disk) SpoilSector(text []byte, err syscall.Errno) {
	d.t.Helper()
	// Otherwise the loop device turns every error into EIO.
	ct.Check(d.t, Run("sh", "-c", `losetup --direct-io=on "$(findmnt -no SOURCE "$0")"`, d.Dir))
	at := bytes.Index(ct.Must(os.ReadFile(d.device.image.Name()))(d.t), text)
	if at < 0 {
		d.t.Fatal("no sector has the text")
	}
	d.device.mu.Lock()
	defer d.device.mu.Unlock()
	d.device.bad = append(d.device.bad, badSector{int64(at), err})
}

// Failures returns how many writes and reads have failed since [Disk.Fail].
func (d *Disk) Failures() int {
	d.device.mu.Lock()
	defer d.device.mu.Unlock()
	return d.device.failures
}

// StopFailing lets every write succeed.
func (d *Disk) StopFailing() { d.Fail(nil) }

// Unplug unmounts the disk in good order, and leaves Dir an empty folder.
func (d *Disk) Unplug() {
	d.t.Helper()
	if d.mounted {
		ct.Eventually(d.t, timeout, func() error { return Run("umount", d.Dir) })
		d.mounted = false
	}
}

// Plug mounts the disk again, no longer failing.
func (d *Disk) Plug() {
	d.t.Helper()
	d.StopFailing()
	if d.kind.repair != nil {
		_ = Run(append(slices.Clone(d.kind.repair), d.device.image.Name())...) // it exits with 1 after a repair
	}
	ct.Check(d.t, d.mount())
}

// PowerCut loses all that has not reached the device, and mounts the disk again.
// No process may be using it.
func (d *Disk) PowerCut() {
	d.t.Helper()
	d.Fail(func([]byte) bool { return true })
	d.Unplug()
	unmountElsewhere(d.t, d.Dir)
	ct.Check(d.t, os.Mkdir(d.Dir, 0o700))
	d.Plug()
}
