package sender

import (
	"cmp"
	"context"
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

// keepLock is for when all rows are read. Sooner, the sample's seeks would slow a spinning disk.
func (w *memoWriter) keepLock(e *encoder) {
	contents := e.contents
	w.write(func(m *memo.Memo) error {
		sample, err := opening.Sample(w.id, contents, e.g.ContentBytes)
		if err != nil {
			return err
		}
		lock, err := opening.NewLock(e.g, sample, e.stripeSums)
		if err != nil {
			return err
		}
		return m.KeepLock(lock)
	})
}

// stripeSums returns the sums of a stripe's data pieces.
func (e *encoder) stripeSums(stripe int) (all []uint64, _ error) {
	for row := range e.g.RowsIn(stripe) {
		sums, err := e.journal.sums(e.g, e.g.FirstRow(stripe)+row)
		if sums == nil {
			return nil, cmp.Or(err, e.journal.errLost())
		}
		all = append(all, sums...)
	}
	return all, nil
}

// sumRest reads the rows again whose sums the journal lacks, after a power cut or an upgrade.
func (s *send) sumRest(ctx context.Context, e *encoder) error {
	lacking, err := e.encodedRows()
	if err != nil {
		return err
	}
	for stripe, encoded := range lacking {
		lacking[stripe] = delivery.RowSet{}
		for row := range encoded.All() {
			if sums, err := e.journal.sums(e.g, e.g.FirstRow(stripe)+row); err != nil {
				return err
			} else if sums == nil {
				lacking[stripe].Add(row)
			}
		}
	}
	return s.compareStripes(ctx, e, lacking)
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
