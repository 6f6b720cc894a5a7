package account

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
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
	// LinkExpires makes those links lapse unless they are used within that long of the handoff, or of a later Add.
	LinkExpires time.Duration
	// LinkPassphrase makes them need that too. It is not kept, and is needed to show them again.
	LinkPassphrase string
}

// A Team is a house for which any one member signs.
type Team struct {
	Name    string
	Members []string // as the People of [Who]
}

// Address returns whom who stands for, if one delivery can be for them.
func (a *Account) Address(who Who) (sender.Addressees, error) { return Address(a.Home, who) }

// Address is [Account.Address] for a home whose key may be locked.
func Address(h *home.Home, who Who) (to sender.Addressees, err error) {
	if to.To, err = h.People(who.People, who.Lists...); err != nil {
		return to, err
	}
	for _, team := range who.Teams {
		members, err := h.People(team.Members)
		if err != nil {
			return to, err
		}
		to.Teams = append(to.Teams, sender.Team{Name: team.Name, Members: members})
	}
	to.Links = who.Links
	return to, withNames(h, to.Check())
}

// A namedError has the user's names where its cause has ids.
type namedError struct {
	error
	text string
}

func (e namedError) Error() string { return e.text }

func (e namedError) Unwrap() error { return e.error }

// withNames is for mistakes in the recipients, which the user has given by name.
func withNames(h *home.Home, err error) error {
	if !fault.Usage.Has(err) {
		return err
	}
	contacts, _ := h.Contacts() // without them the ids stay
	text := err.Error()
	for _, name := range contacts.Names() {
		text = strings.ReplaceAll(text, contacts[name].String(), `"`+printable.Text(name)+`"`)
	}
	return namedError{err, text}
}

// Add names more recipients, or revoked ones again, and returns who's links. One whose link
// is revoked gets a new one, and one whose link is good gets that again.
func (a *Account) Add(ctx context.Context, id delivery.ID, who Who) ([]sender.Link, error) {
	to, err := a.Address(who)
	if err != nil {
		return nil, err
	}
	editor := a.Editor()
	editor.LinkTerms = LinkTermsOf(who)
	links, err := editor.Add(ctx, id, to)
	return links, withNames(a.Home, err)
}

// LinkTermsOf returns the terms of who's links.
func LinkTermsOf(who Who) sender.LinkTerms {
	return sender.LinkTerms{Expires: who.LinkExpires, Passphrase: network.PlainPassphrase(who.LinkPassphrase)}
}

// Revoke is [sender.Editor.Revoke] in the user's words. A name in People or Lists takes all that it means
// in the delivery: a contact, a link and a team. A team with no members stands for all of them.
func (a *Account) Revoke(ctx context.Context, id delivery.ID, who Who) error {
	known, err := a.Read(ctx, id, "")
	if err != nil {
		return err
	}
	contacts, err := a.Home.Contacts()
	if err != nil {
		return err
	}
	ids, err := a.revoked(known, contacts, who)
	if err == nil {
		err = a.revokeHeirs(ctx, known, ids)
	}
	if err == nil {
		err = a.Editor().Revoke(ctx, id, ids)
	}
	if err != nil {
		return err
	}
	for _, line := range known.Recipients {
		if contact, has := contacts[line.Link]; has && contact == line.Owner && slices.Contains(ids, line.ID) {
			a.Progress.Warn("your contact " + printable.Text(line.Link) + " is the key that used that link; if that was the wrong person, run `baton contact remove`")
		}
	}
	return nil
}

func (a *Account) revoked(known *record.Record, contacts home.Contacts, who Who) (ids []identity.ID, _ error) {
	var words, exact []string // contacts and groups; those who are meant only as keys
	for word := range strings.SplitSeq(strings.Join(who.People, ","), ",") {
		word = norm.NFC.String(strings.TrimSpace(word))
		house := houseKeys(known, word)
		contact, isContact := contacts[word]
		if _, err := identity.ParseID(word); err == nil {
			exact = append(exact, word)
		} else if len(house) == 0 || isContact && len(known.Lines(contact)) > 0 {
			words = append(words, word)
		}
		ids = append(ids, house...)
	}
	houses := slices.Clone(who.Links)
	for _, team := range who.Teams {
		if exact = append(exact, team.Members...); len(team.Members) == 0 {
			houses = append(houses, team.Name)
		}
	}
	for _, name := range houses {
		if err := home.CheckName(name); err != nil {
			return nil, err
		}
		house := houseKeys(known, norm.NFC.String(name))
		if len(house) == 0 {
			return nil, fault.Usage.Errorf("delivery %s has no link or team \"%s\"", known.ID.Short(), printable.Text(name))
		}
		ids = append(ids, house...)
	}
	named, err := a.Home.People(words, who.Lists...)
	if err != nil {
		return nil, err
	}
	for _, name := range contacts.Names() { // also those in a group or a list
		if slices.Contains(named, contacts[name]) {
			ids = append(ids, houseKeys(known, name)...)
		}
	}
	keys, err := a.Home.People(exact)
	return slices.Concat(ids, named, keys), err
}

// houseKeys returns the keys that known names as the link or the team called name.
func houseKeys(known *record.Record, name string) (ids []identity.ID) {
	for _, line := range known.Recipients {
		if name != "" && (line.Link == name || line.Team == name) {
			ids = append(ids, line.ID)
		}
	}
	return ids
}
