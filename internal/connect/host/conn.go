package host

import (
	"context"
	"errors"
	"io"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/merkle"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
)

// helloTimeout is how long a caller has for its first frame.
const helloTimeout = 15 * time.Second

// A conn is a connection. Its fields are guarded by the host's lock.
type conn struct {
	host   *Host
	number machine.Conn
	stream *transport.Stream // nil during the dial
	cancel func()            // ends the dial
	gone   bool              // the machine gets no more events for it

	filling []*loan // the buffers that expect bytes of its last read; only its reader uses this

	outbox
	partial      int  // bytes of a frame that has partly come
	busy, worked bool // the server was told that it is busy; it moved a piece since the last round
	flow         bool // see [conn.carry]
}

func (h *Host) add(number machine.Conn) *conn {
	c := &conn{host: h, number: number, outbox: outbox{wake: make(chan struct{}, 1)}}
	h.conns[number] = c
	return c
}

func (h *Host) dial(order machine.Dial) {
	c, dial := h.add(order.Conn), h.config.Client.Dial
	if order.Direct {
		dial = h.config.Punch
	}
	c.send(frame.Ours())
	abandoned, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	h.spawn(func(run context.Context) {
		defer cancel()
		dialling, stop := context.WithCancel(context.WithoutCancel(run)) // the end of the run leaves every connection
		defer stop()
		defer context.AfterFunc(abandoned, stop)()
		stream, err := dial(transport.WhenCrowded(dialling, func(conns int) { h.Post(machine.Crowded{Conns: conns}) }), order.To)
		h.Inspect(func() {
			switch {
			case err != nil:
				c.fail(err)
			case c.gone:
				_ = stream.Close()
			default:
				c.open(stream)
			}
		})
		if err == nil {
			c.read(newReader(stream))
		}
	})
}

// Accept serves a stream until it ends. It is a [transport.Server]'s Streams.
func (h *Host) Accept(stream *transport.Stream) {
	r := newReader(stream)
	if greet(r) != nil {
		return
	}
	select {
	case <-h.started:
	case <-time.After(helloTimeout):
	}
	var c *conn
	h.Inspect(func() {
		if h.phase == running {
			h.accepted--
			c = h.add(h.accepted)
			c.open(stream)
		}
	})
	if c != nil {
		c.read(r)
		<-c.written
	}
}

// greet exchanges hellos with a caller.
func greet(r *reader) error {
	_ = r.stream.SetDeadline(time.Now().Add(helloTimeout))
	defer r.stream.SetDeadline(time.Time{}) //nolint:errcheck // a closed stream fails its next read
	if err := r.stream.Write(frame.Append(nil, frame.Ours())); err != nil {
		return err
	}
	err := r.hello()
	if _, outdated := errors.AsType[*frame.VersionError](err); outdated {
		_, _ = io.Copy(io.Discard, r.stream) // a reset could overtake the hello
	}
	return err
}

func (c *conn) open(stream *transport.Stream) {
	c.stream, c.written = stream, make(chan struct{})
	c.host.spawn(func(context.Context) { c.write() })
	c.host.step(machine.Opened{Conn: c.number, Peer: stream.Peer, RoundTrip: stream.RoundTrip, Spliced: stream.Spliced})
}

// fail ends c, and tells the machine.
func (c *conn) fail(why error) {
	if !c.gone {
		c.forget()
		c.hangUp()
		c.host.step(machine.Closed{Conn: c.number, Err: why})
	}
}

// leave ends c as far as the machine is concerned. Small frames are still sent, unless they are queued behind data.
func (c *conn) leave() {
	if c.forget(); c.stream == nil || len(c.chunks) > 0 {
		c.hangUp()
		return
	}
	stream := c.stream
	time.AfterFunc(tuning.Farewell, func() { _ = stream.Close() }) // a deadline would not end a wait for the speed limit
	c.rouse()
}

func (c *conn) forget() {
	c.gone = true
	delete(c.host.conns, c.number)
	c.host.held -= c.partial + c.unwritten
}

func (c *conn) hangUp() {
	c.discard()
	if c.stream == nil {
		c.cancel()
		return
	}
	_ = c.stream.Close()
	c.rouse()
}

// weight returns the bytes that c counts against [tuning.HeldBytes].
func (c *conn) weight() int {
	weight := c.partial + c.unwritten
	for _, chunk := range c.chunks {
		if chunk.loan.returned {
			weight += len(chunk.loan.bytes)
		}
	}
	return weight
}

// work notes that c serves a transfer, so that it is not closed to make room.
func (c *conn) work() {
	if c.worked = true; !c.busy && c.number < 0 {
		c.busy = true
		c.stream.SetBusy(true)
	}
}

// carry is [conn.work] for a connection that moves bytes of a piece, and may mark c as a flow. An auditor takes only
// one chunk, which does not make a flow, or a crowded server might turn the auditor away.
func (c *conn) carry(bytes int) {
	if c.work(); !c.flow && c.number < 0 && bytes > merkle.ChunkBytes {
		c.flow = true
		c.stream.Flow()
	}
}

func (c *conn) rest() {
	if c.busy && !c.worked {
		c.busy = false
		c.stream.SetBusy(false)
	}
	c.worked = false
}
