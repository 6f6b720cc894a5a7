package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentBytes bounds what waits in a socket's buffer, so that a finished write
// means that the bytes have nearly left, and a killed program repeats little.
const unsentBytes = 128 << 10

// tune asks for BBR, which keeps its rate on a long link with loss. A kernel
// that refuses keeps its default.
func tune(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
	})
}
