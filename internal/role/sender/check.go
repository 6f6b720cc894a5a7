package sender

// This file answers what a send would do, and what would refuse it, without making a delivery.

import (
	"cmp"
	"context"
	"errors"

	"baton/internal/core/admission"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
	"baton/internal/remote/quorum"
	"baton/internal/system/progress"
)

func newCheck(opts Options, found scanned) (*send, error) {
	err := opts.normalize()
	return &send{Options: opts, source: found, dry: true, records: quorum.New(opts.Home.Network, opts.Home.Key, opts.Client)}, err
}

// Foresee returns who would get the files after a send of found, or the error with which the earlier deliveries
// would refuse it. It reads no file, so it assumes that files with the same names, sizes and times have the same
// bytes.
func Foresee(ctx context.Context, opts Options, found Found) (Addressees, error) {
	s, err := newCheck(opts, found)
	if err != nil {
		return Addressees{}, err
	} else if err := s.findEarlier(); err != nil {
		return Addressees{}, err
	}
	s.useSource(found)
	s.adoptMoved()
	to := s.addressees()
	err = s.tryEarlier(ctx, func(a *attempt) error {
		s.attempt = a
		s.adoptHeirs(a)
		to = s.addressees()
		known, err := s.read(ctx)
		if known == nil { // so the delivery is still to be made
			return cmp.Or(err, errStartAnew)
		} else if err := s.checkAttempt(ctx, known); err != nil {
			return err
		}
		if to = addresseesOf(known).with(to.missing(known, false)); checkLive(known) != nil {
			return nil
		}
		return cmp.Or(s.checkKeys(known), s.warnOfEdits(ctx, known))
	})
	if errors.Is(err, errStartAnew) {
		if err = s.checkNew(ctx); err == nil && s.link != nil {
			_, err = s.checkLink(ctx)
		}
		to = s.addressees()
	}
	return to, err
}

// CheckNew returns why a new delivery of found would be refused, or would wait for relays that are not there.
// It does not look at the user's other uploads, or at how full the relays are.
func CheckNew(ctx context.Context, opts Options, found Found) error {
	s, err := newCheck(opts, found)
	if err != nil {
		return err
	} else if err := s.checkNew(ctx); err != nil {
		return err
	} else if s.link != nil { // only the link's owner is shown the roster
		_, err := s.checkLink(ctx)
		return err
	} else if err := s.lookUp(ctx, s.addressees()); err != nil {
		return err
	}
	relays, err := progress.Await(ctx, s.Progress, func() (*roster.Roster, error) { return s.fetchRoster(ctx) })
	if err != nil {
		return err
	}
	g, err := s.planOn(relays, int64(len(found.Listing().Encode())), found.Listing().ContentBytes())
	if err != nil {
		return err
	}
	offer := admission.Offer{Quota: s.Home.Member.Terms().Quota, Geometry: g, Copies: s.Copies, Holders: s.Holders}
	return cmp.Or(admission.CheckAlone(offer, relays), checkRelays(offer, relays))
}

// checkQuota refuses a package that the record nodes will never admit, before the send gives up anything for it.
func (o *Options) checkQuota(g geometry.Geometry) error {
	payer := o.Home.Member
	if o.link != nil {
		payer = o.link.Member
	}
	err := admission.CheckAlone(admission.Offer{Quota: payer.Terms().Quota, Geometry: g, Copies: o.Copies}, roster.New(nil))
	if err != nil && o.link != nil {
		return fault.WithHint(fault.Local.Errorf("with %d copies, the package can never fit the quota of the link's maker", o.Copies),
			"send less, or ask whoever gave you the link")
	}
	return err
}
