package dest

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

func changeTime(info fs.FileInfo) int64 {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat.Ctim.Nano()
}

// inotifyWatch is a closeWatch.
type inotifyWatch struct {
	mu     sync.Mutex
	fd     int
	closed map[int]bool // by watch
}

func newCloseWatch() closeWatch {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return noWatch{}
	}
	return &inotifyWatch{fd: fd, closed: map[int]bool{}}
}

func addWatch(fd int, f *os.File, events uint32) (int, error) {
	return unix.InotifyAddWatch(fd, fmt.Sprint("/proc/self/fd/", f.Fd()), events)
}

func (w *inotifyWatch) watch(f *os.File) func() bool {
	watch, err := addWatch(w.fd, f, unix.IN_CLOSE_WRITE)
	if err != nil {
		return noWatch{}.watch(f)
	}
	return func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		_, _ = unix.InotifyRmWatch(w.fd, uint32(watch)) // it is gone already if the file is
		w.readEvents()
		defer delete(w.closed, watch)
		return w.closed[watch]
	}
}

func (w *inotifyWatch) readEvents() {
	var event unix.InotifyEvent // one of a file has no name after it
	var raw [unix.SizeofInotifyEvent]byte
	for {
		if n, _ := unix.Read(w.fd, raw[:]); n < len(raw) {
			return
		}
		_, _ = binary.Decode(raw[:], binary.NativeEndian, &event)
		if event.Mask&unix.IN_CLOSE_WRITE != 0 {
			w.closed[int(event.Wd)] = true
		}
	}
}

// close does not wait, since the kernel takes some milliseconds.
func (w *inotifyWatch) close() { go unix.Close(w.fd) }
