package sender

import (
	"slices"

	"baton/internal/core/listing"
	"baton/internal/home/memo"
)

// adoptListing reports whether the last scan has the attempt's files. It may have another title
// and note, and before the handoff other times and modes. The send then goes on with the
// attempt's listing, which relays already hold.
func (s *send) adoptListing() bool {
	if listingHash(s.listing) == s.attempt.Listing {
		return true
	}
	encoded, then := s.keptListing()
	if then == nil {
		return false
	}
	now := *s.source.Listing()
	retitled := now.Title != then.Title || now.Note != then.Note
	touched := !slices.Equal(now.Entries, then.Entries)
	if now.Title, now.Note = then.Title, then.Note; !then.SameFiles(&now) || touched && s.attempt.HandedOff {
		return false
	}
	s.listing, s.touched, s.retitled = encoded, touched, retitled
	return true
}

// keptListing returns the attempt's listing, or nil if the home has lost it.
func (s *send) keptListing() (encoded []byte, _ *listing.Listing) {
	kept, err := memo.Open(s.Home, s.attempt.id())
	if err != nil {
		return nil, nil
	}
	encoded = kept.Listing()
	then, err := listing.Decode(encoded)
	if err != nil || listingHash(encoded) != s.attempt.Listing {
		return nil, nil
	}
	return encoded, then
}
