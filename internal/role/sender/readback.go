package sender

import (
	"context"
	"sync/atomic"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/engine/upload"
	"baton/internal/system/wait"
)

const comparingPhase = "comparing the source with what was sent"

// A bookmark says which stripes are still to be compared with a source that was touched.
type bookmark struct {
	Stamp     digest.Hash // of that source
	Next, End int
}

// A readBack compares the rows of earlier runs with the source, while the upload goes on. That is
// safe, since a piece's nonce follows its text, and the seal waits for the comparison.
type readBack struct {
	left atomic.Int64 // bytes
	stop context.CancelFunc
	done chan struct{}
	err  error
}

// beginReadBack starts on the rows in encoded, where an earlier run with the same source left off.
func (r *run) beginReadBack(ctx context.Context, encoded []delivery.RowSet) (*readBack, error) {
	a, e, stamp := r.attempt, r.encoder, r.source.Stamp()
	if a.Bookmark == nil || a.Bookmark.Stamp != stamp || !r.source.TimesTell() {
		// From now on the journal may have rows of two sources, so neither is trusted.
		a.Stamp, a.Bookmark = digest.Hash{}, &bookmark{Stamp: stamp}
		for stripe, rows := range encoded {
			if rows.Len() > 0 {
				a.Bookmark.End = stripe + 1
			}
		}
		if err := r.journal.save(a); err != nil {
			return nil, err
		}
	}
	b := &readBack{done: make(chan struct{})}
	for _, rows := range encoded[a.Bookmark.Next:a.Bookmark.End] {
		b.left.Add(int64(rows.Len()) * e.rowBytes())
	}
	ctx, b.stop = context.WithCancel(ctx)
	go func() {
		defer close(b.done)
		if b.err = r.compareEarlier(ctx, b, encoded); b.err != nil && ctx.Err() == nil {
			r.host.Post(upload.Failed{Err: b.err})
		}
	}()
	return b, nil
}

func (r *run) compareEarlier(ctx context.Context, b *readBack, encoded []delivery.RowSet) error {
	for mark := r.attempt.Bookmark; mark.Next < mark.End; {
		err := r.encoder.compare(ctx, mark.Next, encoded[mark.Next], func(bytes int64) {
			if b.left.Add(-bytes); r.comparing.Load() {
				r.Progress.Advance(bytes)
			}
		})
		if err != nil {
			return err
		}
		mark.Next++
		if err := r.journal.save(r.attempt); err != nil {
			return err
		}
	}
	r.attempt.note(r.source)
	r.unsure = false
	return r.journal.save(r.attempt)
}

// awaitReadBack returns once any read-back has found the same bytes.
func (r *run) awaitReadBack(ctx context.Context) error {
	b := r.readBack
	if b == nil {
		return nil
	}
	if left := b.left.Load(); left > 0 {
		r.Progress.Phase(comparingPhase, left)
	}
	if err := wait.Until(ctx, b.done); err != nil {
		return err
	}
	return b.err
}

func (b *readBack) close() {
	b.stop()
	<-b.done
}

// compareAll returns errChanged unless the source gives the rows that the journal has.
func (s *send) compareAll(ctx context.Context, e *encoder) error {
	s.Progress.Phase(comparingPhase, e.g.ContentBytes)
	encoded, err := e.encodedRows()
	for stripe := 0; stripe < len(encoded) && err == nil; stripe++ {
		err = e.compare(ctx, stripe, encoded[stripe], s.Progress.Advance)
	}
	return err
}

// encodeRest notes the hashes of the rows that the journal lacks.
func (s *send) encodeRest(ctx context.Context, e *encoder) error {
	s.Progress.Phase(comparingPhase, e.g.ContentBytes)
	into := make([][]byte, e.g.Width())
	for column := range into {
		into[column] = make([]byte, e.g.SealedBytes())
	}
	encoded, err := e.encodedRows()
	for stripe, rows := range encoded {
		for row := 0; row < e.g.RowsIn(stripe) && err == nil; row++ {
			if !rows.Has(row) {
				_, _, err = e.encode(ctx, stripe, row, into)
			}
			s.Progress.Advance(e.rowBytes())
		}
	}
	return err
}
