package disk_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"baton/internal/system/buffer"
	"baton/internal/system/disk"
)

func createAsync(t *testing.T) disk.Async {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	return disk.Async{File: f}
}

func TestEachOfManyAsyncCallsGetsItsOwnResult(t *testing.T) {
	const callers, slot = 400, 4 * buffer.PageBytes // more than the kernel's queue takes
	f := createAsync(t)
	var group errgroup.Group
	for i := range callers {
		group.Go(func() error {
			want, offset := bytes.Repeat([]byte{byte(i)}, 1+i*37), int64(i*slot)
			got := make([]byte, len(want))
			wrote, writeErr := f.WriteAt(want, offset)
			syncErr := f.Sync()
			read, readErr := f.ReadAt(got, offset)
			if wrote != len(want) || read != len(want) || !bytes.Equal(got, want) {
				t.Errorf("caller %d wrote %d and read %d of %d bytes, or other ones", i, wrote, read, len(want))
			}
			return errors.Join(writeErr, syncErr, readErr)
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}

func TestAsyncCallsFailAsAFilesOwnDo(t *testing.T) {
	f := createAsync(t)
	if _, err := f.WriteAt([]byte("short"), 0); err != nil {
		t.Fatal(err)
	}
	if n, err := f.ReadAt(make([]byte, 8), 0); n != len("short") || !errors.Is(err, io.EOF) {
		t.Errorf("reading past the end gave %d bytes and %v", n, err)
	}
	_ = f.Close()
	_, readErr := f.ReadAt(make([]byte, 1), 0)
	_, writeErr := f.WriteAt(make([]byte, 1), 0)
	for _, err := range []error{readErr, writeErr, f.Sync()} {
		if !errors.Is(err, os.ErrClosed) {
			t.Errorf("a call on a closed file gave %v", err)
		}
	}
}
