package memo

import (
	"baton/internal/core/delivery"
	"baton/internal/core/listing"
	"baton/internal/home"
)

// Files returns the listing that the home keeps of a delivery, or nil.
func Files(h *home.Home, id delivery.ID) *listing.Listing {
	kept := Memo{h.WorkPath(Kind, id.String()), id}
	list, err := listing.Decode(kept.Listing())
	if err != nil {
		return nil
	}
	return list
}
