package front

import (
	"context"
	"io"
	"math/rand/v2"
	"reflect"

	"baton/internal/core/codec"
	"baton/internal/engine/frame"
)

const (
	// The node's first frame is changed, and then one in this many. With more, few streams
	// would live to carry a piece.
	mangleOdds = 8
	// mangledCopies of each of a caller's frames go to the node.
	mangledCopies = 4
)

// MangleFrames has mangle change some of the frames that the node sends, which it
// gets in CBOR. The node gets changed copies of its callers', on other streams.
func (f *Front) MangleFrames(mangle func([]byte) []byte) { f.hooks.mangle = mangle }

// mangled returns f itself if the change does not fit its type.
func (s *splice) mangled(f frame.Frame) frame.Frame {
	changed := reflect.New(reflect.TypeOf(f))
	if codec.DecodeInto(s.front.hooks.mangle(codec.Encode(f)), changed.Interface()) != nil {
		return f
	}
	return changed.Elem().Interface().(frame.Frame)
}

func (s *splice) bent(f frame.Frame) frame.Frame {
	hooks := &s.front.hooks
	if _, told := hooks.met.Load(Mangling); hooks.meet(Mangling, hooks.mangle != nil && (!told || rand.IntN(mangleOdds) == 0)) {
		return s.mangled(f)
	}
	return f
}

func (s *splice) toCaller(f frame.Frame, data []byte) error {
	f = s.bent(f)
	if head, ok := f.(frame.Data); ok {
		head.Range.Length = len(data)
		f = head
	}
	return s.caller.pass(f, data)
}

// A spare is a second stream to the node, which the node may close.
type spare struct {
	line    *line
	closed  chan struct{}
	tickets []frame.Frame
}

func (s *splice) tryMangled(ctx context.Context, f frame.Frame) {
	for range mangledCopies {
		if s.openSpare(ctx) {
			_ = s.spare.line.send(s.mangled(f)) // the next one finds it closed
		}
	}
	if _, ok := f.(frame.Ticket); ok {
		if s.spare.tickets = append(s.spare.tickets, f); s.openSpare(ctx) {
			_ = s.spare.line.send(f)
		}
	}
}

func (s *splice) openSpare(ctx context.Context) bool {
	if s.spare.line != nil {
		select {
		case <-s.spare.closed:
		default:
			return true
		}
	}
	l, err := dialLine(ctx, s.front.callers.as(s.from), s.front.Node)
	if err != nil {
		return false
	}
	closed := make(chan struct{})
	s.spare.line, s.spare.closed = l, closed
	s.tasks.Go(func() {
		defer close(closed)
		defer l.Close()
		defer context.AfterFunc(ctx, func() { _ = l.Close() })()
		_, _ = io.Copy(io.Discard, l)
	})
	return l.send(s.spare.tickets...) == nil
}
