package recipient

import (
	"context"
	"iter"

	"baton/internal/core/crypt"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/mech/fetch"
)

// Preview returns a delivery's title, note and files. It uses the listing key
// alone, so the record does not show the delivery as collected.
func Preview(ctx context.Context, opts Options) (*listing.Listing, error) {
	s := newSession(ctx, opts)
	defer s.close()
	if err := s.load(ctx); err != nil {
		return nil, err
	}
	p, err := s.open(ctx, false)
	if err != nil {
		return nil, err
	}
	return p.listing, nil
}

// open gets the listing, from the home if an earlier command left it there.
// With warm, it readies the connections for the contents meanwhile.
func (s *session) open(ctx context.Context, warm bool) (*parcel, error) {
	key, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	p := &parcel{geometry: s.geometry}
	if p.memo, err = openMemo(s.Home, s.Delivery); err != nil {
		return nil, err
	}
	p.encoded = p.memo.listing()
	fresh := p.encoded == nil
	if fresh && s.released() && s.me.Collected {
		return nil, fault.WithHint(fault.NotFound.Errorf("the relays have deleted delivery %s, and this home lacks its file list", s.Delivery.Short()),
			"use the home that received it, or restore a backup that was made since")
	}
	if fresh {
		if warm && !s.released() {
			s.fetcher.Warm(0)
		}
		if p.encoded, err = s.fetchListing(ctx, key); err != nil {
			return nil, err
		}
	}
	if p.listingKey, err = key.wait(ctx); err != nil {
		return nil, err
	}
	if p.listing, err = listing.Decode(p.encoded); err != nil {
		return nil, err
	}
	if got := p.listing.ContentBytes(); got != s.geometry.ContentBytes {
		return nil, fault.Integrity.Errorf("the sender listed %d bytes of files, and offered %d", got, s.geometry.ContentBytes)
	}
	if fresh {
		return p, p.memo.keepListing(p.encoded)
	}
	return p, nil
}

func (s *session) fetchListing(ctx context.Context, listingKey *future[crypt.Key]) ([]byte, error) {
	g := s.geometry
	if g.ListingBytes > listing.MaxEncodedBytes {
		return nil, fault.Integrity.Errorf("the sender's file list has %d bytes; the limit is %d", g.ListingBytes, listing.MaxEncodedBytes)
	}
	s.Progress.Phase("reading the file list", 0)
	encoded, last := make([]byte, g.ListingBytes), g.ListingPieces()-1
	return encoded, s.fetch(ctx, fetch.Job{
		Pieces: between(0, g.ListingPieces()),
		Count:  g.ListingPieces(),
		Deliver: func(index int, sealed []byte) error {
			key, err := listingKey.wait(ctx)
			if err != nil {
				return err
			}
			span, plain := g.Span(index), crypt.Plain(sealed)
			if err := key.Open(plain, sealed, index); err != nil {
				return err
			}
			copy(encoded[span.Offset:], plain[:span.Length])
			s.Progress.Advance(0)
			return nil
		},
		// Most listings fill little of their piece, and a new connection would take
		// six round trips of slow start over the rest.
		Lead: func(index int) int {
			if index != last {
				return g.SealedBytes()
			}
			return crypt.NonceBytes + g.Span(last).Length
		},
		Pad: func(index int, sealed []byte) error {
			key, err := listingKey.wait(ctx)
			if err == nil {
				key.Pad(sealed, g.Span(index).Length, index)
			}
			return err
		},
	})
}

// between yields from, and what follows it below to.
func between(from, to int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := from; i < to && yield(i); i++ {
		}
	}
}
