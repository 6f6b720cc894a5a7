package front

import (
	"context"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
	"baton/internal/system/wait"
)

// A line is a stream of frames, with calls that wait. One goroutine reads it.
type line struct {
	*transport.Stream
	record func([]byte) // if not nil, it gets all that is read

	decoder            frame.Decoder
	buffer, in, unsaid []byte
	writing            wait.Mutex
}

func newLine(stream *transport.Stream) (*line, error) {
	l := &line{Stream: stream, buffer: make([]byte, 64<<10)}
	return l, l.send(frame.Ours())
}

func dialLine(ctx context.Context, client *transport.Client, peer network.Peer) (*line, error) {
	stream, err := client.Dial(ctx, peer)
	if err != nil {
		return nil, err
	}
	l, err := newLine(stream)
	if err != nil {
		_ = stream.Close()
		return nil, err
	}
	return l, nil
}

// next returns a frame, and the bytes of a Data, which last until the next call.
func (l *line) next() (frame.Frame, []byte, error) {
	for {
		f, data, err := l.decoder.Next(&l.in)
		if _, hello := f.(frame.Hello); err != nil || f != nil && !hello {
			return f, data, err
		} else if len(l.in) > 0 {
			continue
		}
		if l.record != nil && l.decoder.Held() == 0 { // so that no message is cut in two
			l.record(l.unsaid)
			l.unsaid = nil
		}
		n, err := l.Read(l.buffer)
		if n == 0 && err != nil {
			return nil, nil, err
		}
		if l.in = l.buffer[:n+l.ReadReady(l.buffer[n:])]; l.record != nil {
			l.unsaid = append(l.unsaid, l.in...)
		}
	}
}

func (l *line) send(frames ...frame.Frame) error { return l.write(encode(frames...)) }

// pass sends what next returned.
func (l *line) pass(f frame.Frame, data []byte) error { return l.write(frame.Append(nil, f), data) }

func (l *line) write(parts ...[]byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.Write(parts...)
}

// await reads until done reports true. A goodbye gives its refusal.
func (l *line) await(done func(f frame.Frame, data []byte) bool) error {
	for {
		f, data, err := l.next()
		if bye, ok := f.(frame.Goodbye); ok && bye.Refusal != nil {
			return bye.Refusal
		}
		if err != nil || done(f, data) {
			return err
		}
	}
}
