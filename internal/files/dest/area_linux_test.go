package dest

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/core/digest"
)

func TestAMarkIsNeverEmptyUnderItsName(t *testing.T) {
	a, err := openArea(t.TempDir(), digest.Hash{}, disk{}, &warner{})
	must(t, err)
	defer a.close()
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Skip(err)
	}
	defer unix.Close(watch)
	if _, err := unix.InotifyAddWatch(watch, a.path(""), unix.IN_MODIFY); err != nil {
		t.Skip(err)
	}
	must(t, a.mark(sealedMark))
	events := make([]byte, 4096)
	n, err := unix.Read(watch, events)
	must(t, err)
	if bytes.Contains(events[:n], []byte(sealedMark+"\x00")) {
		t.Error("the mark was written to after it had its name")
	}
	must(t, a.remove())
}
