//go:build unix

package disk

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
)

func TestAPlainSyncStandsInOnlyForAMissingFullOne(t *testing.T) {
	errPlain := errors.New("the plain sync's outcome")
	for full, want := range map[syscall.Errno]error{
		syscall.ENOTTY: errPlain, syscall.EINVAL: errPlain, syscall.ENOTSUP: errPlain,
		syscall.EIO: syscall.EIO, syscall.ENOSPC: syscall.ENOSPC,
	} {
		got := fullOrPlain(func() error { return &fs.PathError{Op: "sync", Err: full} }, func() error { return errPlain })
		if !errors.Is(got, want) {
			t.Errorf("after %q: got %v, want %v", full, got, want)
		}
	}
	if err := fullOrPlain(func() error { return nil }, func() error { return errPlain }); err != nil {
		t.Errorf("after a full sync: %v", err)
	}
}
