package account

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/home/memo"
)

// UseLink makes the user the owner of link, and returns its delivery, which is then
// the user's as any other. Using it again changes nothing. The error is of class
// fault.NotFound if another home was first, or the sender has revoked it.
// The account's home comes from [home.PeekOrVisit].
func (a *Account) UseLink(ctx context.Context, link network.DeliveryLink) (delivery.ID, error) {
	key := identity.FromSeed(link.Seed)
	var member *network.Membership
	if a.Home.Member.Name.Text != "" {
		member = &a.Home.Member
	}
	a.Progress.Phase("claiming the link", 0)
	if err := a.Progress.Retry(ctx, func() error { return a.Records.Claim(ctx, link.Delivery, key, member) }); err != nil {
		return delivery.ID{}, err
	}
	kept, err := memo.Open(a.Home, link.Delivery)
	if err == nil && kept.Link(key.ID()) == nil {
		err = kept.KeepLink(key)
	}
	return link.Delivery, err
}
