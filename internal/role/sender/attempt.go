package sender

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/parity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/system/progress"
)

// errStartAnew means that an attempt is over, and a new offer should follow it.
var errStartAnew = errors.New("the earlier attempt can't go on")

func (a *attempt) id() delivery.ID { return delivery.ID(a.Offer.Hash()) }

// terms returns the attempt's offer, which this user signed.
func (a *attempt) terms() statement.Offer {
	offer, _ := signed.Decode[statement.Offer](a.Offer) // newEncoder reports a damaged one
	return offer
}

func listingHash(encoded []byte) digest.Hash { return digest.Sum("listing", encoded) }

// offer begins a new attempt, with a new key.
func (s *send) offer(ctx context.Context) error {
	if s.stale {
		s.listing, s.stale = s.source.Listing().Encode(), false
	}
	s.journal.keepListing(s.listing)
	g, err := s.Plan(int64(len(s.listing)), s.source.Listing().ContentBytes())
	if err == nil {
		err = s.checkHolders(ctx, g)
	}
	if err != nil {
		return err
	}
	offer := statement.Offer{
		Format: statement.Format2, Geometry: g, Copies: s.Copies, Holders: s.Holders, Expires: s.Expires, Keep: s.Keep,
		Time: time.Now().UnixMilli(), Member: s.Home.Member.Unnamed(), Epoch: s.Home.Network.Newest().Epoch,
	}
	rand.Read(offer.Salt[:])
	key := crypt.PackageKey(s.Home.Key, offer.Salt)
	offer.PackageKey, offer.ListingKey = key.Commitment(), key.Listing().Commitment()
	replaces := s.journal.id != delivery.ID{}
	s.attempt = &attempt{
		Version: journalVersion, Offer: signed.Sign(s.Home.Key, s.Home.Network.ID, offer),
		Listing: listingHash(s.listing),
	}
	if s.attempt.note(s.source); s.Offered != nil {
		s.Offered(s.attempt.id())
	}
	if replaces {
		return s.journal.begin(s.attempt)
	}
	s.saved, err = s.journal.beginFirst(s.attempt)
	return err
}

// newEncoder returns the encoder of the present attempt.
func (s *send) newEncoder() (*encoder, error) {
	offer, err := statement.OpenOffer(s.attempt.Offer, s.Home.Network)
	if err != nil {
		return nil, err
	}
	return &encoder{
		id: s.attempt.id(), g: offer.Geometry, key: crypt.PackageKey(s.Home.Key, offer.Salt),
		listing: s.listing, contents: s.source, sender: s.Home.Key, network: s.Home.Network.ID,
		journal: s.journal, code: parity.New(offer.Geometry),
	}, nil
}

// resume goes on with the attempt of an earlier run, if the source still gives
// the same bytes and the delivery is still live.
func (s *send) resume(ctx context.Context) (Result, error) {
	known, err := s.read(ctx)
	if err != nil {
		return Result{}, err
	}
	s.earlier = known
	if err := s.checkDrives(known != nil && known.State == record.Uploading); err != nil {
		return Result{}, err
	}
	if s.attempt.HandedOff {
		return s.repeat(ctx, known)
	}
	if known != nil && (known.State == record.Cancelled || known.State == record.Expired) {
		s.Progress.Warn("the earlier attempt " + known.ID.Short() + " has ended (" + string(known.State) + "); starting a new delivery")
		return Result{}, errStartAnew
	}
	if known == nil && s.attempt.terms().Format == statement.Format1 {
		return Result{}, errStartAnew // it was not admitted, and no longer can be
	}
	s.adoptListing()
	e, err := s.newEncoder()
	if err == nil {
		err = s.matchSource(func() error { return s.reread(ctx, e, false) })
	}
	if errors.Is(err, errChanged) {
		s.Progress.Warn("the source has changed since the earlier attempt " + s.attempt.id().Short() + "; starting a new delivery")
		if known == nil || known.Certificate != nil {
			return Result{}, errStartAnew
		}
		return Result{}, cmp.Or(s.editor().Cancel(ctx, known.ID), errStartAnew)
	} else if err != nil {
		return Result{}, err
	}
	if known != nil && known.State == record.Delivered {
		return resultOf(known.Admitted, known.Certificate.Root), nil
	}
	return s.handOff(ctx, known)
}

// read returns the attempt's record, or nil if its offer never got onto it.
func (s *send) read(ctx context.Context) (*record.Record, error) {
	known, err := progress.Await(ctx, s.Progress, func() (*record.Record, error) { return s.records.Read(ctx, s.attempt.id()) })
	if fault.NotFound.Has(err) {
		return nil, nil //nolint:nilnil // no record is no error
	}
	return known, err
}

func (s *send) editor() Editor {
	return Editor{Home: s.Home, Client: s.Client, Records: s.records, Progress: s.Progress}
}

// matchSource returns errChanged unless the last scan gives the attempt's
// listing and bytes. It calls compare on the bytes only if some may be new.
func (s *send) matchSource(compare func() error) error {
	if !s.adoptListing() {
		return errChanged
	}
	if s.source.Stamp() == s.attempt.Stamp && s.source.TimesTell() {
		return nil
	}
	if err := compare(); err != nil {
		return err
	}
	s.attempt.note(s.source)
	return s.journal.save(s.attempt)
}

// reread encodes again the rows that the journal has, which must match it, and
// with all set the others too.
func (s *send) reread(ctx context.Context, e *encoder, all bool) error {
	s.Progress.Phase("comparing the source with what was sent", e.g.ContentBytes)
	into := make([][]byte, e.g.Width())
	for column := range into {
		into[column] = make([]byte, e.g.SealedBytes())
	}
	for stripe := range e.g.Stripes() {
		rows, _, err := e.notedRows(stripe)
		for row := 0; row < e.g.RowsIn(stripe) && err == nil; row++ {
			if all || rows.Has(row) {
				_, _, err = e.encode(ctx, stripe, row, into)
			}
			s.Progress.Advance(e.g.ContentBytes / int64(e.g.Rows()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSource makes sure, before the seal, that all pieces come from one state
// of the source.
func (s *send) checkSource(ctx context.Context, e *encoder) error {
	const rereads = 2
	compare := func() error { return s.reread(ctx, e, false) }
	for read := 0; ; read++ {
		switch same, err := s.source.Unchanged(ctx); {
		case err != nil:
			return err
		case same && read == 0 && !s.source.TimesTell():
			return compare()
		case same:
			return nil
		case read == rereads:
			return errChanged
		}
		if err := s.scan(ctx, nil); err != nil {
			return err
		}
		if err := s.checkDrives(true); err != nil {
			return err
		}
		e.contents = s.source
		if err := s.matchSource(compare); err != nil {
			return err
		}
	}
}
