package door

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"golang.org/x/net/nettest"
)

// gateway returns a listener, and the address of its halls.
func gateway(t *testing.T) (*Listener, string) {
	t.Helper()
	doors := NewListener(func(net.Addr, func()) func() { return func() {} })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !IsAskedFor(r) {
			t.Error("a hall was asked for without its protocol")
		}
		doors.Serve(t.Context(), w, r, new(net.TCPAddr))
	}))
	t.Cleanup(server.Close)
	return doors, strings.Replace(server.URL, "http", "ws", 1)
}

func pair(t *testing.T, n *Network, doors *Listener, address string) (near, far net.Conn) {
	t.Helper()
	near, err := n.Dial(t.Context(), address)
	if err == nil {
		far, err = doors.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	return near, far
}

func TestADoorIsAConn(t *testing.T) {
	doors, address := gateway(t)
	n := new(Network)
	defer n.Close()
	nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
		near, far := pair(t, n, doors, address)
		return far, near, func() { _, _ = near.Close(), far.Close() }, nil
	})
}

func TestAStalledDoorHoldsUpNoOther(t *testing.T) {
	doors, address := gateway(t)
	n := new(Network)
	defer n.Close()
	stalled, stalledFar := pair(t, n, doors, address)
	pushed := make(chan int)
	for _, c := range []net.Conn{stalled, stalledFar} {
		go func() { written, _ := c.Write(make([]byte, 4*callerWindow)); pushed <- written }()
	}
	near, far := pair(t, n, doors, address)
	want := bytes.Repeat([]byte("piece"), callerWindow)
	go func() { _, _ = far.Write(want); _ = far.Close() }()
	if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d of %d bytes: %v", len(got), len(want), err)
	}
	_ = stalled.Close()
	if total := <-pushed + <-pushed; total > callerWindow+firstCredit {
		t.Errorf("%d bytes went into a door that nobody read", total)
	}
}

func TestMoreDoorsThanAHallHas(t *testing.T) {
	doors, address := gateway(t)
	n := new(Network)
	defer n.Close()
	for i := range maxDoors + 1 {
		near, far := pair(t, n, doors, address)
		got := []byte{0}
		if _, err := near.Write([]byte{byte(i)}); err != nil {
			t.Fatal(err)
		} else if _, err := far.Read(got); err != nil || got[0] != byte(i) {
			t.Fatalf("door %d gave %v, %v", i, got, err)
		}
	}
}

func TestAnEndedHallIsNoCleanEndAndIsReplaced(t *testing.T) {
	doors, address := gateway(t)
	n := new(Network)
	defer n.Close()
	near, far := pair(t, n, doors, address)
	far.(*Conn).hall.stop()
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the door ended with %v", err)
	}
	pair(t, n, doors, address)
}

func part(number, length uint32, bytes int) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(number)<<32|uint64(length)), make([]byte, bytes)...)
}

func rawHall(ctx context.Context, t *testing.T, message []byte) *websocket.Conn {
	t.Helper()
	_, address := gateway(t)
	socket, _, err := websocket.Dial(ctx, address, &websocket.DialOptions{Subprotocols: []string{protocol}}) //nolint:bodyclose // the library closes it
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.CloseNow() })
	_ = socket.Write(ctx, websocket.MessageBinary, message) // the gateway may end the hall before the message does
	return socket
}

func TestBadFramingEndsAHall(t *testing.T) {
	for name, message := range map[string][]byte{
		"beyond its credit": part(1, firstCredit+1, firstCredit+1),
		"too long a part":   part(1, maxPartBytes+1, 0),
		"a part cut short":  part(1, 100, 99),
		"half a head":       {0, 0, 0, 1},
	} {
		if _, got, err := rawHall(t.Context(), t, message).Read(t.Context()); err == nil {
			t.Errorf("%s was answered with %v", name, got)
		}
	}
}

func TestADoorTooManyIsClosed(t *testing.T) {
	var message []byte
	for number := range uint32(maxDoors + 1) {
		message = append(message, part(number+1, creditBit|1, 0)...)
	}
	if _, got, err := rawHall(t.Context(), t, message).Read(t.Context()); err != nil || !bytes.Equal(got, part(maxDoors+1, 0, 0)) {
		t.Errorf("the answer is %v, %v", got, err)
	}
}
