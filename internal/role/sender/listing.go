package sender

import (
	"os"
	"path/filepath"

	"baton/internal/core/listing"
	"baton/internal/system/disk"
)

func (j *journal) listingFile() string { return filepath.Join(j.dir, "listing") }

// keepListing stores an attempt's listing for as long as it uploads. It is not synced:
// the attempt has its hash, and without it a touched source is only sent anew.
func (j *journal) keepListing(encoded []byte) { _ = os.WriteFile(j.listingFile(), encoded, 0o600) }

// adoptListing reports whether the last scan differs from the attempt's in no more than
// times and modes. The send then goes on with the attempt's listing.
func (s *send) adoptListing() bool {
	if listingHash(s.listing) == s.attempt.Listing {
		return true
	}
	kept, err := disk.ReadAtMost(s.journal.listingFile(), listing.MaxEncodedBytes)
	if err != nil || listingHash(kept) != s.attempt.Listing {
		return false
	}
	then, err := listing.Decode(kept)
	if err != nil || !then.SameFiles(s.source.Listing()) {
		return false
	}
	s.listing, s.stale = kept, true
	return true
}
