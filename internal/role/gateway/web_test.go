package gateway

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"baton/internal/connect/door"
)

// from opens a WebSocket with one door, as a reverse proxy would for a caller that sends forwarded.
func from(t *testing.T, proxied net.Listener, forwarded ...string) (net.Conn, error) {
	t.Helper()
	doors := &door.Network{Options: &websocket.DialOptions{HTTPHeader: http.Header{"X-Forwarded-For": forwarded}}}
	t.Cleanup(doors.Close)
	return doors.Dial(t.Context(), "ws://"+proxied.Addr().String())
}

func TestAddressesShareTheWebSocketsBehindAProxy(t *testing.T) {
	w := newWeb(2 * hallPart)
	proxied, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = w.serveProxy(t.Context(), proxied, slog.New(slog.DiscardHandler)) }()
	enter := func(want string, forwarded ...string) net.Conn {
		t.Helper()
		conn, err := from(t, proxied, forwarded...)
		if err != nil {
			t.Fatal(err)
		}
		if entered, _ := w.doors.Accept(); entered.RemoteAddr().String() != want {
			t.Errorf("%q came from %s", forwarded, entered.RemoteAddr())
		}
		return conn
	}
	enter("192.0.2.1:0", "192.0.2.1")
	second := enter("192.0.2.1:0", "198.51.100.1, 192.0.2.1")
	if _, err := from(t, proxied, "198.51.100.2", "192.0.2.1"); err == nil {
		t.Error("an address got more than all WebSockets, by claiming another")
	}
	enter("[2001:db8::1]:0", "2001:db8::1")
	if _, err := second.Read(make([]byte, 1)); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the WebSocket beyond an address's share ended with %v", err)
	}
}

func TestDoorsThatWaitHaveALimitAndShutNobodyOut(t *testing.T) {
	w := newWeb(maxConns)
	proxied, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = w.serveProxy(t.Context(), proxied, slog.New(slog.DiscardHandler)) }()
	crowd := &door.Network{Options: &websocket.DialOptions{HTTPHeader: http.Header{"X-Forwarded-For": {"192.0.2.1"}}}}
	defer crowd.Close()
	const tooMany = 300
	var closed atomic.Int64
	for range waitingDoors + tooMany {
		conn, err := crowd.Dial(t.Context(), "ws://"+proxied.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		go func() { _, _ = conn.Read(make([]byte, 1)); closed.Add(1) }()
	}
	awaitClosed := func(want int64) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); closed.Load() != want; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d doors are closed, not %d", closed.Load(), want)
			}
		}
	}
	awaitClosed(tooMany)
	if _, err := from(t, proxied, "192.0.2.2"); err != nil {
		t.Fatal(err)
	}
	awaitClosed(tooMany + 1)
	for range waitingDoors {
		if entered, _ := w.doors.Accept(); entered.RemoteAddr().String() == "192.0.2.2:0" {
			return
		}
	}
	t.Error("another address's door got no seat")
}
