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
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/series"
	"baton/internal/home"
	"baton/internal/role/sender"
)

// Who names recipients in the user's words.
type Who struct {
	People []string // contacts, ids and @groups; an element may hold several, separated by commas
	Lists  []string // text or CSV files that list people
	Teams  []Team
	Links  []string // a name for each house that has not joined

	LinkExpires    time.Duration // see [sender.LinkTerms]
	LinkPassphrase bool
	Browser        bool
	BrowserPage    string
}

// LinkTerms returns those of who's links.
func (who Who) LinkTerms() sender.LinkTerms {
	terms := sender.LinkTerms{Expires: who.LinkExpires, Locked: who.LinkPassphrase, Page: who.BrowserPage}
	if who.Browser && terms.Page == "" {
		terms.Page = sender.NetworksPage
	}
	return terms
}

// WithLinkTerms undoes [Who.LinkTerms].
func (who Who) WithLinkTerms(terms sender.LinkTerms) Who {
	who.LinkExpires, who.LinkPassphrase, who.Browser = terms.Expires, terms.Locked, terms.Page != ""
	if terms.Page != sender.NetworksPage {
		who.BrowserPage = terms.Page
	}
	return who
}

// A Team is a house for which any one member signs.
type Team struct {
	Name    string
	Members []string // as the People of [Who]
}

// HasGroups reports whether who has groups or lists, and so may stand for other people at another time.
func (who Who) HasGroups() bool {
	return len(who.Lists) > 0 || slices.ContainsFunc(who.words(), isGroup)
}

// words returns the contacts, ids and groups in who, those of its teams included.
func (who Who) words() []string {
	named := who.People
	for _, team := range who.Teams {
		named = slices.Concat(named, team.Members)
	}
	return home.Words(named)
}

func isGroup(word string) bool { return strings.HasPrefix(word, home.GroupMark) }

// Address returns whom who stands for.
func (a *Account) Address(who Who) (to sender.Addressees, err error) {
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

// Add adds recipients, or restores revoked ones, and returns a link for each name in who.Links: the existing link
// if it is still valid, and otherwise a new one.
func (a *Account) Add(ctx context.Context, id delivery.ID, who Who) ([]sender.Link, error) {
	to, err := a.Address(who)
	if err != nil {
		return nil, err
	}
	editor := a.Editor()
	editor.LinkTerms = who.LinkTerms()
	if editor.Grouped, err = a.grouped(who); err != nil {
		return nil, err
	}
	return editor.Add(ctx, id, to)
}

// grouped returns the people whom who names only through a group or a list.
func (a *Account) grouped(who Who) ([]identity.ID, error) {
	byName, err := a.Home.People(slices.DeleteFunc(who.words(), isGroup))
	if err != nil {
		return nil, err
	}
	all, err := a.Home.People(who.words(), who.Lists...)
	return slices.DeleteFunc(all, func(id identity.ID) bool { return slices.Contains(byName, id) }), err
}

// Revoke is [sender.Editor.Revoke] in the user's words. A name in People or Lists takes all that it means
// in the delivery: a contact, a link and a team. A team with no members, or with all that it has, stands for the
// team itself.
func (a *Account) Revoke(ctx context.Context, id delivery.ID, who Who) error {
	known, err := a.Read(ctx, id, "")
	if err != nil {
		return err
	}
	contacts, err := a.Home.Contacts()
	if err != nil {
		return err
	}
	ids, houses, err := a.revoked(known, contacts, who)
	if err != nil {
		return err
	}
	for _, name := range houses {
		ids = append(ids, houseKeys(known, name)...)
	}
	editor := a.Editor()
	editor.Houses = slices.DeleteFunc(houses, func(name string) bool { return houseKeys(known, name) == nil })
	for _, team := range who.Teams {
		name := norm.NFC.String(team.Name)
		stays := func(line record.Recipient) bool {
			return series.SameHouse(line.Team, name) && !line.Revoked && !slices.Contains(ids, line.ID)
		}
		if !slices.ContainsFunc(known.Recipients, stays) {
			editor.Houses = append(editor.Houses, name)
		}
	}
	if err := editor.Revoke(ctx, id, ids); err != nil {
		return err
	}
	for _, line := range known.Recipients {
		if contact, has := contacts[line.Link]; has && contact == line.Owner && slices.Contains(ids, line.ID) {
			a.Progress.Warn("your contact " + printable.Text(line.Link) + " is the key that used that link; if that was the wrong person, run `baton contact remove`")
		}
	}
	return nil
}

// revoked returns the people whom who names, and the names that may be those of links and teams.
func (a *Account) revoked(known *record.Record, contacts home.Contacts, who Who) (people []identity.ID, houses []string, _ error) {
	var words, exact []string // contacts and groups; those who are meant only as keys
	for word := range strings.SplitSeq(strings.Join(who.People, ","), ",") {
		word = norm.NFC.String(strings.TrimSpace(word))
		if _, err := identity.ParseID(word); err == nil {
			exact = append(exact, word)
		} else if len(houseKeys(known, word)) == 0 {
			words = append(words, word)
		} else {
			words = append(words, slices.DeleteFunc(contacts.Called(word), func(name string) bool { return len(known.Lines(contacts[name])) == 0 })...)
		}
		houses = append(houses, word)
	}
	byName := slices.Clone(who.Links)
	for _, team := range who.Teams {
		if exact = append(exact, team.Members...); len(team.Members) == 0 {
			byName = append(byName, team.Name)
		}
	}
	for _, name := range byName {
		if err := home.CheckName(name); err != nil {
			return nil, nil, err
		}
		if name = norm.NFC.String(name); len(houseKeys(known, name)) == 0 {
			return nil, nil, fault.Usage.Errorf("delivery %s has no link or team \"%s\"", known.ID.Short(), printable.Text(name))
		}
		houses = append(houses, name)
	}
	named, err := a.Home.People(words, who.Lists...)
	if err != nil {
		return nil, nil, err
	}
	names, err := a.namesIn(words, who.Lists)
	if err != nil {
		return nil, nil, err
	}
	keys, err := a.Home.People(exact)
	return slices.Concat(named, keys), append(houses, names...), err
}

// namesIn returns the names by which the groups among words, and the lists, hold their people. A person's other
// names may be those of other houses.
func (a *Account) namesIn(words, lists []string) (names []string, _ error) {
	book, err := a.Home.Book()
	if err != nil {
		return nil, err
	}
	for _, word := range words {
		if group, is := strings.CutPrefix(word, home.GroupMark); is {
			names = append(names, book.Groups[group]...)
		}
	}
	for _, list := range lists {
		listed, err := book.ReadList(list)
		if err != nil {
			return nil, err
		}
		for _, person := range listed {
			names = append(names, person.Contact)
		}
	}
	return names, nil
}

// houseKeys returns the keys that known names as the link or the team called name.
func houseKeys(known *record.Record, name string) (ids []identity.ID) {
	for _, line := range known.Recipients {
		if series.SameHouse(line.Link, name) || series.SameHouse(line.Team, name) {
			ids = append(ids, line.ID)
		}
	}
	return ids
}
