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

// UseLink makes the user the owner of link, and returns its delivery, which is then
// the user's as any other. Using it again changes nothing. The error is of class
// fault.NotFound if another home was first, the sender has revoked it, or it has lapsed.
// The account's home comes from [home.Home.For].
func (a *Account) UseLink(ctx context.Context, link network.DeliveryLink) (delivery.ID, error) {
	key := identity.FromSeed(link.Seed)
	var member *network.Membership
	if a.Home.Member.Name.Text != "" {
		member = &a.Home.Member
	}
	// A home that can't be written could not use the link either.
	if _, err := memo.Open(a.Home, link.Delivery); err != nil {
		return delivery.ID{}, err
	}
	a.Progress.Phase("claiming the link", 0)
	if err := a.Progress.Retry(ctx, func() error { return a.Records.Claim(ctx, link.Delivery, key, member) }); err != nil {
		return delivery.ID{}, err
	}
	return link.Delivery, a.keepLink(link.Delivery, key)
}

func (a *Account) keepLink(id delivery.ID, key *identity.Key) error {
	kept, err := memo.Open(a.Home, id)
	if err != nil || kept.Link(key.ID()) != nil {
		return err
	}
	return errors.Join(a.Home.NoteLinked(id), kept.KeepLink(key))
}

// A Preview is what a recipient can know of a delivery before it signs anything.
type Preview struct {
	Delivery   delivery.ID `json:"delivery"`
	From       identity.ID `json:"from"`
	FromName   string      `json:"from_name,omitempty"`   // the user's name for that contact
	FromMember string      `json:"from_member,omitempty"` // the name under which the network admitted the sender
	// LinkLapses is when the link can no longer be used, unless it has been by then.
	LinkLapses time.Time        `json:"link_lapses,omitzero"`
	Listing    *listing.Listing `json:"-"`

	Replaces   delivery.ID `json:"replaces,omitzero"`
	ReplacedBy delivery.ID `json:"replaced_by,omitzero"`
	// Changes are since the latest earlier version whose files the home knows, as far as names, sizes and times show.
	Changes *recipient.Changes `json:"changes,omitempty"`
}

// Look returns what a link is for, and neither spends it nor signs. Its errors are those of [Account.UseLink].
func (a *Account) Look(ctx context.Context, link network.DeliveryLink) (Preview, error) {
	key, options := identity.FromSeed(link.Seed), a.Receiving(link.Delivery)
	a.Progress.Phase("looking at the link", 0)
	look, err := progress.Await(ctx, a.Progress, func() (*recipient.Look, error) {
		look, err := recipient.LookBy(ctx, options, key)
		if errors.Is(err, transport.ErrOlder) {
			return nil, fault.WithHint(errors.New("this network's record nodes run an older baton, which can't show a link before it is used"),
				"`baton receive` works; to look first, ask the network's operator to upgrade them")
		}
		return look, err
	})
	if err != nil && ctx.Err() == nil {
		if a.owns(ctx, link.Delivery, key) {
			if err := a.keepLink(link.Delivery, key); err != nil {
				return Preview{}, err
			}
			return a.Preview(ctx, link.Delivery)
		}
	}
	if err != nil {
		return Preview{}, err
	}
	a.Progress.Phase("reading the file list", 0)
	list, err := progress.Await(ctx, a.Progress, func() (*listing.Listing, error) { return look.Listing(ctx) })
	return a.named(Preview{
		Delivery: link.Delivery, From: look.Admitted.Sender, FromMember: look.SenderName, LinkLapses: look.Lapses, Listing: list,
		Replaces: look.Replaces(), ReplacedBy: look.ReplacedBy,
	}, err)
}

// owns reports whether the user owns the link with key, and that is not revoked.
func (a *Account) owns(ctx context.Context, id delivery.ID, key *identity.Key) bool {
	known, err := a.Read(ctx, id, "")
	if err != nil {
		return false
	}
	line, _ := known.Recipient(key.ID())
	return line.Owner == a.Home.Key.ID() && !line.Revoked
}

// Preview is [Account.Files] with the sender.
func (a *Account) Preview(ctx context.Context, id delivery.ID) (_ Preview, err error) {
	known, roundTrip := a.ahead.takeRecord(id)
	if known == nil {
		if known, err = a.Read(ctx, id, ""); err != nil {
			return Preview{}, err
		}
	}
	a.ahead.keep(known, roundTrip)
	list, err := a.Files(ctx, id)
	p := Preview{Delivery: id, From: known.Sender, FromMember: known.SenderName, Listing: list, Replaces: known.Replaces(), ReplacedBy: known.ReplacedBy}
	if err == nil {
		p.Changes = a.listedChanges(known, list)
	}
	return a.named(p, err)
}

func (a *Account) named(p Preview, err error) (Preview, error) {
	if err != nil {
		return Preview{}, err
	}
	viewer, err := a.Viewer()
	p.FromName = viewer.Contacts.NameOf(p.From)
	return p, err
}

// Rehearse finds out whether a receive by link would fail on its destination, without spending the link.
// It also runs check on the listing. Where older nodes or silent relays give none, it tries the folder
// and the room. It leaves a link that can't be looked at to [Account.UseLink], since it may be the user's.
func (a *Account) Rehearse(ctx context.Context, link network.DeliveryLink, options recipient.Options, check func(*listing.Listing) error) error {
	a.Progress.Phase("looking at the link", 0)
	look, err := progress.Await(ctx, a.Progress, func() (*recipient.Look, error) {
		look, err := recipient.LookBy(ctx, options, identity.FromSeed(link.Seed))
		if errors.Is(err, transport.ErrOlder) {
			return nil, recipient.RehearseBlind(ctx, options, 0)
		} else if fault.NotFound.Has(err) {
			return nil, nil
		}
		return look, err
	})
	if err != nil || look == nil {
		return err
	}
	list, err := look.Listing(ctx)
	if fault.Later.Has(err) && ctx.Err() == nil {
		return recipient.RehearseBlind(ctx, options, look.Bytes)
	} else if err == nil {
		err = check(list)
	}
	if err != nil {
		return err
	}
	return recipient.Rehearse(ctx, options, list)
}
