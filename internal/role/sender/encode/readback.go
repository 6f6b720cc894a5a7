package encode

// A send never mixes two versions of its source. Where the operating system can't vouch for that, the bytes must
// prove it: if each row reads the same before and after some moment, then all rows show the source as it was at
// that moment, whichever of the two reads was sent. This file calls it "the moment".
//
// So a read-back begins at the end of the source, and reads towards the upload. When the two meet, every row has
// been read once, and that is the moment. The upload then reads the rest for the second time, and the read-back
// reads the beginning. Rows that earlier runs encoded have had their first read.
//
// It is safe to send rows before the proof is complete, since a piece's nonce depends on its plaintext, and the
// seal waits for the proof.

import (
	"context"
	"slices"
	"sync/atomic"

	"baton/internal/core/digest"
	"baton/internal/system/wait"
)

// SourceRows is the source as a read-back sees it. Rows count from the start of the package.
type SourceRows interface {
	// Peek returns the [RowSum] of a row that the upload has not read yet.
	Peek(ctx context.Context, row int) (digest.Hash, error)
	// Compare returns ErrChanged unless a row is as the upload has read it.
	Compare(ctx context.Context, row int) error
	// IsUnlisted reports whether the hash list needs some of this row next.
	IsUnlisted(row int) bool
}

// A RowCheck is what a read-back knows of one row.
type RowCheck struct {
	Twice   bool        // it needs a read on each side of the moment
	Encoded bool        // the upload has read it, perhaps in an earlier run
	Owed    bool        // it must still be read again, and compared with what the upload read
	peeked  digest.Hash // its sum, if the read-back came to it first
}

func (c RowCheck) awaitsFirstRead() bool { return c.Twice && !c.Encoded && c.peeked == digest.Hash{} }

// A ReadBack does the reads that the upload itself does not need, while that goes on.
type ReadBack struct {
	source  SourceRows
	refresh func() // marks the moment: no later read comes from an older cache
	hasRead func() // is called after each row

	mu     wait.Mutex // is held while the upload or the read-back reads a row, so that they take turns
	rows   []RowCheck
	unread int // rows that await their first read; the moment has passed at 0

	EarlierEnd     int          // the rows of earlier runs lie below this
	Reads, Encodes int64        // how many rows the read-back, and the upload, had to read at the start
	Read, encoded  atomic.Int64 // how many of those each has read
	stepped        wait.Signal  // is raised after each new row of the upload
}

// NewReadBack returns a read-back of rows. It calls refresh at the moment, and hasRead after each row.
func NewReadBack(source SourceRows, rows []RowCheck, refresh, hasRead func()) *ReadBack {
	b := &ReadBack{source: source, refresh: refresh, hasRead: hasRead, rows: rows, stepped: wait.NewSignal()}
	for row, c := range rows {
		if c.awaitsFirstRead() {
			b.unread++
		}
		if c.awaitsFirstRead() || c.Owed {
			b.Reads++
		}
		if c.Encoded {
			b.EarlierEnd = row + 1
		} else {
			b.Encodes++
		}
	}
	if b.unread == 0 {
		refresh()
	}
	return b
}

// RowSum returns one hash over the hashes of a row's data pieces.
func RowSum(hashes []digest.Hash) digest.Hash { return digest.Sum("row", digest.Join(hashes)) }

// Resumes reports whether an earlier run has read any row.
func (b *ReadBack) Resumes() bool { return b.EarlierEnd > 0 }

// Encode gives the upload its turn to read a row. read returns the [RowSum].
func (b *ReadBack) Encode(row int, read func() (digest.Hash, error)) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := &b.rows[row]
	sum, err := read()
	switch {
	case err != nil || c.Encoded:
		return err
	case c.peeked != digest.Hash{} && c.peeked != sum:
		return ErrChanged
	}
	if c.Owed = c.Twice && b.unread > 0; c.awaitsFirstRead() {
		b.countFirstRead()
	}
	c.Encoded = true
	b.encoded.Add(1)
	b.stepped.Raise()
	return nil
}

func (b *ReadBack) countFirstRead() {
	if b.unread--; b.unread == 0 {
		b.refresh()
	}
}

// MeetUpload returns once the moment has passed.
func (b *ReadBack) MeetUpload(ctx context.Context) error {
	for fromEnd := range len(b.rows) {
		row := len(b.rows) - 1 - fromEnd
		err := b.step(ctx, row, RowCheck.awaitsFirstRead, func(c *RowCheck) error {
			sum, err := b.source.Peek(ctx, row)
			if err == nil {
				c.peeked = sum
				b.countFirstRead()
				b.Read.Add(1)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Compare rereads the rows in [from, end) that are owed a comparison, or that the hash list lacks. Before the
// moment, a row that needs two reads stays owed.
func (b *ReadBack) Compare(ctx context.Context, from, end int) error {
	for row := from; row < end; row++ {
		due := func(c RowCheck) bool { return c.Owed || c.Encoded && b.source.IsUnlisted(row) }
		err := b.step(ctx, row, due, func(*RowCheck) error {
			// A file's hash needs its rows in order. Taking one row a turn, it would never catch up with the upload.
			const mostRows = 4
			err := b.compareRow(ctx, row)
			for next := row + 1; err == nil && next < min(row+mostRows, len(b.rows)) && b.rows[next].Encoded && b.source.IsUnlisted(next); next++ {
				err = b.compareRow(ctx, next)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *ReadBack) compareRow(ctx context.Context, row int) error {
	err := b.source.Compare(ctx, row)
	if c := &b.rows[row]; err == nil && c.Owed && (!c.Twice || b.unread == 0) {
		c.Owed = false
		b.Read.Add(1)
	}
	return err
}

// step reads a row in its turn, if that is still due then.
func (b *ReadBack) step(ctx context.Context, row int, due func(RowCheck) bool, read func(*RowCheck) error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for due(b.rows[row]) && ctx.Err() == nil {
		if !b.isAhead() {
			defer b.hasRead()
			return read(&b.rows[row])
		}
		b.mu.Unlock()
		b.stepped.Await(ctx)
		b.mu.Lock()
	}
	return context.Cause(ctx)
}

// isAhead reports whether the read-back should wait for the upload. A first run keeps the two in step, which loads
// the disk evenly and leaves much time between two reads of a row. The read-back may lead by an eighth, and so
// makes use of periods in which the uplink is slower than the disk. A rerun does not wait, since all that it
// uploads is wasted if the source has changed.
func (b *ReadBack) isAhead() bool {
	next := min(b.Read.Load()+1, b.Reads) - b.Reads/8
	return !b.Resumes() && next*b.Encodes > b.encoded.Load()*b.Reads
}

// ReadsTwice reports whether any row needs two reads.
func (b *ReadBack) ReadsTwice() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.rows, func(c RowCheck) bool { return c.Twice })
}
