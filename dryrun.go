package baton

import (
	"context"
	"errors"
	"time"

	"baton/internal/core/identity"
	"baton/internal/files/source"
	"baton/internal/files/tree"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// Recipients returns whom a new delivery to who would be for, or what is wrong with who. It calls no node.
// Only ID, Name, Link and Team are set, and a link or a team has no ID.
func (c *Client) Recipients(who Who) ([]Recipient, error) {
	to, err := (&account.Account{Home: c.home}).Address(who.internal())
	if err == nil {
		to, err = to.Distinct()
	}
	if err != nil {
		return nil, public(err)
	}
	contacts, err := c.home.Contacts()
	person := func(id identity.ID) Recipient { return Recipient{ID: ID(id), Name: contacts.NameOf(id)} }
	all := each(to.To, person)
	for _, team := range to.Teams {
		all = append(all, Recipient{Name: team.Name, Team: each(team.Members, person)})
	}
	for _, name := range to.Links {
		all = append(all, Recipient{Name: name, Link: true})
	}
	return all, public(err)
}

// DryRun returns what [Client.Send] would take, and sends nothing. It checks the names of any recipients
// that are given, and warns of those who are revoked from an earlier delivery of overlapping paths.
func (c *Client) DryRun(ctx context.Context, o SendOptions) (*Listing, error) {
	return call(ctx, c.query, func(user *account.Account) (*Listing, error) {
		options, err := o.addressed(user)
		if err != nil {
			return nil, err
		}
		files, err := tree.Abandonable(ctx, user.Progress, o.place(), func() (*source.Source, error) { return user.Scan(ctx, options, user.Progress.Warn) })
		if err != nil {
			return nil, err
		}
		if len(options.To)+len(options.Teams)+len(options.ToLinks) > 0 && !user.Home.Guest() {
			warnOfRevoked(ctx, user, options, files)
		}
		return listingOf(files.Listing()), files.Close()
	})
}

// CheckSend returns why a new delivery with these options would be refused, or would wait for relays that
// are not there. It sends nothing. Call it before you cancel an upload that the new one is to replace.
func (c *Client) CheckSend(ctx context.Context, o SendOptions) error {
	_, err := call(ctx, c.query, func(user *account.Account) (none struct{}, _ error) {
		options, err := o.addressed(user)
		if err != nil {
			return none, err
		}
		return tree.Abandonable(ctx, user.Progress, o.place(), func() (struct{}, error) { return none, user.CheckSend(ctx, options) })
	})
	return err
}

// revokedPatience lets a dry run end without the network.
const revokedPatience = 5 * time.Second

func warnOfRevoked(ctx context.Context, user *account.Account, options sender.Options, files *source.Source) {
	ctx, cancel := user.Progress.Limit(ctx, revokedPatience)
	defer cancel()
	options.Home, options.Client, options.Progress = user.Home, user.Client, user.Progress
	err := sender.CheckRevoked(ctx, options, files)
	if _, revoked := errors.AsType[*sender.RevokedError](err); revoked {
		user.Progress.Warn(err.Error() + "; they get a new delivery only with --again")
	} else if err != nil {
		user.Progress.Warn("it is not known whether you have revoked any of the recipients before: " + err.Error())
	}
}
