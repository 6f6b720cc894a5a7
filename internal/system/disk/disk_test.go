package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/kit/treetest"
	"baton/internal/system/disk"
)

func TestWriteFileReplacesWholeOrNotAtAll(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	file, folder := filepath.Join(dir, "file"), filepath.Join(dir, "folder")
	if err := errors.Join(disk.MkdirAll(folder, 0o700), disk.WriteFile(file, []byte("older"), 0o600), disk.WriteFile(file, []byte("new"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if disk.WriteFile(folder, nil, 0o600) == nil {
		t.Error("a file replaced a folder")
	}
	data, _ := os.ReadFile(file)
	if entries, _ := os.ReadDir(dir); string(data) != "new" || len(entries) != 2 {
		t.Errorf("the file holds %q, beside %v", data, entries)
	}
}

func TestLockNamesItsHolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	for _, what := range []string{"the first and longer work", "the second"} {
		if _, held := disk.HolderOf(path); held {
			t.Fatal("a free lock is held")
		}
		unlock, err := disk.Lock(path, what)
		if err != nil {
			t.Fatal(err)
		}
		want := disk.Holder{PID: os.Getpid(), What: what}
		_, err = disk.Lock(path, "a rival")
		locked, ok := errors.AsType[*disk.LockedError](err)
		if holder, _ := disk.HolderOf(path); !ok || locked.Holder != want || holder != want {
			t.Fatalf("got %v and %v, want %v", err, holder, want)
		}
		unlock()
	}
}

func TestALockThatCannotBeLookedAtIsNotFree(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	if err := disk.CheckUnlocked(path); err != nil {
		t.Errorf("a lock that was never taken gives %v", err)
	}
	treetest.NotOnWindows(t, treetest.NeedsSymlinks)
	if err := os.Symlink(path, path); err != nil {
		t.Skip(err)
	}
	if disk.CheckUnlocked(path) == nil {
		t.Error("a lock that can't be opened passes for free")
	}
}

func TestAFileCanBeReadWhileItIsReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	write := func() error { return disk.WriteFile(path, []byte("whole"), 0o600) }
	if err := write(); err != nil {
		t.Fatal(err)
	}
	written := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 100 && err == nil; i++ {
			err = write()
		}
		written <- err
	}()
	for ; len(written) == 0; time.Sleep(time.Millisecond) {
		if data, err := disk.ReadFile(path); err != nil || string(data) != "whole" {
			t.Errorf("read %q: %v", data, err)
		}
	}
	if err := <-written; err != nil {
		t.Error(err)
	}
}
