package recipient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/files/dest"
	"baton/internal/home/memo"
	"baton/internal/remote/chain"
	"baton/internal/remote/quorum"
)

// lookFlows is how many pieces of a listing are fetched at once.
const lookFlows = 8

// A Look is the view of a delivery that an unused share link gives. It has no ticket and no package key, so the
// listing is all that it can fetch or open.
type Look struct {
	quorum.Cover
	opts     Options
	key      crypt.Key
	answered atomic.Bool
}

// Answered reports whether [Look.Listing] has reached any relay.
func (l *Look) Answered() bool { return l.answered.Load() }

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
	l.opts.Client = opts.Client.ShowingLink(link, opts.Delivery).Within(l.Holders, statement.Offer{}) // gateways know nothing of the home yet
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
	if stated := l.Lineage.Patch(); stated != nil {
		p.geometry = stated.Whole
	}
	err := p.readListing(false)
	return p.listing, err
}

// piece asks one relay for a sealed piece, which it checks.
func (l *Look) piece(ctx context.Context, relay network.Peer, index int, refer func(...network.Peer)) ([]byte, error) {
	if !l.Holders.IsZero() && network.OutboundOnly(relay.Addr) { // a relay that is not upgraded would serve it
		return nil, transport.Blame(relay, transport.ErrNoMiddle)
	}
	pass := l.Passes[int(relay.ID[0])%len(l.Passes)] // relays that lag an epoch know only some of the nodes
	reply, err := transport.Do(ctx, l.opts.Client, relay, wire.ListingPiece, wire.ListingRequest{Pass: pass, Index: index})
	if _, refused := errors.AsType[*wire.Refusal](err); refused || err == nil {
		l.answered.Store(true)
	}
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

// A Trial is what a [Look] shows of a delivery for [Rehearse].
type Trial struct {
	Listing *listing.Listing
	Lineage record.Lineage
}

// Rehearse makes the checks that [Receive] makes of opts.Out before it needs a key, and leaves no data there.
func Rehearse(ctx context.Context, opts Options, trial Trial) error {
	list := trial.Listing
	only, err := list.Select(opts.Only, opts.Entries...)
	if err == nil && opts.Vet != nil {
		err = opts.Vet(list, only)
	}
	if err == nil {
		opts.Consent, err = opts.consentFor(list)
	}
	if err != nil {
		return err
	}
	defer (&session{Options: opts}).localPhase(ctx, "trying the destination")()
	others := slices.Concat(trial.Lineage.Earlier(), trial.Lineage.Successors, memo.Later(opts.Home, opts.Delivery))
	known := slices.ContainsFunc(others, func(id delivery.ID) bool { return memo.Files(opts.Home, id) != nil })
	if isOneOfSeveral(trial.Lineage) && !known { // no file can be shown to be another version's
		opts.Consent = opts.Consent.ForUpdate()
	}
	if opts.Store != nil {
		return tryStore(ctx, opts, list, only)
	}
	err = dest.Try(ctx, opts.Out, list, dest.Options{Tag: opts.Delivery.String(), Consent: opts.Consent, Only: only})
	if way, is := errors.AsType[*dest.InTheWay](err); is && opts.Consent.Update && !way.Blocked {
		return fault.WithHint(err, "this home has received no earlier version: receive into another folder, or give up each file with --replace PATH")
	}
	return err
}
