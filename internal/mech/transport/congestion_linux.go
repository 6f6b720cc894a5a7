package transport

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Congestion returns the congestion control that this program's sockets get.
func Congestion(ctx context.Context) (name string, err error) {
	config := net.ListenConfig{Control: func(network, addr string, conn syscall.RawConn) error {
		var readErr error
		return errors.Join(tune(network, addr, conn), conn.Control(func(fd uintptr) {
			name, readErr = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		}), readErr)
	}}
	listener, err := config.Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return name, listener.Close()
}
