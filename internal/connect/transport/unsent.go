//go:build linux || darwin

package transport

import "golang.org/x/sys/unix"

// unsentBytes bounds what waits in a socket's buffer, so that a finished write
// means that the bytes have nearly left, and a killed program repeats little.
const unsentBytes = 128 << 10

func boundUnsent(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) // a kernel that refuses keeps its default
}
