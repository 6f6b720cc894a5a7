package sender

// This file decides which rows of the source are read again, and when. readback.go does that beside an upload.

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/engine/upload"
	"baton/internal/system/wait"
)

const comparingPhase = "comparing the source with what was sent"

// rereads is how often a source that is touched again and again is read anew, before it counts as changed.
const rereads = 2

// errTouched ends a run of the upload's machine whose source was touched after its last read.
var errTouched = errors.New("the source must be compared with what was sent")

// A bookmark records which stripes, from Next up to End, must still be compared with a source that may have been
// written to.
type bookmark struct {
	Stamp     digest.Hash // the source's fingerprint
	Next, End int
}

// A reading is a running [readBack].
type reading struct {
	*readBack
	stop context.CancelFunc
	done chan struct{}
	err  error
	// gaveUp says that a read has failed, as it does for a file that was only touched. The check before the seal
	// then reads the whole source.
	gaveUp  bool
	keeping sync.WaitGroup // see [run.keepList]
}

// beginReadBack sets r.reading. earlier is nil in a first run.
func (r *run) beginReadBack(ctx context.Context, earlier *upload.Earlier) error {
	if r.unsure {
		if err := r.placeBookmark(earlier); err != nil {
			return err
		}
	}
	b := &reading{readBack: newReadBack(r.encoder, r.rowChecks(earlier), r.source.Refresh, r.showReading), done: make(chan struct{})}
	ctx, b.stop = context.WithCancel(ctx)
	r.reading = b
	if r.encoder.hasher != nil {
		b.keeping.Go(func() { r.keepList(ctx) })
	}
	go func() {
		defer close(b.done)
		switch err := r.readBack(ctx); {
		case err == nil || ctx.Err() != nil:
			b.err = err
		case r.unsure || errors.Is(err, errChanged):
			b.err = err
			r.host.Post(upload.Failed{Err: err})
		default:
			b.gaveUp = true
		}
	}()
	return nil
}

func (b *reading) close() {
	b.stop()
	<-b.done
	b.keeping.Wait()
}

// placeBookmark marks all rows of earlier runs to be compared, unless a run with the same source has already begun
// to compare them.
func (r *run) placeBookmark(earlier *upload.Earlier) error {
	a, fingerprint := r.attempt, r.source.Fingerprint()
	if a.Bookmark != nil && a.Bookmark.Stamp == fingerprint && r.source.TimesTell() {
		return nil
	}
	// From now on the journal may have rows from two states of the source, so neither is trusted.
	a.Stamp, a.Bookmark = digest.Hash{}, &bookmark{Stamp: fingerprint}
	for stripe, rows := range earlier.Encoded {
		if rows.Len() > 0 {
			a.Bookmark.End = stripe + 1
		}
	}
	return r.journal.save(a)
}

func (r *run) rowChecks(earlier *upload.Earlier) []rowCheck {
	e, mark := r.encoder, r.attempt.Bookmark
	sealed := earlier != nil && earlier.Certified // the run that sealed it had proved that all rows come from one state of the source
	rows := make([]rowCheck, 0, e.g.Rows())
	for stripe := range e.g.Stripes() {
		marked := r.unsure && mark.Next <= stripe && stripe < mark.End
		for row := range e.g.RowsIn(stripe) {
			c := rowCheck{twice: !sealed && r.patch == nil && r.source.NeedsSecondRead(e.contentsOf(len(rows))), encoded: earlier != nil && earlier.Encoded[stripe].Has(row)}
			c.owed = c.encoded && (c.twice || marked || e.hasher != nil && !e.hasher.Has(e.contentsOf(len(rows))))
			rows = append(rows, c)
		}
	}
	return rows
}

func (r *run) readBack(ctx context.Context) error {
	b, g := r.reading, r.encoder.g
	if r.unsure && r.touched && b.readsTwice() { // new dates mostly mean new bytes, and that must not take hours to show
		if err := b.compare(ctx, 0, b.earlierEnd); err != nil {
			return err
		}
	}
	if err := b.meetUpload(ctx); err != nil {
		return err
	}
	for stripe := range g.Stripes() {
		err := b.compare(ctx, g.FirstRow(stripe), g.FirstRow(stripe+1))
		if mark := r.attempt.Bookmark; err == nil && r.unsure && stripe == mark.Next && stripe < mark.End {
			mark.Next++
			err = r.journal.save(r.attempt)
		}
		if err != nil {
			return err
		}
	}
	if !r.unsure {
		return nil
	}
	r.attempt.note(r.source)
	r.unsure = false
	return r.journal.save(r.attempt)
}

