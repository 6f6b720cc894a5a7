package heal

import (
	"context"
	"fmt"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/endpoint"
	"baton/internal/files/objectstore"
	"baton/internal/files/source"
	"baton/internal/files/tree"
)

// found are a package's contents, which can name the files that have bytes in a range.
type found interface {
	endpoint.Reader
	name(listing.Range, *tree.Problems)
}

// objects are the [files] of a package in a bucket.
type objects struct {
	objectstore.View
	listing *listing.Listing
	layout  listing.Layout
}

// open returns [ErrDiffers] unless every file of l that has bytes is at the user's paths, with its size.
func (h *healing) open(ctx context.Context, l *listing.Listing, advance func()) (found, error) {
	if h.Store == nil {
		return openFiles(ctx, l, h.Paths, advance)
	}
	var filled []int
	for i, e := range l.Entries {
		if e.Size > 0 {
			filled = append(filled, i)
		}
	}
	only, err := l.Select(nil, filled...)
	if err != nil {
		return nil, err
	}
	view, err := h.Store.Inspect(ctx, h.Paths[0], h.Delivery, l, only) // its reads end with ctx
	if fault.Integrity.Has(err) {
		err = fmt.Errorf("%w; %w", ErrDiffers, err)
	}
	return objects{view, l, l.Layout()}, err
}

func (o objects) name(r listing.Range, problems *tree.Problems) {
	nameSpans(o.layout, o.listing.Path, r, problems)
}

// scan lists the user's paths as a send would.
func (h *healing) scan(ctx context.Context, path string, options source.Options) (endpoint.Source, error) {
	if h.From != nil {
		return h.From(ctx, options)
	}
	return source.Scan(ctx, path, options)
}
