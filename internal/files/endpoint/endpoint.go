// Package endpoint says what the roles ask of the two ends of a delivery: the [Source] that a sender reads, and the
// [Destination] that a recipient fills. Packages source and dest are behind them for a folder.
//
// An offset counts in the package's contents: see package listing. An error that no retry will cure must be of class
// fault.Local.
package endpoint

import (
	"context"

	"baton/internal/core/digest"
	"baton/internal/core/listing"
)

// A Reader gives a package's contents. It is safe for concurrent use.
type Reader interface {
	// ReadAt fills all of p from off on, or fails.
	ReadAt(p []byte, off int64) error
}

// A Source is a package as one scan has found it. A send reads some bytes more than once.
type Source interface {
	Reader
	// Listing returns the listing, which the caller must not change. An unchanged source always gives an equal one.
	Listing() *listing.Listing
	// Fingerprint differs after any write, also in a later run. If it is zero, a later run reads the bytes to compare them.
	Fingerprint() digest.Hash
	// Unchanged looks again, and reports whether nothing was added, removed or touched since the scan.
	Unchanged(context.Context) (bool, error)
	// Changed returns the path of an entry for which Unchanged was false, or "".
	Changed() string
	// NeedsSecondRead reports whether some of a range may change without Unchanged showing it.
	NeedsSecondRead(listing.Range) bool
	// Refresh drops what was read ahead or cached. No read is under way.
	Refresh()
	Close() error
}

// A Destination is a package on its way to where its recipient wants it. It is opened for a listing, and for the
// entries that are wanted of it. ReadAt and WriteAt may overlap with each other; Commit and Close overlap with no write.
type Destination interface {
	// A Reader gives what was kept or written. It may fail for bytes that it has passed on, which costs traffic
	// where a piece must be rebuilt from parity. For kept bytes that are gone, it fails with fs.ErrNotExist.
	Reader
	// Kept reports whether all of a range seems to be there from before. Such bytes are read and verified, and
	// written only if they are wrong.
	Kept(listing.Range) bool
	// Horizon returns how many bytes it can take from the start of the oldest missing piece on, or 0 for any number.
	// No write ends beyond that, except the write of that piece itself.
	Horizon() int64
	// WriteAt stores one piece, except the bytes of entries that are not wanted. It must not keep p, or wait for
	// another write. The piece has been checked against the sender's root, and so may get its final name at once.
	// Only a folder also gets pieces that are checked later, since it hides everything until Commit.
	WriteAt(p []byte, off int64) error
	// Commit returns where the package is, once every wanted byte is saved under its final name. The receipt is signed
	// on its word. So it must give check any bytes that may differ from those which were verified. After a
	// [*Changed] it gets those ranges again, and another Commit.
	Commit(ctx context.Context, check Check) (place string, err error)
	// Close keeps what a later run can use. It follows a Commit too.
	Close() error
}

// A Check reads some ranges from files, in order, and returns those that are not as they were verified.
type Check func(ctx context.Context, files Reader, ranges []listing.Range) (wrong []listing.Range, err error)

// A Changed is the error of a commit that has found wrong bytes. The destination is still open.
type Changed struct {
	Err    error
	Ranges []listing.Range // in order
}

func (c *Changed) Error() string { return c.Err.Error() }

func (c *Changed) Unwrap() error { return c.Err }
