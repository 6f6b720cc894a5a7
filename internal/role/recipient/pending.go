package recipient

import (
	"context"
	"errors"

	"baton/internal/core/identity"
	"baton/internal/core/listing"
)

// A CustodyReport is what the holders said just now.
type CustodyReport struct {
	Lots      int
	Wanted    int   // the copies that the sender asked for
	MinCopies int   // of the lot that has fewest
	Copies    []int // by lot
	Holders   []Holder
}

// A Holder is a relay that answered with a fresh record.
type Holder struct {
	ID                      identity.ID
	Addr, Volunteer, Region string
	Lots                    int
	Draining                bool
}

func Receive(context.Context, Options) (Result, error)           { return Result{}, errors.ErrUnsupported }
func Preview(context.Context, Options) (*listing.Listing, error) { return nil, errors.ErrUnsupported }
func Check(context.Context, Options, string) error               { return errors.ErrUnsupported }
func Custody(context.Context, Options) (CustodyReport, error) {
	return CustodyReport{}, errors.ErrUnsupported
}
