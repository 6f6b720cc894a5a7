package encode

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
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// IsUnlisted implements [SourceRows].
func (e *Encoder) IsUnlisted(row int) bool {
	return e.Hasher != nil && e.Hasher.Wants(e.ContentsOf(row))
}

// A passer returns the function to call once a column of a row is read. hasRead comes from [tree.Reader.Row].
type passer func(column int, hasRead func()) afterRead

func passNothing(_ int, hasRead func()) afterRead { return func([]byte, int64) { hasRead() } }

// listed calls read, which reads a row and journals or compares it, and feeds the row's bytes to the hash list in
// order. If read fails, the hash list forgets them.
func (e *Encoder) listed(row int, read func(passer) error) error {
	if !e.IsUnlisted(row) {
		return read(passNothing)
	}
	turns := make([]chan struct{}, e.Geometry.Data+1)
	for column := range turns {
		turns[column] = make(chan struct{})
	}
	close(turns[0])
	err := read(func(column int, hasRead func()) afterRead {
		return func(part []byte, off int64) {
			hasRead()
			if <-turns[column]; len(part) > 0 { // the reader begins the columns in order
				e.Hasher.Add(part, off)
			}
			close(turns[column+1])
		}
	})
	if err != nil {
		e.Hasher.Forget(e.ContentsOf(row))
	}
	return err
}

// hashesKeptEach bounds what a rerun after a kill reads again for its hash list.
const hashesKeptEach = time.Minute

func (j *Journal) listFile() string { return filepath.Join(j.dir, "list") }

// forgetList deletes the hashes that were kept for a hash list.
func (j *Journal) forgetList() error {
	if err := j.disk.FS().Remove(j.listFile()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fault.Local.Wrap(err)
	}
	return fault.Local.Wrap(j.disk.FS().SyncDir(j.dir))
}

// ResumeList restores the hash list's state that an earlier run has saved. That state matches the journal only
// while none of its rows is encoded anew. So ResumeList deletes it if the journal has lost such a row, or if this
// run makes no hash list and so can't tell.
func (e *Encoder) ResumeList(earlier *upload.Earlier) error {
	if e.Hasher == nil || earlier == nil {
		return e.Journal.forgetList()
	}
	data, _ := disk.ReadFile(e.Journal.listFile()) // without it, the rows are read again
	sum := e.Journal.entrySum("journal list", 0, data[min(digest.Size, len(data)):])
	if kept, sound := bytes.CutPrefix(data, sum[:]); !sound || e.Hasher.UnmarshalBinary(kept) != nil {
		return e.Journal.forgetList()
	}
	for stripe, rows := range earlier.Encoded {
		for row := range e.Geometry.RowsIn(stripe) {
			if !rows.Has(row) && e.Hasher.HasAny(e.ContentsOf(e.Geometry.FirstRow(stripe)+row)) {
				e.Hasher.Forget(listing.Range{Length: e.Geometry.ContentBytes})
				return e.Journal.forgetList()
			}
		}
	}
	return nil
}

// KeepList saves the hashes so far from time to time, and once more when ctx ends.
func (e *Encoder) KeepList(ctx context.Context, b *ReadBack) {
	for last := false; !last; {
		last = wait.Sleep(ctx, hashesKeptEach) != nil
		b.mu.Lock() // between two rows, all that the hasher has is in the journal
		data, err := e.Hasher.MarshalBinary()
		b.mu.Unlock()
		if j := e.Journal; err == nil && j.sync() == nil {
			sum := j.entrySum("journal list", 0, data)
			_ = j.disk.WriteFile(j.listFile(), append(sum[:], data...), 0o600) // without it, a rerun reads more
		}
	}
}
