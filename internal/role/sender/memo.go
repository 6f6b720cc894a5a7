package sender

import (
	"os"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/opening"
	"baton/internal/home/memo"
)

// A memoWriter keeps, beside the upload, what ties a later proof to the files, which the
// sender may delete at the handoff. A rerun finds the listing there too.
type memoWriter struct {
	send    *send
	id      delivery.ID
	writing errgroup.Group
}

// beginMemo starts to keep the attempt's listing.
func (s *send) beginMemo() *memoWriter {
	w, encoded := &memoWriter{send: s, id: s.attempt.id()}, s.listing
	w.write(func(m *memo.Memo) error { return m.KeepListing(encoded) })
	return w
}

// keepSample is for when all rows are read. Sooner, its seeks would slow a spinning disk.
func (w *memoWriter) keepSample(contents opening.Contents, size int64) {
	w.write(func(m *memo.Memo) error {
		sample, err := opening.Sample(w.id, contents, size)
		if err != nil {
			return err
		}
		return m.KeepSample(sample)
	})
}

func (w *memoWriter) write(keep func(*memo.Memo) error) {
	w.writing.Go(func() error {
		m, err := memo.Open(w.send.Home, w.id)
		if err != nil {
			return err
		}
		return keep(m)
	})
}

// end waits for the memo, and deletes that of an attempt which has ended before its handoff.
func (w *memoWriter) end(handedOff bool) {
	s := w.send
	if err := w.writing.Wait(); handedOff && err != nil {
		s.Progress.Warn("this home won't be able to save a proof with the files: " + err.Error())
	} else if s.discarded == w.id {
		_ = os.RemoveAll(s.Home.WorkPath(memo.Kind, w.id.String())) // what stays means nothing
	}
}
