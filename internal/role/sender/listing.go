package sender

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/listing"
	"baton/internal/home/memo"
)

// adoptListing reports whether the last scan has the attempt's files. It may have another title
// and note, and before the handoff other times and modes. The send then goes on with the
// attempt's listing, which relays already hold.
func (s *send) adoptListing() (bool, error) {
	if listingHash(s.listing) == s.attempt.Listing {
		return true, nil
	}
	encoded, then, err := s.keptListing()
	if then == nil {
		return false, err
	}
	now := *s.source.Listing()
	retitled := now.Title != then.Title || now.Note != then.Note
	touched := !slices.Equal(now.Entries, then.Entries)
	if now.Title, now.Note = then.Title, then.Note; !then.SameFiles(&now) || touched && s.attempt.HandedOff && s.entriesHash() != s.attempt.Touched {
		return false, nil
	}
	s.listing, s.touched, s.retitled = encoded, touched, retitled
	return true, nil
}

// entriesHash names the last scan's entries, with their times and modes.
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

// hasNamedJunk reports whether an earlier release has put junk in the attempt, since it was among the
// named paths. Scans then take it too, or the source would seem to have changed.
func (s *send) hasNamedJunk() (bool, error) {
	if !slices.ContainsFunc(s.Parts, func(path string) bool { return listing.IsJunk(filepath.Base(path)) }) {
		return false, nil
	}
	_, then, err := s.keptListing()
	return then != nil && slices.ContainsFunc(then.Entries, func(e listing.Entry) bool { return e.Parent == 0 && listing.IsJunk(e.Name) }), err
}

// leaveOutJunk scans again for a new attempt, if the last scan has taken junk.
func (s *send) leaveOutJunk(ctx context.Context) error {
	if !s.namedJunk {
		return nil
	}
	s.namedJunk = false
	return s.scan(ctx, nil)
}

// isOtherPackage reports whether the last scan has another size than the attempt, and not just for its junk or for lack of some files.
func (s *send) isOtherPackage() (bool, error) {
	if s.source.Listing().ContentBytes() == s.attempt.terms().Geometry.ContentBytes {
		return false, nil
	}
	_, then, err := s.keptListing()
	return err == nil && (then == nil || !hasOnlyFilesOf(s.source.Listing(), then)), err
}

// repeats reports whether the last scan has the size of a delivery's package, or only some of its files.
func (s *send) repeats(f former) (bool, error) {
	now := s.source.Listing()
	if now.ContentBytes() >= f.Bytes {
		return now.ContentBytes() == f.Bytes, nil
	}
	encoded, err := s.readListing(f.ID)
	if encoded == nil {
		return false, err
	}
	then, err := listing.Decode(encoded)
	return err == nil && hasOnlyFilesOf(now, then), err
}

// hasOnlyFilesOf goes by paths and sizes, and overlooks junk and empty files.
func hasOnlyFilesOf(now, then *listing.Listing) bool {
	sizes := map[string]int64{}
	for i, e := range then.Entries {
		sizes[then.Path(i)] = e.Size
	}
	for i, e := range now.Entries {
		if path := now.Path(i); e.Size > 0 && sizes[path] != e.Size && !slices.ContainsFunc(strings.Split(path, "/")[1:], listing.IsJunk) {
			return false
		}
	}
	return true
}
