package sender

// This file decides which rows of the source are read again, and when. [encode.ReadBack] does that beside an upload.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/printable"
	"baton/internal/engine/upload"
	"baton/internal/role/sender/encode"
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

// A reading is a running [encode.ReadBack].
type reading struct {
	*encode.ReadBack
	stop context.CancelFunc
	done chan struct{}
	err  error
	// gaveUp says that a read has failed, as it does for a file that was only touched. The check before the seal
	// then reads the whole source.
	gaveUp  bool
	keeping sync.WaitGroup // see [encode.Encoder.KeepList]
}

// beginReadBack sets r.reading. earlier is nil in a first run.
func (r *run) beginReadBack(ctx context.Context, earlier *upload.Earlier) error {
	if r.unsure {
		if err := r.placeBookmark(earlier); err != nil {
			return err
		}
	}
	b := &reading{ReadBack: encode.NewReadBack(r.encoder, r.rowChecks(earlier), r.source.Refresh, r.showReading), done: make(chan struct{})}
	ctx, b.stop = context.WithCancel(ctx)
	r.reading = b
	if r.encoder.Hasher != nil {
		b.keeping.Go(func() { r.encoder.KeepList(ctx, b.ReadBack) })
	}
	go func() {
		defer close(b.done)
		switch err := r.readBack(ctx); {
		case err == nil || ctx.Err() != nil:
			b.err = err
		case r.unsure || errors.Is(err, encode.ErrChanged):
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
	a := r.attempt
	if a.Bookmark != nil && hasFingerprint(r.source, a.Bookmark.Stamp) {
		return nil
	}
	// From now on the journal may have rows from two states of the source, so neither is trusted.
	a.Stamp, a.Bookmark = digest.Hash{}, &bookmark{Stamp: r.source.Fingerprint()}
	for stripe, rows := range earlier.Encoded {
		if rows.Len() > 0 {
			a.Bookmark.End = stripe + 1
		}
	}
	return r.journal.save(a)
}

func (r *run) rowChecks(earlier *upload.Earlier) []encode.RowCheck {
	e, mark := r.encoder, r.attempt.Bookmark
	sealed := earlier != nil && earlier.Certified // the run that sealed it had proved that all rows come from one state of the source
	rows := make([]encode.RowCheck, 0, e.Geometry.Rows())
	for stripe := range e.Geometry.Stripes() {
		marked := r.unsure && mark.Next <= stripe && stripe < mark.End
		for row := range e.Geometry.RowsIn(stripe) {
			c := encode.RowCheck{Twice: !sealed && r.patch == nil && r.source.NeedsSecondRead(e.ContentsOf(len(rows))), Encoded: earlier != nil && earlier.Encoded[stripe].Has(row)}
			c.Owed = c.Encoded && (c.Twice || marked || e.Hasher != nil && !e.Hasher.Has(e.ContentsOf(len(rows))))
			rows = append(rows, c)
		}
	}
	return rows
}

func (r *run) readBack(ctx context.Context) error {
	b, g := r.reading, r.encoder.Geometry
	if r.unsure && r.touched && b.ReadsTwice() { // new dates mostly mean new bytes, and that must not take hours to show
		if err := b.Compare(ctx, 0, b.EarlierEnd); err != nil {
			return err
		}
	}
	if err := b.MeetUpload(ctx); err != nil {
		return err
	}
	for stripe := range g.Stripes() {
		err := b.Compare(ctx, g.FirstRow(stripe), g.FirstRow(stripe+1))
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
	if b.Resumes() && b.Read.Load() < b.Reads {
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
	return r.checkUntouched(ctx, r.encoder, b.gaveUp && b.ReadsTwice())
}

// checkUntouched reads the whole source again if it was touched since its scan, or if unproven says that the
// read-back has not covered it.
func (s *send) checkUntouched(ctx context.Context, e *encode.Encoder, unproven bool) (err error) {
	first, compare := s.source, func() error { return s.compareAll(ctx, e) }
	defer func() {
		if errors.Is(err, encode.ErrChanged) && first.Changed() != "" {
			err = fmt.Errorf("%w: %s is not as it was", err, printable.Text(first.Changed()))
		}
	}()
	for read := 0; ; read++ {
		switch same, err := s.source.Unchanged(ctx); {
		case err != nil:
			return err
		case same && read == 0 && unproven:
			return compare()
		case same:
			return nil
		case read == rereads:
			return encode.ErrChanged
		}
		if err := s.scan(ctx, nil); err != nil {
			return err
		}
		if err := s.checkDrives(true); err != nil {
			return err
		}
		e.Contents = s.contents()
		if then, err := s.adoptListing(); then == nil {
			return cmp.Or(err, encode.ErrChanged)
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

// compareAll returns [encode.ErrChanged] unless the source gives the rows that the journal has.
func (s *send) compareAll(ctx context.Context, e *encode.Encoder) error {
	encoded, err := e.EncodedRows()
	if err != nil {
		return err
	}
	return s.compareStripes(ctx, e, encoded)
}

// compareStripes is compareAll for the given rows of each stripe.
func (s *send) compareStripes(ctx context.Context, e *encode.Encoder, stripes []delivery.RowSet) (err error) {
	left := 0
	for _, rows := range stripes {
		left += rows.Len()
	}
	s.showUnread(int64(left) * e.RowBytes())
	defer s.Progress.Expect(0)
	for stripe := 0; stripe < len(stripes) && err == nil; stripe++ {
		err = e.CompareRows(ctx, stripe, stripes[stripe], s.Progress.HasRead)
	}
	return err
}

// encodeRest encodes the rows that the journal lacks, only to record their hashes.
func (s *send) encodeRest(ctx context.Context, e *encode.Encoder) error {
	into := make([][]byte, e.Geometry.Width())
	for column := range into {
		into[column] = make([]byte, e.Geometry.SealedBytes())
	}
	encoded, err := e.EncodedRows()
	left := e.Geometry.Rows()
	for _, rows := range encoded {
		left -= rows.Len()
	}
	s.showUnread(int64(left) * e.RowBytes())
	defer s.Progress.Expect(0)
	for stripe, rows := range encoded {
		for row := 0; row < e.Geometry.RowsIn(stripe) && err == nil; row++ {
			if !rows.Has(row) {
				_, _, err = e.Encode(ctx, stripe, row, into)
				s.Progress.HasRead(e.RowBytes())
			}
		}
	}
	return err
}
