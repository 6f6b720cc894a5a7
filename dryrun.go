package baton

import (
	"context"
	"time"

	"baton/internal/core/identity"
	"baton/internal/files/tree"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// Recipients returns the recipients that a new delivery to who would have, or an error if who is invalid. It calls
// no node. Only ID, Name, Link and Team are set, and a link or a team has no ID.
func (c *Client) Recipients(who Who) ([]Recipient, error) {
	to, err := (&account.Account{Home: c.home}).Address(who.internal())
	if err == nil {
		to, err = to.Distinct()
	}
	if err != nil {
		return nil, public(err)
	}
	all, err := c.recipientsOf(to)
	return all, public(err)
}

func (c *Client) recipientsOf(to sender.Addressees) ([]Recipient, error) {
	contacts, err := c.home.Contacts()
	person := func(id identity.ID) Recipient { return Recipient{ID: ID(id), Name: contacts.NameOf(id)} }
	all := each(to.To, person)
	for _, team := range to.Teams {
		all = append(all, Recipient{Name: team.Name, Team: each(team.Members, person)})
	}
	for _, name := range to.Links {
		all = append(all, Recipient{Name: name, Link: true})
	}
	return all, err
}

// DryRun is like [Client.Rehearse], but returns only the files.
func (c *Client) DryRun(ctx context.Context, o SendOptions) (*Listing, error) {
	planned, err := c.Rehearse(ctx, o)
	return planned.Files, err
}

// A Rehearsal is what a send would do.
type Rehearsal struct {
	Files *Listing
	To    []Recipient // as [Client.Recipients] gives them; for a repeated send, the delivery's current recipients
}

// Rehearse returns the files that [Client.Send] would send and who would get them. It sends nothing, and o need
// not name recipients. If an earlier delivery would make the send fail, as with a [*RevokedError] or a
// [*DiffersError], Rehearse fails in the same way, and returns only the recipients. If it needs the record nodes
// and they don't answer, it warns and returns the recipients that o names. It only warns of files that are being written.
func (c *Client) Rehearse(ctx context.Context, o SendOptions) (Rehearsal, error) {
	return call(ctx, c.query, func(user *account.Account) (planned Rehearsal, _ error) {
		options, err := o.addressed(ctx, user)
		if err != nil {
			return planned, err
		}
		to := sender.Addressees{To: options.To, Teams: options.Teams, Links: options.ToLinks}
		named := len(to.To)+len(to.Teams)+len(to.Links) > 0
		if named {
			if to, err = to.Distinct(); err != nil {
				return planned, err
			}
		}
		options.OpenFiles = true // which warns of them at once
		files, err := tree.Abandonable(ctx, user.Progress, o.place(), func() (sender.Found, error) { return user.Scan(ctx, options, user.Progress.Warn) })
		if err != nil {
			return planned, err
		}
		defer files.Close()
		if (named || o.Replaces != "") && (!user.Home.Guest() || o.Request != "") {
			if to, err = foresee(ctx, user, options, files, to); err != nil {
				planned.To, _ = c.recipientsOf(to)
				return planned, err
			}
		}
		planned.Files = listingOf(files.Listing())
		planned.To, err = c.recipientsOf(to)
		return planned, err
	})
}

// CheckSend returns an error if a new delivery with these options would be refused, or would have to wait because
// the network has too few relays. It sends nothing. Call it before you cancel an upload that the new delivery is
// to replace.
func (c *Client) CheckSend(ctx context.Context, o SendOptions) error {
	_, err := call(ctx, c.query, func(user *account.Account) (none struct{}, _ error) {
		options, err := o.addressed(ctx, user)
		if err != nil {
			return none, err
		}
		return tree.Abandonable(ctx, user.Progress, o.place(), func() (struct{}, error) { return none, user.CheckSend(ctx, options) })
	})
	return err
}

// recordTimeout limits the wait for the record nodes, so that a dry run also ends when it is offline.
const recordTimeout = 5 * time.Second

// foresee is like [sender.Foresee], but returns named if the record nodes don't answer.
func foresee(ctx context.Context, user *account.Account, options sender.Options, files sender.Found, named sender.Addressees) (sender.Addressees, error) {
	asking, cancel := user.Progress.Limit(ctx, recordTimeout)
	defer cancel()
	options.Home, options.Client, options.Progress = user.Home, user.Client, user.Progress
	to, err := sender.Foresee(asking, options, files)
	if err != nil && asking.Err() != nil && ctx.Err() == nil {
		user.Progress.Warn("it is not known whether you have revoked any of the recipients before: " + err.Error())
		return named, nil
	}
	return to, err
}
