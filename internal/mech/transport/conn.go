package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// batchBytes is how much goes to the kernel in one write. TLS alone would make
// a system call for each 16 KiB record.
const batchBytes = 256 << 10

// recordBytes is the most in one TLS record.
const recordBytes = 16 << 10

// A request's body goes in smaller batches, so that the count of bytes sent follows
// it closely, unless the connection has just moved a large one at quickRate.
const (
	bodyBatchBytes = 64 << 10
	quickBytes     = 3 * batchBytes // well over what a socket takes at once
	quickRate      = 25e6           // bytes a second
)

var batches = sync.Pool{New: func() any { return new([batchBytes + 4096]byte) }}

// A socket lies under TLS. It belongs to a [Link], and gathers records into batches.
type socket struct {
	net.Conn
	link   *Link
	closed chan struct{}
	close  func() error

	mu    sync.Mutex
	batch []byte // non-nil while gathering
}

func newSocket(conn net.Conn, link *Link) *socket {
	s := &socket{Conn: conn, link: link, closed: make(chan struct{})}
	s.close = sync.OnceValue(func() error {
		close(s.closed)
		return conn.Close()
	})
	return s
}

func (s *socket) Close() error { return s.close() }

func (s *socket) Read(p []byte) (int, error) { return s.link.read(s.Conn, p, s.closed) }

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batch != nil {
		s.batch = append(s.batch, p...)
		return len(p), nil
	}
	return s.link.write(s.Conn, p, s.closed)
}

// gather sends all that write puts on the socket in one go.
func (s *socket) gather(write func() error) error {
	buffer := batches.Get().(*[batchBytes + 4096]byte)
	defer batches.Put(buffer)
	s.mu.Lock()
	s.batch = buffer[:0]
	s.mu.Unlock()
	err := write()
	s.mu.Lock()
	defer s.mu.Unlock()
	_, sendErr := s.link.write(s.Conn, s.batch, s.closed)
	s.batch = nil
	return errors.Join(err, sendErr)
}

// A secureConn is a TLS connection that writes in batches.
type secureConn struct {
	net.Conn
	tls    *tls.Conn
	socket *socket
	quick  bool
}

func secure(conn net.Conn, link *Link, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *secureConn {
	s := newSocket(conn, link)
	t := side(s, config)
	return &secureConn{Conn: t, tls: t, socket: s}
}

// Close skips TLS's farewell, which can block. Every message states its length.
func (c *secureConn) Close() error { return c.socket.Close() }

func (c *secureConn) Write(p []byte) (written int, err error) {
	if len(p) <= recordBytes {
		return c.tls.Write(p)
	}
	for part := range slices.Chunk(p, batchBytes) {
		if err := c.socket.gather(func() error { _, err := c.tls.Write(part); return err }); err != nil {
			return written, err
		}
		written += len(part)
	}
	return written, nil
}

// ReadFrom lets net/http send a request's body in batches.
func (c *secureConn) ReadFrom(r io.Reader) (int64, error) {
	buffer := batches.Get().(*[batchBytes + 4096]byte)
	defer batches.Put(buffer)
	batch, began := buffer[:bodyBatchBytes], time.Now()
	if c.quick {
		batch = buffer[:batchBytes]
	}
	n, err := io.CopyBuffer(struct{ io.Writer }{c}, r, batch)
	if n >= quickBytes {
		c.quick = float64(n) >= quickRate*time.Since(began).Seconds()
	}
	return n, err
}
