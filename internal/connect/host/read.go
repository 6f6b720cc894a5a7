package host

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// A reader takes frames from a stream.
type reader struct {
	stream  *transport.Stream
	decoder frame.Decoder
	first   [1]byte
}

func newReader(stream *transport.Stream) *reader { return &reader{stream: stream} }

// hello reads the first frame, and no more.
func (r *reader) hello() error {
	for {
		if _, err := r.stream.Read(r.first[:]); err != nil {
			return err
		}
		in := r.first[:]
		if f, _, err := r.decoder.Next(&in); f != nil || err != nil {
			return err
		}
	}
}

// read gives the machine c's frames until c ends.
func (c *conn) read(r *reader) {
	var err error
	for err == nil {
		r.stream.Expect(r.decoder.Due())
		if _, err = r.stream.Read(r.first[:]); err == nil {
			t := c.host.turns.take()
			t.bytes[0] = r.first[0]
			err = c.decode(&r.decoder, t.bytes[:1+r.stream.ReadReady(t.bytes[1:])], t.arrivals[:0])
			c.host.turns.giveBack(t)
		}
	}
	c.host.Inspect(func() { c.failToRead(err) })
}

// failToRead is fail, but tells a peer what was wrong with its bytes.
func (c *conn) failToRead(why error) {
	if c.gone || !errors.Is(why, frame.ErrMalformed) {
		c.fail(why)
		return
	}
	c.send(frame.Goodbye{Refusal: wire.Malformed.Refuse(why.Error())})
	c.leave()
	c.host.step(machine.Closed{Conn: c.number, Err: why})
}

func (c *conn) decode(d *frame.Decoder, in []byte, arrivals []arrival) (err error) {
	for len(in) > 0 && err == nil {
		var a arrival
		a.frame, a.data, err = d.Next(&in)
		a.more, a.bytes = d.InData(), d.Took()
		switch f := a.frame.(type) {
		case nil, frame.Hello:
		case frame.Goodbye:
			err = fmt.Errorf("the peer hung up: %w", cmp.Or(f.Refusal, wire.Malformed.Refuse("it gave no reason")))
		default:
			arrivals = append(arrivals, a)
		}
		if len(in) == 0 || err != nil || len(arrivals) == cap(arrivals) {
			c.give(arrivals, d.Held())
			for _, l := range c.filling {
				l.fill()
			}
			arrivals, c.filling = arrivals[:0], slices.Delete(c.filling, 0, len(c.filling))
		}
	}
	return err
}

func (c *conn) give(arrivals []arrival, partial int) {
	h := c.host
	h.lock()
	defer h.unlock()
	for _, a := range arrivals {
		if !c.gone {
			h.stepWith(machine.Got{Conn: c.number, Frame: a.frame, More: a.more, Bytes: a.bytes}, c, a.data)
		}
	}
	if !c.gone {
		h.held, c.partial = h.held+partial-c.partial, partial
	}
}
