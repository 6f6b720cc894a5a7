package source_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/files/source"
)

func TestTheDriveOfAFollowedFileIsKnown(t *testing.T) {
	picks, drive := t.TempDir(), t.TempDir()
	if err := unix.Mount("tmpfs", drive, "tmpfs", 0, ""); err != nil {
		t.Skip("this test needs to mount a drive:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(drive, unix.MNT_DETACH) })
	master := filepath.Join(drive, "film", "master.mov")
	must(t, errors.Join(os.Mkdir(filepath.Dir(master), 0o755), os.WriteFile(master, []byte("cut"), 0o644), os.Symlink(master, filepath.Join(picks, "master.mov"))))
	s, err := source.Scan(t.Context(), picks, source.Options{Symlinks: source.FollowSymlinks})
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	if got := s.MountPoints(); !slices.Contains(got, drive) {
		t.Errorf("the mount points are %q, without %s", got, drive)
	}

	must(t, errors.Join(unix.Unmount(drive, unix.MNT_DETACH), os.Mkdir(filepath.Dir(master), 0o755), os.WriteFile(master, []byte("old"), 0o644)))
	beneath, err := source.Scan(t.Context(), picks, source.Options{Symlinks: source.FollowSymlinks})
	must(t, err)
	t.Cleanup(func() { must(t, beneath.Close()) })
	if got := beneath.Unmounted(s.MountPoints()); got != drive {
		t.Errorf("the missing drive is %q, want %s", got, drive)
	}
}

func TestANewMountOfASingleFileChangesTheFingerprint(t *testing.T) {
	film, master := t.TempDir(), filepath.Join(t.TempDir(), "master.mov")
	mounted := filepath.Join(film, "reel.mov")
	must(t, errors.Join(os.WriteFile(master, []byte("cut"), 0o644), os.Link(master, mounted)))
	before, _ := scan(t, film)
	if err := unix.Mount(master, mounted, "", unix.MS_BIND, ""); err != nil {
		t.Skip("this test needs to mount a file:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(mounted, unix.MNT_DETACH) })
	if after, _ := scan(t, film); source.MountingOf(before) == source.MountingOf(after) {
		t.Error("the file's times still count after a new mount")
	}
}
