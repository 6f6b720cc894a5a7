package memo

import (
	"baton/internal/core/delivery"
	"baton/internal/core/listing"
	"baton/internal/home"
)

// Files returns the listing that the home keeps of a delivery, or nil.
func Files(h *home.Home, id delivery.ID) *listing.Listing {
	list, _ := ReadFiles(h, id)
	return list
}

// ReadFiles is like [Files], but fails if the listing is there and can't be read.
func ReadFiles(h *home.Home, id delivery.ID) (*listing.Listing, error) {
	encoded, err := (&Memo{h.WorkPath(Kind, id.String()), id}).ReadListing()
	if encoded == nil {
		return nil, err
	}
	return listing.Decode(encoded)
}