// checkSource makes sure, before the seal, that all pieces come from one state of the source.
func (r *run) checkSource(ctx context.Context) error {
	b := r.reading
	defer r.comparing.Store(false)
	if b.resumes() && b.read.Load() < b.reads {
		r.showComparing()
	}
	if err := wait.Until(ctx, b.done); err != nil {
		return err
	} else if b.err != nil {
		return b.err
	}
	r.comparing.Store(true)
	if err := r.sumRest(ctx, r.encoder); err != nil {
		return err
	}
	if r.patch != nil && !r.patch.reread {
		r.source.Refresh()
		if err := r.compareWhole(ctx, r.source.NeedsSecondRead); err != nil {
			return err
		}
	}
	return r.checkUntouched(ctx, r.encoder, b.gaveUp && b.readsTwice())
}

// checkUntouched reads the whole source again if it was touched since its scan, or if unproven says that the
// read-back has not covered it.
func (s *send) checkUntouched(ctx context.Context, e *encoder, unproven bool) error {
	compare := func() error { return s.compareAll(ctx, e) }
	for read := 0; ; read++ {
		switch same, err := s.source.Unchanged(ctx); {
		case err != nil:
			return err
		case same && read == 0 && unproven:
			return compare()
		case same:
			return nil
		case read == rereads:
			return errChanged
		}
		if err := s.scan(ctx, nil); err != nil {
			return err
		}
		if err := s.checkDrives(true); err != nil {
			return err
		}
		e.contents = s.contents()
		if then, err := s.adoptListing(); then == nil {
			return cmp.Or(err, errChanged)
		}
		if err := s.matchBytes(ctx, compare); err != nil {
			return err
		}
	}
}

// recheckSource is [send.checkUntouched] between two runs of the upload's machine.
func (s *send) recheckSource(ctx context.Context) error {
	_ = s.memo.writing.Wait() // which reads the source; [memoWriter.end] reports its error
	e, err := s.newEncoder()
	if err != nil {
		return err
	}
	return s.checkUntouched(ctx, e, false)
}

// compareAll returns errChanged unless the source gives the rows that the journal has.
func (s *send) compareAll(ctx context.Context, e *encoder) error {
	encoded, err := e.encodedRows()
	if err != nil {
		return err
	}
	return s.compareStripes(ctx, e, encoded)
}

// compareStripes is compareAll for the given rows of each stripe.
func (s *send) compareStripes(ctx context.Context, e *encoder, stripes []delivery.RowSet) (err error) {
	left := 0
	for _, rows := range stripes {
		left += rows.Len()
	}
	s.showUnread(int64(left) * e.rowBytes())
	defer s.Progress.Expect(0)
	for stripe := 0; stripe < len(stripes) && err == nil; stripe++ {
		err = e.compareRows(ctx, stripe, stripes[stripe], s.Progress.HasRead)
	}
	return err
}

// encodeRest encodes the rows that the journal lacks, only to record their hashes.
func (s *send) encodeRest(ctx context.Context, e *encoder) error {
	into := make([][]byte, e.g.Width())
	for column := range into {
		into[column] = make([]byte, e.g.SealedBytes())
	}
	encoded, err := e.encodedRows()
	left := e.g.Rows()
	for _, rows := range encoded {
		left -= rows.Len()
	}
	s.showUnread(int64(left) * e.rowBytes())
	defer s.Progress.Expect(0)
	for stripe, rows := range encoded {
		for row := 0; row < e.g.RowsIn(stripe) && err == nil; row++ {
			if !rows.Has(row) {
				_, _, err = e.encode(ctx, stripe, row, into)
				s.Progress.HasRead(e.rowBytes())
			}
		}
	}
	return err
}
