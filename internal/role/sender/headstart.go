package sender

import (
	"cmp"
	"context"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/files/source"
	"baton/internal/system/wait"
)

// quickScan is how long a rerun waits for its scan before it begins a head start. A head start costs about as
// much, since the upload begins twice.
const quickScan = 2 * time.Second

// firstScan is [send.scan] for the start of a run. Scanning many files on a cold disk or a share can take minutes,
// so an unfinished upload continues meanwhile from its saved listing. That is called a head start. Afterwards the
// run decides what to do as if there had been no head start.
func (s *send) firstScan(ctx context.Context) error {
	if s.attempt == nil || s.attempt.HandedOff || s.attempt.patch() != nil || s.mustStay() || s.From != nil {
		return s.scan(ctx, s.Progress.Warn)
	}
	var found *source.Source
	var err error
	scanning, scanned := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer scanned()
		found, err = s.Scan(ctx, s.Progress.Warn)
	}()
	before := *s.attempt
	if wait.Sleep(scanning, quickScan) == nil {
		s.Log.Debug("the head start ends", "err", s.headStart(scanning))
	}
	if <-done; err != nil {
		return err
	}
	s.closeSource()
	if s.useSource(found); s.attempt.Bookmark == before.Bookmark || s.attempt.Bookmark.Stamp != found.Fingerprint() {
		return nil
	}
	s.attempt.Stamp, s.attempt.Bookmark = before.Stamp, before.Bookmark // the new rows are of the same source as the last
	return s.journal.save(s.attempt)
}

// headStart uploads until ctx ends, if the command is the same as the one that began the delivery. It certifies
// nothing, and its errors can be ignored: the run meets them again if they last.
func (s *send) headStart(ctx context.Context) error {
	known, err := s.read(ctx)
	if err != nil || known == nil || known.State != record.Uploading || !s.choosesAs(s.attempt) {
		return err
	}
	encoded, then, err := s.keptListing()
	if then == nil {
		return err
	} else if err := s.checkRequest(s.attempt, then.Title, then.Note); err != nil {
		return err
	}
	if s.source, err = orNone(source.Assume(s.Path, s.scanOptions(nil), then)); err != nil {
		return err
	}
	s.listing, s.unscanned = encoded, true
	defer func() { s.unscanned = false }()
	_, err = s.upload(ctx, known)
	return err
}

// distrustNewRows makes a later run read back the rows that a head start adds, in case this run is killed.
func (r *run) distrustNewRows(encoded []delivery.RowSet) error {
	a, g := r.attempt, r.encoder.Geometry
	mark := *cmp.Or(a.Bookmark, &bookmark{Stamp: a.Stamp, Next: len(encoded)})
	for stripe, rows := range slices.Backward(encoded[:mark.Next]) {
		if rows.Len() < g.RowsIn(stripe) {
			mark.Next = stripe
		}
	}
	mark.End = len(encoded)
	a.Stamp, a.Bookmark = digest.Hash{}, &mark
	return r.journal.save(a)
}
