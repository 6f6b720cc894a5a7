package sender

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/listing"
	"baton/internal/home/memo"
)

// adoptListing returns the attempt's listing if the last scan has the same files, and otherwise nil. The scan may have
// another title and note, the name of another mount point, and before the handoff other times and modes. The send then goes on with the
// attempt's listing, which relays already hold.
func (s *send) adoptListing() (*listing.Listing, error) {
	s.restoreListing()
	if listingHash(s.listing) == s.attempt.Listing {
		return s.source.Listing(), nil
	}
	encoded, then, err := s.keptListing()
	if then == nil {
		return nil, err
	}
	now := *s.source.Listing()
	touched := !slices.Equal(now.Entries, then.Entries)
	if now.Name, now.Title, now.Note = then.Name, then.Title, then.Note; !then.SameFiles(&now) || touched && s.attempt.HandedOff && s.entriesHash() != s.attempt.Touched {
		return nil, nil //nolint:nilnil // other files are no error
	}
	s.listing, s.adopted, s.touched = encoded, true, touched
	return then, nil
}

// restoreListing undoes [send.adoptListing].
func (s *send) restoreListing() {
	if s.adopted {
		s.useSource(s.source)
	}
}

// entriesHash hashes the last scan's entries, with their times and modes.
func (s *send) entriesHash() digest.Hash {
	return listingHash((&listing.Listing{Name: s.source.Listing().Name, Entries: s.source.Listing().Entries}).Encode())
}

// keptListing returns the attempt's listing, or nil if the home has lost it.
func (s *send) keptListing() (encoded []byte, _ *listing.Listing, _ error) {
	encoded, err := s.readListing(s.attempt.id())
	if err != nil || listingHash(encoded) != s.attempt.Listing {
		return nil, nil, err
	}
	then, err := listing.Decode(encoded)
	return encoded, then, err
}

// readListing returns nil if the home does not have the delivery's listing.
func (s *send) readListing(id delivery.ID) ([]byte, error) {
	kept, err := memo.Open(s.Home, id)
	if err != nil {
		return nil, err
	}
	return kept.ReadListing()
}
