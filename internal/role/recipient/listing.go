package recipient

import (
	"context"

	"baton/internal/core/crypt"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/home/memo"
)

// Preview returns a delivery's title, note and files. It uses the listing key
// alone, so the record does not show the delivery as collected.
func Preview(ctx context.Context, opts Options) (*listing.Listing, error) {
	return inSession(ctx, opts, func(s *session) (*listing.Listing, error) { return s.preview(ctx) })
}

func (s *session) preview(ctx context.Context) (*listing.Listing, error) {
	s.looks = true
	if err := s.load(ctx); err != nil {
		return nil, err
	}
	t, err := s.newTransfer(ctx)
	if err != nil {
		return nil, err
	}
	if err := t.run(ctx, preview{}, false); err != nil {
		return nil, err
	}
	return t.pkg.listing, nil
}

// A preview is the operation of [Preview]. It ends at its first step.
type preview struct{}

func (preview) step(context.Context, machine.Job) (machine.Event, error) {
	return download.Ended{}, nil
}

func (preview) store(context.Context, int, []byte) (bool, error) { return false, nil }

// newPackage takes the listing from the home, if an earlier command left it there. It
// asks for the listing key, which nothing needs before the first bytes have come.
func (s *session) newPackage() (p *knownPackage, err error) {
	g := s.geometry
	p = &knownPackage{geometry: g}
	p.listingKey = start(s.tasks, func(ctx context.Context) (crypt.Key, error) {
		return s.unwrap(ctx, s.me.ListingKey, s.record.Admitted.ListingKey)
	})
	if p.memo, err = memo.Open(s.Home, s.Delivery); err != nil {
		return nil, err
	}
	p.encoded = p.memo.Listing()
	switch p.kept = p.encoded != nil; {
	case p.kept:
	case s.me.Revoked:
		return nil, revoked(s.record)
	case s.released() && s.me.Collected:
		return nil, fault.WithHint(fault.NotFound.Errorf("the relays have deleted delivery %s, and this home lacks its file list", s.Delivery.Short()),
			"use the home that received it, or restore a backup that was made since")
	case s.released():
		return nil, ended(s.record)
	case g.ListingBytes > listing.MaxEncodedBytes:
		return nil, errLongListing(g)
	default:
		p.encoded = make([]byte, g.ListingBytes)
	}
	return p, nil
}

func errLongListing(g geometry.Geometry) error {
	return fault.Integrity.Errorf("the sender's file list has %d bytes; the limit is %d", g.ListingBytes, listing.MaxEncodedBytes)
}

func (p *knownPackage) storeListing(ctx context.Context, index int, sealed []byte) error {
	plain, off, err := p.open(ctx, index, sealed)
	if err == nil {
		copy(p.encoded[off:], plain)
	}
	return err
}

// readListing decodes the listing, and keeps it if it is proven against the root.
func (p *knownPackage) readListing(proven bool) (err error) {
	if p.listing, err = listing.Decode(p.encoded); err != nil {
		return err
	}
	if got := p.listing.ContentBytes(); got != p.geometry.ContentBytes {
		return fault.Integrity.Errorf("the sender listed %d bytes of files, and offered %d", got, p.geometry.ContentBytes)
	}
	if !proven {
		return nil
	}
	return p.keepListing()
}

func (p *knownPackage) keepListing() error {
	if p.kept {
		return nil
	}
	p.kept = true
	return p.memo.KeepListing(p.encoded)
}
