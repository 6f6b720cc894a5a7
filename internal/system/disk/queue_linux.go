package disk

import (
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This is Linux's own asynchronous I/O, as in io_submit(2). Unlike io_uring, containers allow it.

const (
	opRead, opWrite, opSync = 0, 1, 2
	flagSignal              = 1

	// queueDepth is more than a relay's workers, so that a stalled write holds up no read.
	queueDepth = 128
)

// A request is the kernel's struct iocb.
type request struct {
	slot          uint64
	_             [2]uint32
	op, _         uint16
	file          uint32
	address, size uint64
	offset        int64
	_             uint64
	flags, signal uint32
}

// A completion is the kernel's struct io_event.
type completion struct {
	slot, _   uint64
	result, _ int64
}

// A queue lasts as long as the process.
type queue struct {
	context uintptr
	signal  int // an eventfd, which Go's poller watches
	free    chan int
	results [queueDepth]chan int64
}

// theQueue returns nil if the kernel gives none.
var theQueue = sync.OnceValue(func() *queue {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	q, signal := &queue{signal: fd, free: make(chan int, queueDepth)}, os.NewFile(uintptr(fd), "disk signal")
	raw, err := signal.SyscallConn()
	if err != nil || signal.SetReadDeadline(time.Time{}) != nil || !q.open() { // only a watched file has deadlines
		_ = signal.Close()
		return nil
	}
	for slot := range q.results {
		q.results[slot] = make(chan int64, 1)
		q.free <- slot
	}
	go raw.Read(q.collect) //nolint:errcheck // it never returns
	return q
})

func (q *queue) open() bool {
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&q.context)), 0) //nolint:gosec // the call has no wrapper
	return errno == 0
}

// collect delivers the results of finished operations, and asks to be called again at the next signal.
func (q *queue) collect(uintptr) (done bool) {
	var ended [queueDepth]completion
	var noWait unix.Timespec
	//nolint:gosec // the call has no wrapper
	n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, 0, queueDepth, uintptr(unsafe.Pointer(&ended)), uintptr(unsafe.Pointer(&noWait)), 0)
	if errno == unix.EINTR {
		return q.collect(0)
	} else if errno != 0 {
		panic(os.NewSyscallError("io_getevents", errno)) // the context and the addresses are sound
	}
	for _, c := range ended[:n] {
		q.results[c.slot] <- c.result
	}
	return false
}

// submit does one operation, and returns its count of bytes or its negated error
// number. It reports false, and has done nothing, if the kernel did not take it.
func submit(f *os.File, op uint16, p []byte, offset int64) (result int64, taken bool) {
	q := theQueue()
	raw, err := f.SyscallConn()
	if q == nil || err != nil {
		return 0, false
	}
	slot := <-q.free
	defer func() { q.free <- slot }()
	var pins runtime.Pinner
	defer pins.Unpin()
	r := &request{slot: uint64(slot), op: op, size: uint64(len(p)), offset: offset, flags: flagSignal, signal: uint32(q.signal)}
	pins.Pin(r)
	if len(p) > 0 {
		pins.Pin(&p[0])
		r.address = uint64(uintptr(unsafe.Pointer(&p[0]))) //nolint:gosec // it is pinned
	}
	// Within Control the file can't be closed, so its number can't be another file's.
	err = raw.Control(func(fd uintptr) {
		r.file = uint32(fd)
		_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&r))) //nolint:gosec // the call has no wrapper
		taken = errno == 0
	})
	if err != nil || !taken {
		return 0, false
	}
	return <-q.results[slot], true
}
