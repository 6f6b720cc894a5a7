// Package door carries many connections, called doors, over a few WebSockets, called halls. It is how a browser
// reaches a gateway: a browser has no TCP, and opens its WebSockets one at a time.
//
// A message is a run of parts. A part is a door's number, a length and that many bytes, with both numbers in 4
// big-endian bytes. The caller opens a door by using a higher number than any before. A length of 0 closes a door. A
// length with its top bit set has no bytes, and is credit: the peer may send that many more.
package door

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/coder/websocket"

	"baton/internal/system/wait"
)

// protocol is the WebSocket's subprotocol.
const protocol = "baton.1"

const (
	creditBit = 1 << 31
	// firstCredit is what either side may send on a new door.
	firstCredit     = 32 << 10
	maxPartBytes    = 64 << 10
	maxMessageBytes = 512 << 10
	maxDoors        = 256

	// A browser pays for each message. So bulkBytes or more wait up to linger for the rest of fullBytes.
	bulkBytes, fullBytes, linger = 8 << 10, 256 << 10, 2 * time.Millisecond
	// A hall ends if its peer takes no message for this long, or if it has no door for this long.
	sendTimeout, emptyTimeout = 2 * time.Minute, 2 * time.Minute
)

var errFraming = errors.New("the WebSocket's peer does not keep to the protocol")

// A hall is one WebSocket.
type hall struct {
	socket *websocket.Conn
	remote net.Addr
	window int              // the most that a door holds unread
	enter  func(*Conn) bool // takes or refuses the doors that the peer opens; nil if this side opens them
	unsent wait.Signal
	filled wait.Signal
	stop   context.CancelFunc
	empty  *time.Timer

	mu      sync.Mutex
	doors   map[uint32]*Conn
	highest uint32
	pending []byte  // the next message
	queue   []*Conn // the doors that wait for room in it, in turn
	failure error
}

// newHall returns a hall, and the function that carries its messages until ctx or the hall ends.
func newHall(ctx context.Context, socket *websocket.Conn, remote net.Addr, window int, enter func(*Conn) bool) (_ *hall, run func()) {
	ctx, stop := context.WithCancel(ctx)
	socket.SetReadLimit(maxMessageBytes)
	h := &hall{
		socket: socket, remote: remote, window: window, enter: enter, unsent: wait.NewSignal(), filled: wait.NewSignal(),
		stop: stop, empty: time.AfterFunc(emptyTimeout, stop), doors: map[uint32]*Conn{},
	}
	return h, func() {
		var sending sync.WaitGroup
		sending.Go(func() { h.end(h.send(ctx)) })
		h.end(h.receive(ctx))
		sending.Wait()
		_ = socket.CloseNow()
	}
}

func (h *hall) end(why error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fail(why)
}

// fail needs h.mu, as do the next three.
func (h *hall) fail(why error) {
	if h.failure == nil {
		h.failure = fmt.Errorf("the WebSocket has ended: %s: %w", why.Error(), io.ErrUnexpectedEOF)
	}
	for _, c := range h.doors {
		h.remove(c, h.failure)
	}
	h.empty.Stop()
	h.stop()
}

func (h *hall) add(number uint32) *Conn {
	c := &Conn{hall: h, number: number, credit: firstCredit, granted: firstCredit, gone: make(chan struct{})}
	c.reader.woken, c.writer.woken = wait.NewSignal(), wait.NewSignal()
	h.doors[number], h.highest = c, number
	h.empty.Stop()
	return c
}

func (h *hall) remove(c *Conn, why error) {
	c.ended = why
	close(c.gone)
	if delete(h.doors, c.number); len(h.doors) == 0 {
		h.empty.Reset(emptyTimeout)
	}
}

// put adds a part to the next message.
func (h *hall) put(number, length uint32, bytes []byte) {
	h.pending = append(binary.BigEndian.AppendUint64(h.pending, uint64(number)<<32|uint64(length)), bytes...)
	if h.unsent.Raise(); len(h.pending) > maxMessageBytes { // only parts without bytes are put without waiting for room
		h.pending = nil
		h.fail(errFraming)
	} else if len(h.pending) >= fullBytes {
		h.filled.Raise()
	}
}

func (h *hall) send(ctx context.Context) error {
	var message []byte
	for h.unsent.Await(ctx); ctx.Err() == nil; h.unsent.Await(ctx) {
		h.mu.Lock()
		size := len(h.pending)
		h.mu.Unlock()
		if size >= bulkBytes && size < fullBytes {
			lingering, cancel := context.WithTimeout(ctx, linger)
			h.filled.Await(lingering)
			cancel()
		}
		if message = h.swap(message[:0]); len(message) == 0 {
			continue
		}
		sending, cancel := context.WithTimeout(ctx, sendTimeout)
		err := h.socket.Write(sending, websocket.MessageBinary, message)
		if cancel(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// swap returns the next message, and begins another in spare.
func (h *hall) swap(spare []byte) (message []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	select {
	case <-h.filled:
	default:
	}
	if message, h.pending = h.pending, spare; len(h.queue) > 0 {
		h.queue[0].writer.woken.Raise()
	}
	return message
}

func (h *hall) receive(ctx context.Context) error {
	var part []byte
	for {
		_, message, err := h.socket.Reader(ctx)
		if err != nil {
			return err
		}
		for {
			var head [8]byte
			if _, err := io.ReadFull(message, head[:]); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
			number, length := binary.BigEndian.Uint32(head[:]), binary.BigEndian.Uint32(head[4:])
			if part = part[:0]; length <= maxPartBytes {
				part = append(part, make([]byte, length)...)
			} else if length < creditBit {
				return errFraming
			}
			if _, err := io.ReadFull(message, part); err != nil {
				return err
			} else if err := h.take(number, length, part); err != nil {
				return err
			}
		}
	}
}

// take never waits, so that a door whose reader has stalled holds up no other.
func (h *hall) take(number, length uint32, bytes []byte) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failure != nil {
		return h.failure
	} else if h.enter != nil && number > h.highest {
		if c := h.add(number); len(h.doors) > maxDoors || !h.enter(c) {
			h.remove(c, net.ErrClosed)
			h.put(number, 0, nil)
		}
	}
	switch c := h.doors[number]; {
	case c == nil: // this side has closed it
	case length == 0:
		h.remove(c, io.EOF)
	case length >= creditBit:
		c.credit += int64(length - creditBit)
		c.writer.woken.Raise()
	case len(bytes) > c.granted:
		return errFraming
	default:
		c.granted -= len(bytes)
		c.inbox.Write(bytes)
		c.reader.woken.Raise()
	}
	return nil
}
