package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// tune asks for BBR, which keeps its rate on a long line with loss. A kernel
// that refuses keeps its default.
func tune(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		boundUnsent(fd)
	})
}
