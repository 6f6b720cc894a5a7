package clustertest

import (
	"net"
	"testing"
)

// ClosedPort returns a loopback address that refuses connections until the test ends.
// It is the calling end of an open connection, so the system gives its port to no other test's listener.
func ClosedPort(t testing.TB) string {
	t.Helper()
	listener := Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { _ = listener.Close() })
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
	conn := Must(dialer.DialContext(t.Context(), "tcp", listener.Addr().String()))(t)
	t.Cleanup(func() { _ = conn.Close() })
	return conn.LocalAddr().String()
}
