package account

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// UseLink makes the user the owner of link, and returns its delivery, which is then
// the user's as any other. Using it again changes nothing. The error is of class
// fault.NotFound if another home was first, the sender has revoked it, or it has lapsed.
// The account's home comes from [home.PeekOrVisit].
func (a *Account) UseLink(ctx context.Context, link network.DeliveryLink) (delivery.ID, error) {
	key := identity.FromSeed(link.Seed)
	var member *network.Membership
	if a.Home.Member.Name.Text != "" {
		member = &a.Home.Member
	}
	a.Progress.Phase("claiming the link", 0)
	if err := a.Progress.Retry(ctx, func() error {
		if err := a.beforeClaim(ctx, link.Delivery, key.ID()); err != nil {
			return err
		}
		return a.Records.Claim(ctx, link.Delivery, key, member)
	}); err != nil {
		return delivery.ID{}, withLinkHint(err)
	}
	return link.Delivery, a.keepLink(link.Delivery, key)
}

func withLinkHint(err error) error {
	if !fault.NotFound.Has(err) {
		return err
	}
	return fault.WithHint(err, "tell the sender, who can give you a new link; one that you have used yourself works only where you used it")
}

// beforeClaim refuses the sender, who would use up a recipient's link. If the user has already signed, it also
// puts on record that the user is about to fetch the package again. The earlier receipt counts for the link too,
// so the claim alone could get the data released.
func (a *Account) beforeClaim(ctx context.Context, id delivery.ID, link identity.ID) error {
	r, err := a.Records.Read(ctx, id)
	if fault.NotFound.Has(err) {
		return nil
	} else if err != nil {
		return err
	}
	me, _ := r.Recipient(a.Home.Key.ID())
	line, _ := r.Recipient(link)
	if (r.Sender == a.Home.Key.ID() || line.AddedBy == a.Home.Key.ID()) && line.Owner == (identity.ID{}) {
		return fault.WithHint(fault.Usage.Errorf("that is your own link, and using it would lock out the house that it is for"), "pass it on: it is still unused")
	}
	if me.State != record.Complete || line.Owner != (identity.ID{}) || r.Release != nil || r.OnlyLent() {
		return nil
	}
	again := statement.Progress{Delivery: id, Seq: me.NextSeq, Time: a.clock.Now(ctx).UnixMilli(), Step: statement.ProgressSteps}
	return a.Records.Write(ctx, id, signed.Sign(a.Home.Key, a.Home.Network.ID, again))
}
