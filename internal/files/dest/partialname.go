package dest

import (
	"fmt"

	"baton/internal/core/digest"
	"baton/internal/core/listing"
)

// PartialName returns the name of the hidden folder that [Open] uses with these options.
func PartialName(l *listing.Listing, opts Options) string {
	id := areaID(l, opts)
	return fmt.Sprintf(areaName, id[:8])
}

func areaID(l *listing.Listing, opts Options) digest.Hash {
	return digest.Sum("temporary area", []byte(opts.Tag), digest.Join([]digest.Hash{l.Hash(), opts.Only.Hash()}))
}
