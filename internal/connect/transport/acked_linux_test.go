package transport

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestALineCountsOnlyWhatItsPeersHaveAcknowledged(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	var line Line
	s := newSocket(conn, &line)
	defer s.Close()
	for err == nil { // until both ends' buffers are full
		_ = s.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		_, err = s.Write(make([]byte, 1<<20))
	}
	if acked := line.Acked(); acked <= 0 || acked >= line.Sent() {
		t.Errorf("with full buffers, %d of %d bytes count", acked, line.Sent())
	}
	if _, err := io.CopyN(io.Discard, peer, line.Sent()); err != nil {
		t.Fatal(err)
	}
	if _, err := peer.Write([]byte{0}); err != nil { // which carries the last acknowledgement
		t.Fatal(err)
	}
	if _, err := s.peek(); err != nil {
		t.Fatal(err)
	}
	_ = s.Close()
	if extra := line.Acked() - line.Sent(); extra < 0 || extra > 1 || len(line.acks.open) > 0 { // the SYN counts as one
		t.Errorf("after the close, %d of %d bytes count, and %d sockets are kept", line.Acked(), line.Sent(), len(line.acks.open))
	}
}
