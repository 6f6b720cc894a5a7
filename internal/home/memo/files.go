package memo

import (
	"os"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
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

// All returns the deliveries of which the home has a memo. It must have opened one.
func All(h *home.Home) (ids []delivery.ID, _ error) {
	folders, err := os.ReadDir(h.WorkPath(Kind, ""))
	for _, folder := range folders {
		if id, err := delivery.ParseID(folder.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, fault.Local.Wrap(err)
}
