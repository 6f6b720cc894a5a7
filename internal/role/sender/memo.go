package sender

import (
	"context"
	"os"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/opening"
	"baton/internal/core/patch"
	"baton/internal/home/memo"
	"baton/internal/home/note"
	"baton/internal/role/sender/encode"
)

// A memoWriter writes the delivery's memo during the upload. The memo ties a later proof to the files, which the
// sender may delete after the handoff. A rerun finds the listing there too.
type memoWriter struct {
	send    *send
	id      delivery.ID
	writing errgroup.Group
}

// beginMemo starts to keep the attempt's listing, its paths, and the patterns of what it leaves out.
func (s *send) beginMemo() *memoWriter {
	w, encoded := &memoWriter{send: s, id: s.attempt.id()}, s.listing
	w.write(func(m *memo.Memo) error { return m.KeepListing(encoded) })
	from := s.sources()
	w.writing.Go(func() error { return note.Write(s.Home, memo.Kind, w.id.String(), sourcesFile, from) })
	then, _ := note.Read[excluded](s.Home, memo.Kind, w.id.String(), excludedFile)
	if patterns := s.patterns(); then.givesWayTo(s.Exclude) {
		w.writing.Go(func() error { return note.Write(s.Home, memo.Kind, w.id.String(), excludedFile, patterns) })
	}
	return w
}

// keepLock saves the memo's [opening.Lock], and the piece index for a later version. Call it once all rows are
// read: any sooner, the seeks for the lock's sample would slow a spinning disk.
func (w *memoWriter) keepLock(e *encode.Encoder) {
	contents, g, p := e.Contents, e.Geometry, w.send.patch
	if p != nil {
		contents, g = w.send.planned(), p.Whole
	}
	w.write(func(m *memo.Memo) (err error) {
		var index patch.Index
		if p != nil {
			index = p.index
		} else if index, err = e.Index(); err != nil {
			return err
		} else {
			w.write(func(m *memo.Memo) error { return m.KeepIndex(index) })
		}
		sample, err := opening.Sample(w.id, contents, g.ContentBytes)
		if err != nil {
			return err
		}
		lock, _ := opening.NewLock(g, sample, func(stripe int) ([]uint64, error) {
			return index.Sums(g.FirstRow(stripe)*g.Data, g.FirstRow(stripe+1)*g.Data), nil
		})
		return m.KeepLock(lock)
	})
}

// sumRest reads the rows again whose fingerprints the journal lacks, after a power cut or an upgrade.
func (s *send) sumRest(ctx context.Context, e *encode.Encoder) error {
	lacking, err := e.EncodedRows()
	if err != nil {
		return err
	}
	for stripe, encoded := range lacking {
		lacking[stripe] = delivery.RowSet{}
		for row := range encoded.All() {
			if prints, err := e.Journal.Prints(e.Geometry, e.Geometry.FirstRow(stripe)+row); err != nil {
				return err
			} else if prints == nil {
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

// end waits until the memo is written. It deletes the memo if the attempt has ended before its handoff.
func (w *memoWriter) end(handedOff bool) {
	s := w.send
	if err := w.writing.Wait(); handedOff && err != nil {
		s.Progress.Warn("this home won't be able to save a proof with the files, or to send only a new version's changes: " + err.Error())
	} else if s.discarded == w.id {
		_ = os.RemoveAll(s.Home.WorkPath(memo.Kind, w.id.String())) // leftover files are harmless
	}
}
