package baton

import (
	"context"
	"errors"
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
	// Removing says that her rights have ended, but [Client.RemoveDeputy] must be called again.
	Removing bool `json:"removing,omitempty"`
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

// An UndecidedError means that a deputy's rights have ended, but that she may hold the votes for edits which she
// had begun. Make one decision for each edit, and repeat the call.
type UndecidedError struct {
	error
	Edits []BegunEdit
}

func (e *UndecidedError) Unwrap() error { return e.error }

// A BegunEdit is an edit that a removed deputy may yet put on record.
type BegunEdit struct {
	Delivery DeliveryID `json:"delivery"`
	Title    string     `json:"title,omitempty"` // as in an [Addition]
	Edit     string     `json:"edit"`            // "add", "revoke", "expire" or "cancel"
	Text     string     `json:"text"`            // what it would do, in words that may change
	// IDs would be added or revoked. They are the key of one link, or people of one team or of none.
	IDs            []ID       `json:"ids,omitempty"`
	Team           string     `json:"team,omitempty"`
	Link           string     `json:"link,omitempty"`
	ExpiresSeconds *float64   `json:"expires_seconds,omitempty"`
	KeepSeconds    *float64   `json:"keep_seconds,omitempty"`
	Decisions      []Decision `json:"decisions"` // the first leaves the delivery as it is, where that can be done
}

// A Decision is a plain edit by the sender, which outranks a [BegunEdit]. Like any other, an add or a revocation
// counts for the package's later versions too.
type Decision struct {
	Edit    string   `json:"edit"`    // as in a BegunEdit: call [Client.Add], [Client.Revoke], [Client.SetTerms] or [Client.Cancel]
	Purpose string   `json:"purpose"` // in words that may change
	Args    []string `json:"args"`    // for the program baton
	Command string   `json:"command"` // the same, as a line for a POSIX shell
	Who     Who      `json:"-"`
	Terms   Terms    `json:"-"`
}

// undecided returns err as an [*UndecidedError], if it is of that kind.
func (c *Client) undecided(err error) error {
	cause, is := errors.AsType[*account.UndecidedError](err)
	if !is {
		return err
	}
	return &UndecidedError{err, each(cause.Edits, func(e account.BegunEdit) BegunEdit {
		id := DeliveryID(e.Delivery)
		return BegunEdit{
			Delivery: id, Title: c.Label(id).Heading(), Edit: string(e.Edit), Text: e.Text, IDs: each(e.Keys, idOf), Team: e.Team, Link: e.Link,
			ExpiresSeconds: optional(e.Expires, time.Duration.Seconds), KeepSeconds: optional(e.Keep, time.Duration.Seconds),
			Decisions: each(e.Decisions, func(d account.Decision) Decision {
				return Decision{string(d.Edit), d.Purpose, d.Args(e.Delivery), d.Command(e.Delivery), whoOf(d.Who), Terms{d.Expires, d.Keep}}
			}),
		}
	})}
}

// AddDeputy lets a member, given as a contact or an id, manage the user's live deliveries and all later ones.
// Those deliveries then appear in the deputy's [Client.Sent], and she can call [Client.Files], [Client.Add],
// [Client.Revoke], [Client.SetTerms] and [Client.Cancel] on them. She gets their keys, so she can read the
// packages. Repeating the call is harmless. It fails with an [*UndecidedError] while her earlier removal would.
// Once she has been removed, she can't cancel the deliveries that she managed before.
func (c *Client) AddDeputy(ctx context.Context, who string) (Deputy, error) {
	added, err := call(ctx, c.query, func(user *account.Account) (account.Deputy, error) {
		added, err := user.AddDeputy(ctx, who)
		return added, c.undecided(err)
	})
	return deputyOf(added), err
}

// Deputies returns the user's deputies, in the order in which they were named, with those whose removal has not ended.
func (c *Client) Deputies(ctx context.Context) ([]Deputy, error) {
	all, err := call(ctx, c.query, func(user *account.Account) ([]account.Deputy, error) { return user.Deputies(ctx) })
	return each(all, func(d account.Deputy) Deputy {
		deputy := deputyOf(d)
		deputy.Removing = d.Removing
		return deputy
	}), err
}

// RemoveDeputy ends a deputy's rights. Once it returns nil, no new edit of hers takes effect. Her earlier edits
// stand, and she keeps the keys that she has fetched. It changes no delivery, and fails with an [*UndecidedError]
// while an edit that she had only begun may yet take effect.
func (c *Client) RemoveDeputy(ctx context.Context, who string) (FormerDeputy, error) {
	return call(ctx, c.query, func(user *account.Account) (FormerDeputy, error) {
		party, added, err := user.RemoveDeputy(ctx, who)
		former := FormerDeputy{partyOf(party), []Addition{}}
		for _, one := range added {
			id := DeliveryID(one.Delivery)
			former.Added = append(former.Added, Addition{id, c.Label(id).Heading(), recipientOf(one.Recipient)})
		}
		return former, c.undecided(err)
	})
}
