package lotstore_test

import (
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
)

func TestAnIdleStoreNoticesThatItsDiskIsReadOnly(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=16m"); err != nil {
		t.Skip("it needs to mount a file system:", err)
	}
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	s := open(t, lotkit.NewWorld(4, 1), lotstore.Dir(filepath.Join(dir, "lots"), func() error { return nil }), 1<<30)
	s.Probe()
	check(t, s.Trouble())

	check(t, unix.Mount("", dir, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	if s.Probe(); !errors.Is(s.Trouble(), unix.EROFS) || s.Free() > 0 {
		t.Errorf("it offers %d bytes, and its trouble is: %v", s.Free(), s.Trouble())
	}

	check(t, unix.Mount("", dir, "", unix.MS_REMOUNT, ""))
	s.Probe()
	check(t, s.Trouble())
}
