package front

import (
	"context"
	"net/http"
	"sync"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/engine/frame"
)

// A splice joins a caller's stream to one of the front's own to the node.
type splice struct {
	front        *Front
	from         identity.ID
	caller, node *line
	end          context.CancelFunc
	tasks        sync.WaitGroup

	swallowed int64 // bytes of pieces
	spare     spare

	mu      sync.Mutex
	fetches map[frame.Piece]*fetch   // that take further wants
	owed    map[frame.Piece][]*asked // by the node
	rolls   map[delivery.ID]*roll
}

// join serves a stream. Its opening is an exchange, and so is each frame that asks
// for something, but all open wants of one piece are one.
func (f *Front) join(ctx context.Context, stream *transport.Stream) {
	ctx, end := context.WithCancel(ctx)
	s := &splice{front: f, from: stream.Peer, end: end, fetches: map[frame.Piece]*fetch{}, owed: map[frame.Piece][]*asked{}, rolls: map[delivery.ID]*roll{}}
	defer s.tasks.Wait()
	defer end()
	var err error
	if s.caller, err = newLine(stream); err != nil {
		return
	}
	if s.node, err = dialLine(ctx, f.callers.as(s.from), f.Node); err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _, _ = s.caller.Close(), s.node.Close() })
	opening := &opening{splice: s}
	if s.exchange(ctx, f.hooks.any, opening); opening.passed {
		s.tasks.Go(func() { s.pump(s.node, s.fromNode) })
		s.pump(s.caller, func(f frame.Frame, data []byte) error { return s.fromCaller(ctx, f, data) })
	}
}

func (s *splice) pump(from *line, take func(frame.Frame, []byte) error) {
	defer s.end()
	for {
		f, data, err := from.next()
		if err != nil || take(f, data) != nil {
			return
		}
	}
}

// exchange has handle take a request, or passes it if handle is nil.
func (s *splice) exchange(ctx context.Context, handle func(*Exchange), r request) {
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler { //nolint:errorlint // as HangUp gives it
			s.end()
		} else if cause != nil {
			panic(cause)
		}
	}()
	if handle == nil {
		handle = (*Exchange).Pass
	}
	handle(&Exchange{From: s.from, Continues: s.continues(r), done: func() context.Context { return ctx }, request: r})
}

func (s *splice) continues(r request) (before bool) {
	type moving struct {
		by    identity.ID
		piece frame.Piece
	}
	switch r := r.(type) {
	case *opening:
		return true
	case *fetch:
		_, before = s.front.callers.begun.LoadOrStore(moving{s.from, r.of}, true)
	case single:
		switch f := r.frame.(type) {
		case frame.Put:
			_, before = s.front.callers.begun.LoadOrStore(moving{s.from, f.Piece}, true)
		case frame.WantHashes:
			_, before = s.front.callers.begun.LoadOrStore(moving{s.from, frame.Piece{Lot: f.Lot}}, true)
		}
	}
	return before
}

func (s *splice) fromCaller(ctx context.Context, f frame.Frame, data []byte) error {
	hooks := &s.front.hooks
	if hooks.mangle != nil && data == nil {
		s.tryMangled(ctx, f)
	}
	switch got := f.(type) {
	case frame.Want:
		return s.want(ctx, got)
	case frame.Cancel:
		s.cancel(got.Piece)
		return s.node.send(f)
	case frame.Roll:
		s.roll(ctx, got)
		return nil
	case frame.Data:
		if s.swallowed += int64(len(data)); hooks.swallow {
			return s.caller.send(frame.Ack{Bytes: s.swallowed})
		}
		return s.node.pass(f, data)
	case frame.Ping, frame.Pong, frame.Ticket:
		return s.node.send(f)
	case frame.Put:
		if hooks.meet(Swallowing, hooks.swallow) {
			return nil
		}
	case frame.Build:
		if hooks.meet(Builds, hooks.shirk) {
			return nil
		}
	case frame.WantHashes:
		s.tasks.Go(func() { s.exchange(ctx, hooks.forPieces(), single{s, got}) })
		return nil
	case frame.Reserve:
		hooks.meet(Reservations, hooks.reservations != nil)
		for _, edit := range hooks.reservations {
			edit(ctx, &got)
		}
		f = got
	}
	s.exchange(ctx, hooks.any, single{s, f})
	return ctx.Err()
}

func (s *splice) fromNode(f frame.Frame, data []byte) error {
	switch got := f.(type) {
	case frame.Data:
		if s.answer(got.Range, f, data) {
			return nil
		}
	case frame.Lack:
		if s.answer(got.Range, f, nil) {
			return nil
		}
	case frame.Receipt:
		s.receipt(got)
		return nil
	case frame.Have:
		if s.front.hooks.noteBuilt(got); s.front.hooks.meet(Boasting, s.front.hooks.boast) {
			f = frame.Have{Lot: got.Lot, Rows: delivery.FirstRows(delivery.MaxRows), Signed: true}
		}
	}
	return s.toCaller(f, data)
}

// An opening is the start of a stream.
type opening struct {
	*splice
	passed bool
}

func (o *opening) pass(context.Context, Filter) { o.passed = true }
func (o *opening) refuse(error)                 {}

func (o *opening) passAndRecord(_ context.Context, record func([]byte)) {
	o.passed, o.caller.record, o.node.record = true, record, record
}

// A single is a frame whose answers, if any, pass untouched.
type single struct {
	*splice
	frame frame.Frame
}

func (s single) pass(context.Context, Filter) { _ = s.node.send(s.frame) } // the pumps see a failure

func (s single) passAndRecord(ctx context.Context, _ func([]byte)) { s.pass(ctx, nil) } // as its opening was

func (s single) refuse(err error) {
	if want, ok := s.frame.(frame.WantHashes); ok {
		_ = s.toCaller(frame.Hashes{Lot: want.Lot, Refusal: transport.RefusalOf(err)}, nil)
	} else {
		s.end()
	}
}
