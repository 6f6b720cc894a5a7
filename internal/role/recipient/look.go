package recipient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/crypt"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/files/dest"
	"baton/internal/remote/chain"
	"baton/internal/remote/quorum"
)

// lookFlows is how many pieces of a listing are fetched at once.
const lookFlows = 8

// A Look is the sight of a delivery that an unused link gives. It has no ticket and
// no package key, so the listing is all that it can fetch or open.
type Look struct {
	quorum.Cover
	opts Options
	key  crypt.Key
}

// LookBy tries once to get a [Look]. It signs nothing that is kept.
func LookBy(ctx context.Context, opts Options, link *identity.Key) (_ *Look, err error) {
	l := &Look{opts: opts}
	l.Cover, err = opts.Records.Look(ctx, opts.Delivery, link, func(a *statement.Admitted, wrapped []byte) error {
		key, err := crypt.Unwrap(wrapped, link, a.ID, a.ListingKey)
		if err == nil {
			l.key = key
		}
		return err
	})
	return l, err
}

// Listing tries once to fetch the listing, and proves it against the root.
func (l *Look) Listing(ctx context.Context) (*listing.Listing, error) {
	g := l.Admitted.Geometry
	if g.ListingBytes > listing.MaxEncodedBytes {
		return nil, errLongListing(g)
	}
	p := &knownPackage{geometry: g, encoded: make([]byte, g.ListingBytes)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookFlows)
	for index := range g.ListingPieces() {
		group.Go(func() error {
			sealed, err := chain.FirstOf(ctx, l.Keepers, func(ctx context.Context, relay network.Peer, refer func(...network.Peer)) ([]byte, error) {
				return l.piece(ctx, relay, index, refer)
			})
			if err != nil {
				return fmt.Errorf("read the file list: %w", err)
			}
			l.opts.Progress.Advance(0)
			span, plain := g.Span(index), crypt.Plain(sealed)
			err = l.key.Open(plain, sealed, index)
			copy(p.encoded[span.Offset:], plain[:span.Length])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	err := p.readListing(false)
	return p.listing, err
}

// piece asks one relay for a sealed piece, which it checks.
func (l *Look) piece(ctx context.Context, relay network.Peer, index int, refer func(...network.Peer)) ([]byte, error) {
	pass := l.Passes[int(relay.ID[0])%len(l.Passes)] // relays that lag an epoch know only some of the nodes
	reply, err := transport.Do(ctx, l.opts.Client, relay, wire.ListingPiece, wire.ListingRequest{Pass: pass, Index: index})
	if err != nil {
		return nil, err
	}
	if len(reply.Lead) == 0 {
		var holders []network.Peer
		for _, holder := range reply.Holders[:min(len(reply.Holders), wire.MaxReferrals)] {
			if network.Lists(l.Keepers, relay.ID) && l.opts.Home.Network.CheckRelayAddr(holder.Addr) == nil {
				holders = append(holders, holder)
			}
		}
		refer(holders...)
		return nil, transport.Blame(relay, errors.New("it does not hold that piece"))
	}
	g := l.Admitted.Geometry
	sealed := make([]byte, g.SealedBytes())
	copy(sealed, reply.Lead)
	l.key.Pad(sealed, g.Span(index).Length, index)
	lot, row := g.Locate(index)
	if len(reply.Hashes) != g.LotRows(lot) || merkle.Lot(l.Admitted.ID, lot, reply.Hashes) != l.LotRoots[lot] || merkle.Piece(sealed) != reply.Hashes[row] {
		return nil, transport.Blame(relay, errors.New("it sent wrong bytes"))
	}
	return sealed, nil
}

// Rehearse does all that [Receive] does to opts.Out before it needs a key, and leaves no data there.
func Rehearse(ctx context.Context, opts Options, list *listing.Listing) error {
	only, err := list.Select(opts.Only, opts.Entries...)
	if err != nil {
		return err
	}
	defer (&session{Options: opts}).localPhase(ctx, "trying the destination")()
	d, err := dest.Open(ctx, opts.Out, list, dest.Options{Tag: opts.Delivery.String(), Consent: opts.Consent, Only: only, Warn: func(string) {}, Update: list.IsPatch()})
	if err != nil {
		return err
	} else if d.Resumed() { // by another link to the same delivery
		return d.Close()
	}
	return cmp.Or(d.TryByTimes(ctx), fault.Local.Wrap(d.Discard()))
}

// RehearseBlind is [Rehearse] for a package of which only the size is known, if that.
func RehearseBlind(ctx context.Context, opts Options, bytes int64) error {
	const fileBytes = 1 << 30 // which every file system takes
	list := &listing.Listing{Name: "delivery " + opts.Delivery.Short(), Entries: []listing.Entry{{Kind: listing.Folder, Mode: 0o700}}}
	for left := bytes; left > 0; left -= fileBytes {
		name := strconv.Itoa(1e6 + len(list.Entries)) // in rising order
		list.Entries = append(list.Entries, listing.Entry{Kind: listing.File, Name: name, Mode: 0o600, Size: min(left, fileBytes)})
	}
	opts.Only, opts.Entries, opts.Consent = nil, nil, dest.Consent{AddBeside: true}
	return Rehearse(ctx, opts, list)
}
