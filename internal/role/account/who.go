package account

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/role/sender"
)

// Who names recipients in the user's words.
type Who struct {
	People []string // contacts, ids and @groups, several to an element if commas part them
	Lists  []string // text or CSV files that list people
	Teams  []Team
	Links  []string // a name for each house that has not joined
}

// A Team is a house for which any one member signs.
type Team struct {
	Name    string
	Members []string // as the People of [Who]
}

// Address returns whom who stands for. A name that is no contact yet may be that of
// a link which has since been signed for, so it then looks at what the user has sent.
func (a *Account) Address(ctx context.Context, who Who) (sender.Addressees, error) {
	to, err := a.address(who)
	if errors.Is(err, home.ErrNoContact) && a.hasSentLinks() {
		if _, err := a.Deliveries(ctx); err != nil {
			return to, err
		}
		return a.address(who)
	}
	return to, err
}

func (a *Account) address(who Who) (to sender.Addressees, err error) {
	if to.To, err = a.Home.People(who.People, who.Lists...); err != nil {
		return to, err
	}
	for _, team := range who.Teams {
		members, err := a.Home.People(team.Members)
		if err != nil {
			return to, err
		}
		to.Teams = append(to.Teams, sender.Team{Name: team.Name, Members: members})
	}
	to.Links = who.Links
	return to, nil
}

// Add names more recipients, or revoked ones again, and returns who's links. One whose link
// is revoked gets a new one, and one whose link is good gets that again.
func (a *Account) Add(ctx context.Context, id delivery.ID, who Who) ([]sender.Link, error) {
	to, err := a.Address(ctx, who)
	if err != nil {
		return nil, err
	}
	a.noteLinks(to.Links)
	return a.Editor().Add(ctx, id, to)
}

// Revoke is [sender.Editor.Revoke] in the user's words. The name of one of the delivery's
// links or teams will also do in People, and a team with no members stands for all of them.
func (a *Account) Revoke(ctx context.Context, id delivery.ID, who Who) error {
	known, err := a.Read(ctx, id, "")
	if err != nil {
		return err
	}
	ids, err := a.revoked(known, who)
	if err == nil {
		err = a.Editor().Revoke(ctx, id, ids)
	}
	for _, line := range known.Recipients {
		if err == nil && line.Link != "" && (slices.Contains(ids, line.ID) || slices.Contains(ids, line.Owner)) {
			err = a.forgetOwner(line)
		}
	}
	return err
}

func (a *Account) revoked(known *record.Record, who Who) (ids []identity.ID, _ error) {
	house := func(name string) (found bool) {
		name = norm.NFC.String(strings.TrimSpace(name))
		for _, line := range known.Recipients {
			if name != "" && (line.Link == name || line.Team == name) {
				ids, found = append(ids, line.ID), true
			}
		}
		return found
	}
	people, houses := slices.DeleteFunc(strings.Split(strings.Join(who.People, ","), ","), house), slices.Clone(who.Links)
	for _, team := range who.Teams {
		if people = append(people, team.Members...); len(team.Members) == 0 {
			houses = append(houses, team.Name)
		}
	}
	for _, name := range houses {
		if err := home.CheckName(name); err != nil {
			return nil, err
		} else if !house(name) {
			return nil, fault.Usage.Errorf("delivery %s has no link or team \"%s\"", known.ID.Short(), printable.Text(name))
		}
	}
	more, err := a.Home.People(people, who.Lists...)
	return append(ids, more...), err
}
