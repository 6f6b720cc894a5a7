package sender

// What would refuse a new delivery can be asked without making one.

import (
	"cmp"
	"context"

	"baton/internal/core/admission"
	"baton/internal/core/roster"
	"baton/internal/files/source"
	"baton/internal/remote/quorum"
	"baton/internal/system/progress"
)

func newCheck(opts Options, found *source.Source) (*send, error) {
	err := opts.normalize()
	return &send{Options: opts, source: found, records: quorum.New(opts.Home.Network, opts.Home.Key, opts.Client)}, err
}

// CheckRevoked returns the [*RevokedError] that a new delivery of found would get, or nil. It calls the
// record nodes only if the home has sent overlapping paths before, or anything with an earlier release.
func CheckRevoked(ctx context.Context, opts Options, found *source.Source) error {
	s, err := newCheck(opts, found)
	if err != nil {
		return err
	}
	return s.checkRevoked(ctx)
}

// CheckNew returns why a new delivery of found would be refused, or would wait for relays that are not there.
// It does not look at the user's other uploads, or at how full the relays are.
func CheckNew(ctx context.Context, opts Options, found *source.Source) error {
	s, err := newCheck(opts, found)
	if err != nil {
		return err
	} else if err := s.checkRevoked(ctx); err != nil {
		return err
	} else if err := s.lookUp(ctx, s.addressees()); err != nil {
		return err
	}
	g, err := s.Plan(int64(len(found.Listing().Encode())), found.Listing().ContentBytes())
	if err != nil {
		return err
	}
	relays, err := progress.Await(ctx, s.Progress, func() (*roster.Roster, error) { return s.fetchRoster(ctx) })
	if err != nil {
		return err
	}
	offer := admission.Offer{Quota: s.Home.Member.Terms().Quota, Geometry: g, Copies: s.Copies, Holders: s.Holders}
	return cmp.Or(admission.CheckAlone(offer, relays), checkRelays(offer, relays))
}
