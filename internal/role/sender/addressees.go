package sender

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/series"
	"baton/internal/core/statement"
	"baton/internal/home"
)

// Addressees are the recipients of a delivery: single users, teams and share links.
type Addressees struct {
	To    []identity.ID
	Teams []Team
	Links []string // the names of share links, for people who have not joined the network
}

// A Team is a group that counts as one recipient. Any one member signs for it.
type Team struct {
	Name    string
	Members []identity.ID
}

// A person is someone who is named by id, alone or for a team.
type person struct {
	id   identity.ID
	team string
}

func (a Addressees) people() (people []person) {
	for _, id := range a.To {
		people = append(people, person{id: id})
	}
	for _, team := range a.Teams {
		for _, id := range team.Members {
			people = append(people, person{id, team.Name})
		}
	}
	return people
}

func (a Addressees) ids() (ids []identity.ID) {
	for _, p := range a.people() {
		ids = append(ids, p.id)
	}
	return ids
}

// Distinct returns a without duplicates, or an error if a is not a valid set of recipients.
func (a Addressees) Distinct() (d Addressees, _ error) {
	groups := map[identity.ID]string{}
	for _, team := range a.Teams {
		if len(team.Members) == 0 {
			return d, fault.Usage.Errorf("the team \"%s\" has no members", printable.Text(team.Name))
		} else if err := home.CheckName(team.Name); err != nil {
			return d, err
		}
	}
	for _, p := range a.people() {
		if p.team = norm.NFC.String(p.team); d.teamAt(p.team) >= 0 {
			p.team = d.Teams[d.teamAt(p.team)].Name
		}
		if team, seen := groups[p.id]; seen && team != p.team {
			return d, errNamedTwice(p, team)
		} else if groups[p.id] = p.team; !seen {
			d.add(p)
		}
	}
	for _, name := range a.Links {
		if err := home.CheckName(name); err != nil {
			return d, err
		}
		if name = norm.NFC.String(name); d.teamAt(name) >= 0 {
			return d, oneName(name)
		} else if !hasHouse(d.Links, name) {
			d.Links = append(d.Links, name)
		}
	}
	if count := len(groups) + len(d.Links); count == 0 || count > statement.MaxRecipients {
		return d, fault.Usage.Errorf("%d recipients were named; 1 to %d are possible", count, statement.MaxRecipients)
	}
	return d, nil
}

func (a Addressees) empty() bool { return len(a.To)+len(a.Teams)+len(a.Links) == 0 }

func (a Addressees) teamAt(name string) int {
	return slices.IndexFunc(a.Teams, func(team Team) bool { return series.SameHouse(team.Name, name) })
}

func (a Addressees) hasHouse(name string) bool { return a.teamAt(name) >= 0 || hasHouse(a.Links, name) }

// spelledAs returns a with the names that known has for its links and teams. A link's key derives from its name, so
// other capitals would otherwise make a second link, without the first one's protections.
func (a Addressees) spelledAs(known *record.Record) Addressees {
	spell := func(typed string, nameOf func(record.Recipient) string) string {
		name, best := typed, 0
		for _, line := range known.Recipients {
			rank := 1 // earlier releases let a delivery have one house in several spellings
			if nameOf(line) == typed {
				rank++
			}
			if !line.Revoked {
				rank += 2
			}
			if rank > best && series.SameHouse(nameOf(line), typed) {
				name, best = nameOf(line), rank
			}
		}
		return name
	}
	a.Teams, a.Links = slices.Clone(a.Teams), slices.Clone(a.Links)
	for i, team := range a.Teams {
		a.Teams[i].Name = spell(team.Name, func(line record.Recipient) string { return line.Team })
	}
	for i, name := range a.Links {
		a.Links[i] = spell(name, func(line record.Recipient) string {
			if line.Revoked { // the house gets a new link anyway
				return ""
			}
			return line.Link
		})
	}
	return a
}

func (a *Addressees) add(p person) {
	switch at := a.teamAt(p.team); {
	case p.team == "":
		a.To = append(a.To, p.id)
	case at < 0:
		a.Teams = append(a.Teams, Team{p.team, []identity.ID{p.id}})
	default:
		a.Teams[at].Members = append(a.Teams[at].Members, p.id)
	}
}

// errNamedTwice is the error for a person who is named in two teams, or in a team and alone. Each of the two
// recipients would see what the other has signed.
func errNamedTwice(p person, otherTeam string) error {
	as := func(team string) string {
		if team == "" {
			return "alone"
		}
		return `for the team "` + printable.Text(team) + `"`
	}
	return fault.Usage.Errorf("%s is named %s and %s; in one delivery, a person signs for one house", p.id, as(otherTeam), as(p.team))
}

func oneName(name string) error {
	return fault.Usage.Errorf("\"%s\" is the name of a team and of a link", printable.Text(name))
}

