// Package objectstore says what a recipient asks of a place that keeps whole objects under keys. Package bucket is
// behind it, so that the roles link no client of any service.
package objectstore

import (
	"context"
	"io"
	"strings"

	"baton/internal/core/delivery"
	"baton/internal/core/listing"
	"baton/internal/files/dest"
	"baton/internal/files/endpoint"
)

// Scheme begins the address of a place in a bucket.
const Scheme = "s3://"

// IsAddress reports whether what a user gave for a path names a place in a bucket.
func IsAddress(path string) bool { return strings.HasPrefix(path, Scheme) }

// Join returns the address of something below another address.
func Join(address, inner string) string { return strings.TrimSuffix(address, "/") + "/" + inner }

// A Store is the server of some addresses.
type Store interface {
	// Open refuses an order that can't be carried out, as far as a listing and a probe show that.
	Open(context.Context, Order) (Deposit, error)
	// Inspect opens the package of a delivery at an address, whatever it is called there. If entries are missing or have
	// other sizes, the error lists them and is of class fault.Integrity.
	Inspect(ctx context.Context, address string, id delivery.ID, l *listing.Listing, only listing.Selection) (View, error)
}

// An Order is a package that is to be stored.
type Order struct {
	dest.Version
	Out     string // the address that gets the package, under its name
	Only    listing.Selection
	Consent dest.Consent
	// Earlier and Later are the other versions that the home has received, the latest first.
	Earlier, Later []dest.Version
	// KeepReplaced says that no relay has the bytes of what is replaced, and that other objects may need them.
	KeepReplaced bool
}

// A State is what is known of an entry's object.
type State uint8

// The states.
const (
	Missing    State = iota // nothing with its size is there
	Unverified              // something with its size is there, and must be read
	Saved                   // it is the very object that this home has written or verified
)

// A Deposit is an open [Order]. Its Kept is true only for bytes that need no check.
type Deposit interface {
	endpoint.Destination
	State(entry int) State
	// Settle takes the entries whose unverified objects are wrong, and counts the others as saved. It fails with a
	// [*dest.InTheWay] unless the wrong ones may be replaced. Nothing is written before it.
	Settle(ctx context.Context, wrong []int) error
	// Holds reports whether some object is one that the home has saved for another version.
	Holds(delivery.ID) bool
	// Copies returns what may hold the bytes of an earlier version, anywhere on the server. Nobody has checked those.
	Copies(context.Context, dest.Version) ([]Files, error)
	// Outcome describes what Commit has left.
	Outcome() Outcome
}

// An Outcome describes the place of a package after a commit. Its paths are addresses.
type Outcome struct {
	Extra    []string // what is below the package's name, and not in the package
	OldFiles string   // where the objects are that an update has taken out, or ""
	Changes  *dest.Changes
	Present  int64 // the bytes of all saved objects, wanted or not
	Whole    bool  // every entry is saved
}

// Files are the contents of a package, as they are in a store.
type Files interface {
	endpoint.Reader
	io.Closer
	// Has reports whether there are objects for all of a range. It makes no request.
	Has(listing.Range) bool
}

// A View is a package that is being checked.
type View interface {
	Files
	// Conflicts returns the error that names the objects with wrong bytes.
	Conflicts([]dest.Difference) error
	// Extra returns what is below the package's address, and not in the package.
	Extra(context.Context) ([]string, error)
	// Verified notes in the home that all objects were found right.
	Verified()
}
