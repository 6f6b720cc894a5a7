package baton

import (
	"context"
	"time"

	"baton/internal/role/account"
)

// A Party is a key, with the user's name for it and the name under which the network admitted it.
type Party struct {
	ID     ID     `json:"id"`
	Name   string `json:"name,omitempty"`
	Member string `json:"member,omitempty"`
}

// A Deputy is a member who manages the user's deliveries with her own key.
type Deputy struct {
	Party
	Since     time.Time `json:"since"`
	Withdrawn bool      `json:"withdrawn,omitempty"` // the deputy has no valid invite left, and so can do nothing
}

// A FormerDeputy is the result of [Client.RemoveDeputy].
type FormerDeputy struct {
	Party
	// Added are the recipients and links that the deputy added to live deliveries. They stay until they are revoked.
	Added []Addition `json:"added"`
}

// An Addition is one recipient whom a deputy has named.
type Addition struct {
	Delivery  DeliveryID `json:"delivery"`
	Title     string     `json:"title,omitempty"` // or else the name of the file or folder, if this home knows it
	Recipient Recipient  `json:"recipient"`
}

// AddDeputy lets a member, given as a contact or an id, manage the user's live deliveries and all later ones.
// Those deliveries then appear in the deputy's [Client.Sent], and she can call [Client.Files], [Client.Add],
// [Client.Revoke], [Client.SetTerms] and [Client.Cancel] on them. She gets their keys, so she can read the
// packages. Repeating the call is harmless.
func (c *Client) AddDeputy(ctx context.Context, who string) (Deputy, error) {
	added, err := call(ctx, c.query, func(user *account.Account) (account.Deputy, error) { return user.AddDeputy(ctx, who) })
	return deputyOf(added), err
}

// Deputies returns the user's deputies, in the order in which they were named.
func (c *Client) Deputies(ctx context.Context) ([]Deputy, error) {
	all, err := call(ctx, c.query, func(user *account.Account) ([]account.Deputy, error) { return user.Deputies(ctx) })
	return each(all, deputyOf), err
}

// RemoveDeputy ends a deputy's rights. Once it returns nil, no new edit of hers takes effect. Her earlier edits
// stand, and one that she had only begun is overruled. She keeps the keys that she has fetched.
func (c *Client) RemoveDeputy(ctx context.Context, who string) (FormerDeputy, error) {
	return call(ctx, c.query, func(user *account.Account) (FormerDeputy, error) {
		party, added, err := user.RemoveDeputy(ctx, who)
		former := FormerDeputy{partyOf(party), []Addition{}}
		for _, one := range added {
			id := DeliveryID(one.Delivery)
			former.Added = append(former.Added, Addition{id, c.Label(id).Heading(), recipientOf(one.Recipient)})
		}
		return former, err
	})
}
