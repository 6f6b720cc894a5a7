package transport

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Congestion returns the congestion control that this program's sockets get.
func Congestion(ctx context.Context) (name string, err error) {
	config := net.ListenConfig{Control: func(network, addr string, conn syscall.RawConn) error {
		err := tune(network, addr, conn)
		_ = conn.Control(func(fd uintptr) { name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		return err
	}}
	listener, err := config.Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return name, listener.Close()
}
