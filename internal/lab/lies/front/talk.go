package front

import (
	"context"
	"sync"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
)

// A talk is an actor's stream to one relay, which it uses for one thing at a time.
type talk struct {
	mu    sync.Mutex
	line  *line // nil until it is needed, and after a failure
	pings uint32
}

// say sends encoded frames to relay, and gives done all that it says from then
// on, until done reports true. If done is nil, it returns once relay has read them.
func (a *Actor) say(ctx context.Context, relay network.Peer, encoded []byte, done func(frame.Frame, []byte) bool) error {
	found, _ := a.talks.LoadOrStore(relay, new(talk))
	t := found.(*talk)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.line != nil && t.during(ctx, t.catchUp) != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if t.line == nil {
		var err error
		if t.line, err = dialLine(ctx, a.client, relay); err != nil {
			return fault.Later.Wrap(err)
		}
	}
	return t.during(ctx, func() error {
		if err := t.line.write(encoded); err != nil {
			return err
		} else if done == nil {
			return t.catchUp()
		}
		return t.line.await(done)
	})
}

// catchUp passes over all that the relay has said so far.
func (t *talk) catchUp() error {
	t.pings++
	if err := t.line.send(frame.Ping{Number: t.pings}); err != nil {
		return err
	}
	return t.line.await(func(f frame.Frame, _ []byte) bool { return f == frame.Pong{Number: t.pings} })
}

// during runs use until ctx ends, and drops a line that has failed.
func (t *talk) during(ctx context.Context, use func() error) error {
	l := t.line
	stop := context.AfterFunc(ctx, func() { _ = l.Close() })
	err := use()
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		t.hangUp()
	}
	return fault.Later.Wrap(err)
}

func (t *talk) hangUp() {
	if t.line != nil {
		_ = t.line.Close()
		t.line = nil
	}
}

func encode(frames ...frame.Frame) (encoded []byte) {
	for _, f := range frames {
		encoded = frame.Append(encoded, f)
	}
	return encoded
}
