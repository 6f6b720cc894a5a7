package front

import (
	"bytes"
	"context"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// A fetch is a caller's wants of one piece, for as long as any is open. Its fields
// are guarded by its splice's lock.
type fetch struct {
	*splice
	of      frame.Piece
	stop    context.CancelFunc
	wants   []frame.Want // what the caller is still owed
	passing bool         // the node is asked for them
	answers []answer
	news    chan struct{}
}

type answer struct {
	frame frame.Frame // Data or Lack
	data  []byte
}

// An asked is what the node still owes of a want that was passed on.
type asked struct {
	frame.Range
	by *fetch
}

func (s *splice) want(ctx context.Context, want frame.Want) error {
	s.mu.Lock()
	f := s.fetches[want.Range.Piece]
	if f == nil {
		ctx, stop := context.WithCancel(ctx)
		f = &fetch{splice: s, of: want.Range.Piece, stop: stop, news: make(chan struct{}, 1)}
		s.fetches[f.of] = f
		s.tasks.Go(func() {
			defer stop()
			s.front.hooks.meet(Pieces, s.front.hooks.pieces != nil)
			s.exchange(ctx, s.front.hooks.forPiece(f.of), f)
			if ctx.Err() != nil {
				f.lack(nil)
			} else {
				f.lack(wire.Unavailable.Refuse("the answer was cut short"))
			}
		})
	}
	f.wants = append(f.wants, want)
	var onward []frame.Frame
	if f.passing {
		onward = f.ask(want)
	}
	s.mu.Unlock()
	return s.node.send(onward...)
}

func (s *splice) cancel(piece frame.Piece) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.fetches[piece]; f != nil {
		f.detach()
		f.stop()
	}
}

// answer gives the node's answer to the fetch that asked, and reports whether one did.
func (s *splice) answer(r frame.Range, got frame.Frame, data []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	owed := s.owed[r.Piece]
	at := slices.IndexFunc(owed, func(a *asked) bool { return a.Offset == r.Offset })
	if at < 0 {
		return false
	}
	a := owed[at]
	if a.Offset, a.Length = r.End(), a.Length-r.Length; a.Length <= 0 {
		if s.owed[r.Piece] = slices.Delete(owed, at, at+1); len(owed) == 1 {
			delete(s.owed, r.Piece)
		}
	}
	a.by.answers = append(a.by.answers, answer{got, bytes.Clone(data)})
	select {
	case a.by.news <- struct{}{}:
	default:
	}
	return true
}

func (f *fetch) ask(wants ...frame.Want) (onward []frame.Frame) {
	for _, want := range wants {
		f.owed[f.of], onward = append(f.owed[f.of], &asked{want.Range, f}), append(onward, want)
	}
	return onward
}

// detach has a further want of the piece start another fetch.
func (f *fetch) detach() {
	if f.fetches[f.of] == f {
		delete(f.fetches, f.of)
	}
}

func (f *fetch) pass(ctx context.Context, filter Filter) {
	f.node.writing.Lock() // or a later want could pass these
	f.mu.Lock()
	f.passing = true
	encoded := encode(f.ask(f.wants...)...)
	f.mu.Unlock()
	err := f.node.Write(encoded)
	f.node.writing.Unlock()
	for err == nil {
		a, ok := f.nextAnswer(ctx)
		if !ok {
			return
		}
		err = f.give(a, filter)
	}
}

// nextAnswer reports false once the node owes nothing, or ctx has ended.
func (f *fetch) nextAnswer(ctx context.Context) (answer, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ctx.Err() == nil {
		if len(f.answers) > 0 {
			a := f.answers[0]
			f.answers = slices.Delete(f.answers, 0, 1)
			return a, true
		}
		if !slices.ContainsFunc(f.owed[f.of], func(a *asked) bool { return a.by == f }) {
			break
		}
		f.mu.Unlock()
		select {
		case <-f.news:
		case <-ctx.Done():
		}
		f.mu.Lock()
	}
	f.detach()
	return answer{}, false
}

func (f *fetch) give(a answer, filter Filter) error {
	if lack, ok := a.frame.(frame.Lack); ok {
		f.settle(lack.Range)
		return f.toCaller(lack, nil)
	}
	part := a.frame.(frame.Data).Range
	return filter(a.data, func(data []byte) error {
		part.Length = len(data)
		f.settle(part)
		err := f.toCaller(frame.Data{Range: part}, data)
		part.Offset = part.End()
		return err
	})
}

// settle notes that the caller has its answer for r.
func (f *fetch) settle(r frame.Range) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if at := slices.IndexFunc(f.wants, func(w frame.Want) bool { return w.Range.Offset == r.Offset }); at >= 0 {
		left := &f.wants[at].Range
		if left.Offset, left.Length = r.End(), left.Length-r.Length; left.Length <= 0 {
			f.wants = slices.Delete(f.wants, at, at+1)
		}
	}
}

func (f *fetch) passAndRecord(ctx context.Context, _ func([]byte)) { f.pass(ctx, unfiltered) } // as its opening was

func (f *fetch) refuse(err error) { f.lack(transport.RefusalOf(err)) }

// lack ends every want that is still open.
func (f *fetch) lack(refusal *wire.Refusal) {
	f.mu.Lock()
	f.detach()
	wants := f.wants
	f.wants = nil
	f.mu.Unlock()
	for _, want := range wants {
		_ = f.toCaller(frame.Lack{Range: want.Range, Refusal: refusal}, nil) // the pumps see a failure
	}
}