// missing returns the addressees in a that the record known, which may be nil, has never named. With again set, it
// also returns those that the record has revoked.
func (a Addressees) missing(known *record.Record, again bool) (m Addressees) {
	if known == nil {
		return a
	}
	stands := func(line record.Recipient) bool { return !again || !line.Revoked }
	for _, p := range a.people() {
		if !slices.ContainsFunc(known.Lines(p.id), func(line record.Recipient) bool { return line.ID == p.id && stands(line) }) {
			m.add(p)
		}
	}
	for _, name := range a.Links {
		if !slices.ContainsFunc(linksOf(known, name), stands) {
			m.Links = append(m.Links, name)
		}
	}
	return m
}

// without returns a, minus the addressees that others has too. A person counts as the same only in the same team.
func (a Addressees) without(others Addressees) (rest Addressees) {
	people := others.people()
	for _, p := range a.people() {
		if !slices.Contains(people, p) {
			rest.add(p)
		}
	}
	rest.Links = slices.DeleteFunc(slices.Clone(a.Links), func(name string) bool { return slices.Contains(others.Links, name) })
	return rest
}

// revokedIn returns the addressees in a that the record known, which may be nil, has revoked.
func (a Addressees) revokedIn(known *record.Record) Addressees {
	return a.missing(known, true).without(a.missing(known, false))
}

// among returns the people in a, of whatever team, that others.To names, and the links in a that others.Links names.
func (a Addressees) among(others Addressees) (both Addressees) {
	for _, p := range a.people() {
		if slices.Contains(others.To, p.id) {
			both.To = append(both.To, p.id)
		}
	}
	both.Links = slices.DeleteFunc(slices.Clone(a.Links), func(name string) bool { return !hasHouse(others.Links, name) })
	return both
}

// addresseesOf returns the recipients in a record that are not revoked.
func addresseesOf(known *record.Record) (all Addressees) {
	for _, line := range known.Recipients {
		switch {
		case line.Revoked:
		case line.Link != "":
			all.Links = append(all.Links, line.Link)
		default:
			all.add(person{line.ID, line.Team})
		}
	}
	return all
}

// describe names a's people and links in the user's words.
func (a Addressees) describe(h *home.Home) string {
	contacts, _ := h.Contacts() // without contacts, ids will do
	var names []string
	for _, p := range a.people() {
		names = append(names, cmp.Or(contacts.NameOf(p.id), p.id.String()))
	}
	for _, name := range a.Links {
		if len(contacts.Called(name)) > 0 {
			name = "the link or team " + name
		}
		names = append(names, name)
	}
	return printable.Text(strings.Join(names, ", "))
}

// with returns a and others together. Someone may then be in two teams, or in a team and alone.
func (a Addressees) with(others Addressees) (all Addressees) {
	others = others.without(a)
	for _, p := range append(a.people(), others.people()...) {
		all.add(p)
	}
	all.Links = slices.Concat(a.Links, others.Links)
	return all
}

// except returns a without the people, of whatever team, that others.To names, and without the links in others.Links.
func (a Addressees) except(others Addressees) (rest Addressees) {
	for _, p := range a.people() {
		if !slices.Contains(others.To, p.id) {
			rest.add(p)
		}
	}
	rest.Links = a.without(Addressees{Links: others.Links}).Links
	return rest
}

// namedIn returns the people and the houses in a for which known has a line, revoked or not.
func (a Addressees) namedIn(known *record.Record) Addressees {
	var named Addressees
	for _, line := range known.Recipients {
		named.To, named.Links = append(named.To, line.Signer()), append(named.Links, line.Link, line.Team)
	}
	return a.among(named)
}

// absentFrom returns the people and the houses in a for which known has no line.
func (a Addressees) absentFrom(known *record.Record) Addressees { return a.except(a.namedIn(known)) }

// lackedBy returns the people and the houses in a that known does not name, or has revoked.
func (a Addressees) lackedBy(known *record.Record) Addressees {
	return a.except(a.namedIn(known).except(Series{known}.barred()))
}

// fits returns why a can't be added to the record known, or nil.
func (a Addressees) fits(known *record.Record) error {
	if known.Admitted.Format == statement.Format1 && len(a.Teams)+len(a.Links) > 0 {
		return tooLate(fault.Usage.Errorf("delivery %s is of format 1, which has no teams or links", known.ID.Short()))
	}
	total := len(known.Recipients) + len(a.missing(known, false).people()) + len(a.missing(known, true).Links)
	if total > statement.MaxRecipients {
		return fault.Usage.Errorf("that would make %d recipients; the limit is %d", total, statement.MaxRecipients)
	}
	teams := map[identity.ID]string{}
	for _, line := range known.Recipients {
		if !line.Revoked && (a.teamAt(line.Link) >= 0 || hasHouse(a.Links, line.Team)) {
			return oneName(line.Link + line.Team)
		}
		teams[line.ID] = line.Team
	}
	for _, p := range a.people() {
		if team, named := teams[p.id]; named && team != p.team {
			return errNamedTwice(p, team)
		}
	}
	return nil
}
