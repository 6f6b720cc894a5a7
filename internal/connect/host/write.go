package host

import (
	"slices"

	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

const (
	// joinBytes is the most data from several frames that is joined into one write. The machine gets no Sent event
	// for any of those frames until the socket has taken the whole write.
	joinBytes = 64 << 10
	// spareBytes is the largest buffer that an idle connection keeps for its next frames.
	spareBytes = 2 << 10
)

// An outbox is what a connection has to send: each chunk, and then the tail.
type outbox struct {
	chunks    []chunk
	writing   int // how many of the chunks the writer goroutine is writing now
	tail      []byte
	unwritten int // bytes of frames, without their data

	wake    chan struct{}
	written chan struct{} // closed once the writer has ended
}

// A chunk is the payload of a Data frame (data), and the encoded frames that go before it (head), of which that Data
// frame is the last.
type chunk struct {
	head, data []byte
	loan       *loan
}

func (c *conn) rouse() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *conn) send(f frame.Frame) {
	before := len(c.tail)
	c.tail = frame.Append(c.tail, f)
	c.count(len(c.tail) - before)
	if have, ok := f.(frame.Have); ok && have.Refusal == nil && c.number < 0 {
		c.work()
		c.stream.Stand()
	}
	c.rouse()
}

func (c *conn) count(bytes int) {
	if !c.gone {
		c.unwritten += bytes
		c.host.held += bytes
	}
}

func (c *conn) sendData(e machine.SendData) {
	l := c.host.buffers.find(e.From)
	l.queued++
	c.send(frame.Data{Range: e.Range})
	c.chunks = append(c.chunks, chunk{head: c.tail, data: l.bytes[e.At:][:e.Range.Length], loan: l})
	c.tail = c.tail[len(c.tail):]
	c.carry(e.Range.Length)
}

// discard drops everything in the outbox that is not being written now.
func (c *conn) discard() {
	for _, chunk := range c.chunks[c.writing:] {
		c.host.held -= c.host.buffers.unqueue(chunk.loan)
	}
	c.chunks, c.tail = slices.Delete(c.chunks, c.writing, len(c.chunks)), nil
}

// write sends c's frames until c ends.
func (c *conn) write() {
	defer close(c.written)
	defer c.stream.Close()
	h := c.host
	var parts [][]byte
	h.lock()
	defer h.unlock()
	for {
		var frameBytes int
		if parts, frameBytes = c.takeWrite(parts[:0]); len(parts) == 0 && c.gone {
			return
		}
		var err error
		h.unlock()
		if len(parts) == 0 {
			<-c.wake
		} else {
			err = c.stream.Write(parts...)
			clear(parts)
		}
		h.lock()
		c.count(-frameBytes)
		c.wrote(err)
	}
}

// takeWrite adds to parts what goes in the next write.
func (c *conn) takeWrite(parts [][]byte) (_ [][]byte, frameBytes int) {
	select {
	case <-c.wake:
	default:
	}
	for data := 0; c.writing < len(c.chunks); c.writing++ {
		next := c.chunks[c.writing]
		if data += len(next.data); data > joinBytes && c.writing > 0 {
			return parts, frameBytes
		}
		parts, frameBytes = append(parts, next.head, next.data), frameBytes+len(next.head)
	}
	if n := len(c.tail); n > 0 {
		parts, frameBytes = append(parts, c.tail), frameBytes+n
		if c.tail = c.tail[n:]; n > spareBytes {
			c.tail = nil
		}
	}
	return parts, frameBytes
}

func (c *conn) wrote(err error) {
	h, sent := c.host, c.writing
	for _, chunk := range c.chunks[:sent] {
		h.held -= h.buffers.unqueue(chunk.loan)
	}
	c.chunks, c.writing = slices.Delete(c.chunks, 0, sent), 0
	if err != nil {
		c.fail(err)
	}
	for ; sent > 0 && !c.gone; sent-- {
		h.step(machine.Sent{Conn: c.number})
	}
}
