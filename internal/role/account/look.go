package account

import (
	"context"
	"errors"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/network"
	"baton/internal/home/memo"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
)

// listingTimeout is how long a rehearsal waits for relays that answer, but give no listing. The owner
// of a link has more ways to it: parity, any relay of the roster, and relays that are not upgraded.
const listingTimeout = time.Minute

const looking = "looking at the link"

// Look returns what an unused link is for, and neither spends it nor signs. Its errors are those of [Account.UseLink].
func (a *Account) Look(ctx context.Context, link network.DeliveryLink) (*recipient.Look, *listing.Listing, error) {
	a.Progress.Phase(looking, 0)
	look, err := progress.Await(ctx, a.Progress, func() (*recipient.Look, error) { return a.lookBy(ctx, link) })
	if err != nil {
		return nil, nil, withLinkHint(err)
	}
	list, err := progress.Await(ctx, a.Progress, func() (*listing.Listing, error) { return look.Listing(ctx) })
	return look, list, err
}

func (a *Account) lookBy(ctx context.Context, link network.DeliveryLink) (*recipient.Look, error) {
	return recipient.LookBy(ctx, a.Receiving(link.Delivery), identity.FromSeed(link.Seed))
}

// Owns reports whether the user owns link, and that is not revoked. The home then keeps the link, if it had lost it.
func (a *Account) Owns(ctx context.Context, link network.DeliveryLink) (bool, error) {
	known, err := a.Read(ctx, link.Delivery, "")
	if fault.NotFound.Has(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	key := identity.FromSeed(link.Seed)
	if line, _ := known.Line(key.ID()); line.Owner != a.Home.Key.ID() || line.Revoked {
		return false, nil
	}
	return true, a.keepLink(link.Delivery, key)
}

func (a *Account) keepLink(id delivery.ID, key *identity.Key) error {
	kept, err := memo.Open(a.Home, id)
	if err != nil || kept.Link(key.ID()) != nil {
		return err
	}
	return kept.KeepLink(key)
}

// Rehearse finds out whether a receive by link with options would fail on its destination, and does not spend the link.
// It leaves a link that is not unused to [Account.UseLink], since it may be the user's.
func (a *Account) Rehearse(ctx context.Context, link network.DeliveryLink, options recipient.Options) error {
	a.Progress.Phase(looking, 0)
	trial, err := a.listingForTrial(ctx, link)
	if trial == nil {
		return err
	}
	return recipient.Rehearse(ctx, options, *trial)
}

// listingForTrial returns no listing and no error if the receive is to go on with no trial. It waits for
// as long as no relay answers, since the link would be spent on a machine that can't download.
func (a *Account) listingForTrial(ctx context.Context, link network.DeliveryLink) (*recipient.Trial, error) {
	giveUp := time.Now().Add(progress.Patience(ctx, listingTimeout))
	goOn := func(why error) (*recipient.Trial, error) {
		a.Progress.Warn("the link is used with no trial of the folder's room and names: " + why.Error())
		return nil, nil
	}
	return progress.Await(ctx, a.Progress, func() (*recipient.Trial, error) {
		look, err := a.lookBy(ctx, link) // anew each time, since the keepers change
		switch {
		case fault.NotFound.Has(err):
			return nil, nil
		case errors.Is(err, transport.ErrOlder):
			return goOn(err)
		case err != nil:
			return nil, err
		}
		list, err := look.Listing(ctx)
		if errors.Is(err, transport.ErrOlder) || fault.Later.Has(err) && ctx.Err() == nil && look.Answered() && time.Now().After(giveUp) {
			return goOn(err)
		} else if err != nil {
			return nil, err
		}
		return &recipient.Trial{Listing: list, Lineage: look.Lineage}, nil
	})
}
