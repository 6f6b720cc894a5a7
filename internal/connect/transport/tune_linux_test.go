package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// A relay serves on accepted sockets, where a pong must not wait behind megabytes.
func TestAnAcceptedSocketHoldsFewUnsentBytes(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	deaf, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer deaf.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	raw, err := accepted.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var unsent int
	controlErr := raw.Control(func(fd uintptr) {
		for full := error(nil); full == nil; {
			_, full = unix.Write(int(fd), make([]byte, recordBytes))
		}
		unsent, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD)
	})
	if err != nil || controlErr != nil || unsent > 2*unsentBytes {
		t.Errorf("it holds %d unsent bytes (%v, %v), not about %d", unsent, err, controlErr, unsentBytes)
	}
}
