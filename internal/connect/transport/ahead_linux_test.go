package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// aheadPair returns a connection that reads ahead, and its other end.
func aheadPair(t *testing.T) (reader *aheadConn, writer net.Conn) {
	t.Helper()
	return pairOn(t, new(Line))
}

func pairOn(t *testing.T, line *Line) (reader *aheadConn, writer net.Conn) {
	t.Helper()
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if writer, err = dialDirect(t.Context(), listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn = newSocket(conn, line).Conn
	t.Cleanup(func() { _ = errors.Join(conn.Close(), writer.Close()) })
	return conn.(*aheadConn), writer
}

func TestReadingAheadKeepsTheStream(t *testing.T) {
	reader, writer := aheadPair(t)
	source := rand.NewChaCha8([32]byte{1})
	want := make([]byte, 8<<20)
	_, _ = source.Read(want)
	go func() {
		_, _ = writer.Write(want)
		_ = writer.Close()
	}()
	var got []byte
	for sizes := rand.New(source); ; {
		p := make([]byte, 1+sizes.IntN(2*recordBytes))
		n, err := reader.Read(p)
		if got = append(got, p[:n]...); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(got, want) {
		t.Errorf("read %d bytes that differ from the %d written", len(got), len(want))
	}
}

func TestALimitedSocketReadsNothingAhead(t *testing.T) {
	const limit, total = 125_000, 1 << 20
	reader, writer := pairOn(t, NewLine(0, limit))
	go writer.Write(make([]byte, total)) //nolint:errcheck // the reader would miss the bytes
	_ = reader.SetReadDeadline(time.Now().Add(time.Minute))
	for got, p := 0, make([]byte, recordBytes); got < total; {
		n, err := reader.Read(p)
		if got += n; err != nil || len(reader.ahead) > 0 {
			t.Fatalf("it has read %d bytes ahead of the limit (%v)", len(reader.ahead), err)
		}
	}
}

func TestOnlyUnreadBytesHoldABuffer(t *testing.T) {
	reader, writer := aheadPair(t)
	p := make([]byte, recordBytes)
	_ = reader.SetReadDeadline(time.Now().Add(time.Millisecond))
	_, err := reader.Read(p)
	// net/http ends its own reads with a deadline, and tests for it like this.
	if timeout, ok := err.(net.Error); !ok || !timeout.Timeout() || !errors.Is(err, os.ErrDeadlineExceeded) || reader.spare != nil { //nolint:errorlint // as net/http does
		t.Fatalf("a read that timed out gave %v, and holds %d bytes", err, len(reader.spare))
	}
	_ = reader.SetReadDeadline(time.Time{})
	for len(reader.ahead) == 0 {
		if _, err := writer.Write(make([]byte, 2*recordBytes)); err != nil {
			t.Fatal(err)
		}
		if _, err := reader.Read(p); err != nil {
			t.Fatal(err)
		}
	}
	if err := reader.Close(); err != nil || reader.spare != nil {
		t.Errorf("closing gave %v, and left %d bytes held", err, len(reader.spare))
	}
}

// Whatever the reader was told is due, a wait ends when that has come, and the next waits for no more than comes.
func TestWakingLateLosesNoWakeUp(t *testing.T) {
	reader, writer := aheadPair(t)
	sizes := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var sent []byte
		due := 0
		for range 1 + sizes.IntN(6) {
			body := 1 + sizes.IntN(recordBytes)>>sizes.IntN(12)
			sent = append(append(sent, 23, 3, 3, byte(body>>8), byte(body)), make([]byte, body)...)
			due += body
		}
		go func() {
			for packet := range slices.Chunk(sent, 1448) {
				_, _ = writer.Write(packet)
				runtime.Gosched()
			}
		}()
		_ = reader.SetReadDeadline(time.Now().Add(time.Minute))
		for due > 0 {
			expect(reader, due*sizes.IntN(2))
			header := make([]byte, 5)
			_, err := io.ReadFull(reader, header)
			body := make([]byte, int(header[3])<<8|int(header[4]))
			if _, bodyErr := io.ReadFull(reader, body); err != nil || bodyErr != nil {
				t.Fatal(err, bodyErr)
			}
			due -= len(body)
		}
	}
}

func TestAWriteWaitsForRoomAndReportsItsEnd(t *testing.T) {
	writer, reader := aheadPair(t)
	want := make([]byte, 8<<20) // more than a socket holds
	_, _ = rand.NewChaCha8([32]byte{2}).Read(want)
	go writer.Write(want) //nolint:errcheck // the reader would miss the bytes
	got := make([]byte, len(want))
	if _, err := io.ReadFull(reader, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("other bytes came than were written (%v)", err)
	}
	_ = writer.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
	var err error
	for err == nil {
		_, err = writer.Write(want)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a write that nobody reads gave %v", err)
	}
	_ = errors.Join(reader.Close(), writer.SetWriteDeadline(time.Time{}))
	if _, err := writer.Write(want); err == nil {
		t.Error("a write to a peer that has gone succeeded")
	}
}

func TestTheKernelKnowsARoundTripOnlyOfASocket(t *testing.T) {
	conn, _ := aheadPair(t)
	pipe, _ := net.Pipe()
	if ofSocket, ofPipe := kernelTrip(conn), kernelTrip(pipe); ofSocket <= 0 || ofPipe != 0 {
		t.Errorf("a socket has %v, and a pipe %v", ofSocket, ofPipe)
	}
}

// The bytes that the kernel gathers for a frame must leave TCP's window open. Under a speed limit it stays small.
func TestGatheringAFrameLeavesRoomInTheKernel(t *testing.T) {
	for _, limit := range []int64{0, 125_000} {
		reader, _ := pairOn(t, NewLine(0, limit))
		expect(reader, 1<<20)
		for reader.mark == 0 { // a deadline that passes before the read begins leaves the socket alone
			_ = reader.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
			if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal(err)
			}
		}
		var room, mark int
		_ = reader.raw.Control(func(fd uintptr) {
			room, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
			mark, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT)
		})
		if mark != mostMark || room >= 8*mark != (limit == 0) {
			t.Errorf("with a limit of %v, the kernel gathers %d bytes in a buffer of %d", limit, mark, room)
		}
	}
}
