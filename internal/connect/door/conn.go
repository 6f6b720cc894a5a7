package door

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"baton/internal/system/wait"
)

// A Conn is one door. It is safe for concurrent use.
type Conn struct {
	hall   *hall
	number uint32
	gone   chan struct{} // closed when ended is set

	reading, writing wait.Mutex // each direction has one waiter, and one place in the hall's queue

	// The hall's lock guards the rest.
	reader, writer waiter
	inbox          bytes.Buffer
	credit         int64 // what this side may still send
	granted        int   // what the peer may still send
	ended          error
}

// A waiter is one direction of a door.
type waiter struct {
	woken    wait.Signal
	deadline time.Time
}

// IsDoor marks c as a transport.Door.
func (*Conn) IsDoor() {}

// await returns nil once ready holds. It needs the hall's lock, and lets go of it while it waits.
func (c *Conn) await(w *waiter, ready func() bool) error {
	for {
		var due <-chan time.Time
		switch {
		case !w.deadline.IsZero() && !time.Now().Before(w.deadline):
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		case c.ended != nil:
			return c.ended
		case !w.deadline.IsZero():
			due = time.After(time.Until(w.deadline))
		}
		c.hall.mu.Unlock()
		select {
		case <-w.woken:
		case <-c.gone:
		case <-due:
		}
		c.hall.mu.Lock()
	}
}

func (c *Conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	c.hall.mu.Lock()
	defer c.hall.mu.Unlock()
	if err := c.await(&c.reader, func() bool { return c.inbox.Len() > 0 }); err != nil {
		return 0, err
	}
	n, _ := c.inbox.Read(p) // it is not empty
	c.grant()
	return n, nil
}

// grant gives the peer credit once a quarter of the window is free.
func (c *Conn) grant() {
	if free := c.hall.window - c.granted - c.inbox.Len(); free >= c.hall.window/4 && c.ended == nil {
		c.granted += free
		c.hall.put(c.number, creditBit|uint32(free), nil)
	}
}

func (c *Conn) Write(p []byte) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.hall.mu.Lock()
	defer c.hall.mu.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = c.writePart(p[written:])
		written += n
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrClosedPipe
	}
	return written, err
}

// writePart waits for credit, and then for its turn at the next message.
func (c *Conn) writePart(p []byte) (int, error) {
	h := c.hall
	if err := c.await(&c.writer, func() bool { return c.ended == nil && c.credit > 0 }); err != nil {
		return 0, err
	}
	h.queue = append(h.queue, c)
	defer func() {
		if h.queue = slices.DeleteFunc(h.queue, func(other *Conn) bool { return other == c }); len(h.queue) > 0 {
			h.queue[0].writer.woken.Raise()
		}
	}()
	if err := c.await(&c.writer, func() bool { return c.ended == nil && h.queue[0] == c && len(h.pending) < fullBytes }); err != nil {
		return 0, err
	}
	n := min(int64(len(p)), c.credit, maxPartBytes)
	c.credit -= n
	h.put(c.number, uint32(n), p[:n])
	return int(n), nil
}

// Close ends the door after what has been written to it.
func (c *Conn) Close() error {
	c.hall.mu.Lock()
	defer c.hall.mu.Unlock()
	if c.inbox = (bytes.Buffer{}); c.ended == nil {
		c.hall.remove(c, net.ErrClosed)
		c.hall.put(c.number, 0, nil)
	}
	return nil
}

// LocalAddr returns no address, since a door has none.
func (*Conn) LocalAddr() net.Addr { return new(net.TCPAddr) }

// RemoteAddr returns the browser's address on a gateway, and no address in a browser.
func (c *Conn) RemoteAddr() net.Addr { return c.hall.remote }

// SetDeadline is that of a [net.Conn].
func (c *Conn) SetDeadline(t time.Time) error { return c.limit(t, &c.reader, &c.writer) }

// SetReadDeadline is that of a [net.Conn].
func (c *Conn) SetReadDeadline(t time.Time) error { return c.limit(t, &c.reader) }

// SetWriteDeadline is that of a [net.Conn].
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.limit(t, &c.writer) }

func (c *Conn) limit(t time.Time, waiters ...*waiter) error {
	c.hall.mu.Lock()
	defer c.hall.mu.Unlock()
	for _, w := range waiters {
		w.deadline = t
		w.woken.Raise()
	}
	return nil
}
