package memnet

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// windowBytes is the most that a connection holds unread in one direction.
	windowBytes = 1 << 20
	// segmentBytes is what one connection sends before the next has its turn on a line.
	segmentBytes = 16 << 10
)

// A segment without data is the end of the stream.
type segment struct {
	data    []byte
	arrives time.Time
}

// A pipe is one direction of a connection.
type pipe struct {
	from, to *Program

	mu                          sync.Mutex
	changed                     *sync.Cond
	segments                    []segment
	unread                      int
	sent                        time.Time // when the last segment has left
	readerGone, writerGone      bool
	readDeadline, writeDeadline time.Time
}

func newPipe(from, to *Program) *pipe {
	p := &pipe{from: from, to: to}
	p.changed = sync.NewCond(&p.mu)
	return p
}

func (p *pipe) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit()
	p.changed.Broadcast()
}

// await waits, with p.mu held, for a change or for the first of the times that are not zero.
func (p *pipe) await(times ...time.Time) {
	if times = slices.DeleteFunc(times, time.Time.IsZero); len(times) > 0 {
		defer time.AfterFunc(time.Until(slices.MinFunc(times, time.Time.Compare)), func() { p.change(func() {}) }).Stop()
	}
	p.changed.Wait()
}

func passed(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }

func (p *pipe) read(into []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case p.readerGone:
			return 0, failure("read", net.ErrClosed)
		case passed(p.readDeadline):
			return 0, failure("read", os.ErrDeadlineExceeded)
		case len(p.segments) == 0 || between(p.from, p.to).stalled:
			p.await(p.readDeadline)
		case !passed(p.segments[0].arrives):
			p.await(p.readDeadline, p.segments[0].arrives)
		case p.segments[0].data == nil:
			return 0, io.EOF
		default:
			n := copy(into, p.segments[0].data)
			if p.segments[0].data = p.segments[0].data[n:]; len(p.segments[0].data) == 0 {
				p.segments = slices.Delete(p.segments, 0, 1)
			}
			p.unread -= n
			p.changed.Broadcast()
			return n, nil
		}
	}
}

func (p *pipe) write(data []byte) (written int, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for written < len(data) {
		way := between(p.from, p.to)
		switch {
		case p.writerGone:
			return written, failure("write", net.ErrClosed)
		case passed(p.writeDeadline):
			return written, failure("write", os.ErrDeadlineExceeded)
		case p.readerGone && !way.stalled:
			return written, failure("write", syscall.EPIPE)
		case p.unread >= windowBytes:
			p.await(p.writeDeadline)
		case time.Now().Before(p.sent):
			p.await(p.writeDeadline, p.sent)
		default:
			n := min(len(data)-written, segmentBytes)
			p.sent = slices.MaxFunc([]time.Time{p.from.host.carry(n, true), p.to.host.carry(n, false)}, time.Time.Compare)
			p.segments = append(p.segments, segment{slices.Clone(data[written : written+n]), p.sent.Add(way.delay)})
			p.unread += n
			written += n
			p.changed.Broadcast()
		}
	}
	return written, nil
}

// A conn is one end of a connection.
type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) Read(p []byte) (int, error)  { return c.in.read(p) }
func (c *conn) Write(p []byte) (int, error) { return c.out.write(p) }
func (c *conn) LocalAddr() net.Addr         { return c.local }
func (c *conn) RemoteAddr() net.Addr        { return c.remote }

func (c *conn) Close() error {
	delay := between(c.out.from, c.out.to).delay
	c.in.change(func() { c.in.readerGone = true })
	c.out.change(func() {
		c.out.writerGone = true
		c.out.segments = append(c.out.segments, segment{arrives: time.Now().Add(delay)})
	})
	c.out.from.host.forget(c)
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.readDeadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writeDeadline = t })
	return nil
}
