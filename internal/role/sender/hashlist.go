package sender

// The hashes of a hash list come from the rows that a send reads anyway. Each such row is either noted in the
// journal or compared with it, so the list is of the very bytes that were sent.

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/engine/upload"
	"baton/internal/files/mhl"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// attemptsHasher returns the hasher for the present attempt's hash list, or nil if no list is wanted.
func (s *send) attemptsHasher() *mhl.Hasher {
	if s.hasher == nil && s.Hashed != nil {
		s.hasher = mhl.List{Listing: s.source.Listing()}.NewHasher()
	}
	return s.hasher
}

func (e *encoder) isUnlisted(row int) bool {
	return e.hasher != nil && e.hasher.Wants(e.contentsOf(row))
}

// A passer returns the function to call once a column of a row is read. hasRead comes from [tree.Reader.Row].
type passer func(column int, hasRead func()) afterRead

func passNothing(_ int, hasRead func()) afterRead { return func([]byte, int64) { hasRead() } }

// listed calls read, which reads a row and journals or compares it, and feeds the row's bytes to the hash list in
// order. If read fails, the hash list forgets them.
func (e *encoder) listed(row int, read func(passer) error) error {
	if !e.isUnlisted(row) {
		return read(passNothing)
	}
	turns := make([]chan struct{}, e.g.Data+1)
	for column := range turns {
		turns[column] = make(chan struct{})
	}
	close(turns[0])
	err := read(func(column int, hasRead func()) afterRead {
		return func(part []byte, off int64) {
			hasRead()
			if <-turns[column]; len(part) > 0 { // the reader begins the columns in order
				e.hasher.Add(part, off)
			}
			close(turns[column+1])
		}
	})
	if err != nil {
		e.hasher.Forget(e.contentsOf(row))
	}
	return err
}

// listHashes gives [Options.Hashed] the hashes of a delivery that is handed off.
func (s *send) listHashes(ctx context.Context, sent Result) error {
	if s.unread {
		if err := s.checkResumedSource(ctx, sent.Delivery); err != nil {
			return err
		}
	}
	switch err := s.hashRest(ctx, sent); {
	case err == nil:
		return s.Hashed(s.source.Listing(), s.hasher.Hashes())
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, errChanged):
		return fault.Local.Errorf("delivery %s is handed off, but no hash list is written: the source has changed since", sent.Delivery.Short())
	default:
		return fault.Local.Errorf("delivery %s is handed off, but no hash list is written: %w", sent.Delivery.Short(), err)
	}
}

// hashRest hashes the rows that this run has not read. In a run that only reports an earlier delivery, that is
// every row.
func (s *send) hashRest(ctx context.Context, sent Result) error {
	e, err := s.newEncoder()
	if err == nil && s.patch != nil {
		return s.hashWhole(ctx)
	} else if err != nil || e.hasher.Has(listing.Range{Length: e.g.ContentBytes}) {
		return err
	}
	err = s.matchRoot(ctx, e, sent.Root)
	for row := 0; row < e.g.Rows() && err == nil; row++ {
		if e.isUnlisted(row) {
			err = e.compare(ctx, row)
			s.Progress.Advance(0)
		}
	}
	return err
}

// hashesKeptEach bounds what a rerun after a kill reads again for its hash list.
const hashesKeptEach = time.Minute

func (j *journal) listFile() string { return filepath.Join(j.dir, "list") }

// forgetList deletes the hashes that were kept for a hash list.
func (j *journal) forgetList() error {
	if err := j.disk.FS().Remove(j.listFile()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fault.Local.Wrap(err)
	}
	return fault.Local.Wrap(j.disk.FS().SyncDir(j.dir))
}

// resumeList restores the hash list's state that an earlier run has saved. That state matches the journal only
// while none of its rows is encoded anew. So resumeList deletes it if the journal has lost such a row, or if this
// run makes no hash list and so can't tell.
func (e *encoder) resumeList(earlier *upload.Earlier) error {
	if e.hasher == nil || earlier == nil {
		return e.journal.forgetList()
	}
	data, _ := disk.ReadFile(e.journal.listFile()) // without it, the rows are read again
	sum := e.journal.entrySum("journal list", 0, data[min(digest.Size, len(data)):])
	if kept, sound := bytes.CutPrefix(data, sum[:]); !sound || e.hasher.UnmarshalBinary(kept) != nil {
		return e.journal.forgetList()
	}
	for stripe, rows := range earlier.Encoded {
		for row := range e.g.RowsIn(stripe) {
			if !rows.Has(row) && e.hasher.HasAny(e.contentsOf(e.g.FirstRow(stripe)+row)) {
				e.hasher.Forget(listing.Range{Length: e.g.ContentBytes})
				return e.journal.forgetList()
			}
		}
	}
	return nil
}

// keepList saves the hashes so far from time to time, and once more when ctx ends.
func (r *run) keepList(ctx context.Context) {
	for last := false; !last; {
		last = wait.Sleep(ctx, hashesKeptEach) != nil
		r.reading.mu.Lock() // between two rows, all that the hasher has is in the journal
		data, err := r.encoder.hasher.MarshalBinary()
		r.reading.mu.Unlock()
		if j := r.journal; err == nil && j.sync() == nil {
			sum := j.entrySum("journal list", 0, data)
			_ = j.disk.WriteFile(j.listFile(), append(sum[:], data...), 0o600) // without it, a rerun reads more
		}
	}
}
