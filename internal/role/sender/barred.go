package sender

// This file says whom the revocations in a series keep out. Every command decides by it:
//
//   - Whoever is revoked in any version is barred, until that is undone there, or the sender adds them to another.
//   - A house is its name, be it a link or a team. Barring it bars whoever has used its link to any version.
//   - A team is barred only by its name, and not by revoking its people.
//   - Revoking a link's owner bars the house, unless a later version has given it other members.
//   - A link of another house lets nobody back.

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/series"
)

// A revocation names one revoked line of a record. The line has another if it is added and revoked again.
type revocation struct {
	Delivery delivery.ID
	Key      identity.ID
	Seq      int
}

// An entry is a recipient's line, with the version that it is in.
type entry struct {
	record.Recipient
	in *record.Record
}

func (n entry) revocation() revocation { return revocation{n.in.ID, n.ID, n.RevokedAt} }

// ofHouse returns the revocation that bars a revoked entry's link or team, and its date. It is zero if there is none.
func (n entry) ofHouse() (revocation, time.Time) {
	if n.Link != "" {
		if seq, date := n.in.LinkRevoked(n.Recipient); seq > 0 {
			return n.revocation(), date
		}
	} else if n.Team != "" {
		if seq, date := n.in.TeamRevoked(n.Team); seq > 0 {
			return revocation{n.in.ID, record.Vacancy(n.Team), seq}, date
		}
	}
	return revocation{}, time.Time{}
}

// revocations returns those of a revoked entry and of its house.
func (n entry) revocations() []revocation {
	house, _ := n.ofHouse()
	return []revocation{n.revocation(), house}
}

// house returns the name of the entry's link or team, or "".
func (n entry) house() string { return cmp.Or(n.Link, n.Team) }

// outranks reports whether n, which stands, is the later word.
func (n entry) outranks(revoked entry) bool {
	return n.in == revoked.in || n.addedAfter(revoked.LastRevoked())
}

// addedAfter reports whether the sender has added n since a revocation. Two records have no order but their edits'
// dates, which come from the record nodes' clocks.
func (n entry) addedAfter(revoked time.Time) bool {
	return n.NamedAt() > recipientsSeq && n.AddedBy == identity.ID{} && n.Added().After(revoked)
}

func (all Series) entries() (standing, revoked []entry) {
	for _, version := range all {
		for _, line := range version.Recipients {
			if !line.Revoked {
				standing = append(standing, entry{line, version})
			} else if !line.Overruled {
				revoked = append(revoked, entry{line, version})
			}
		}
	}
	return standing, revoked
}

func (all Series) revocations() (made []revocation) {
	_, revoked := all.entries()
	for _, n := range revoked {
		made = append(made, n.revocations()...)
	}
	return made
}

// inForce returns the revocations that still bar someone. One that is lifted keeps its name if it is made again.
func (all Series) inForce() (holding []revocation) {
	for _, b := range all.bars() {
		by := b.revocation()
		if b.person == (identity.ID{}) {
			by, _ = b.ofHouse()
		}
		holding = append(holding, by)
	}
	return slices.Compact(holding)
}

// A bar is a revoked entry that still keeps out a person or, if that is zero, the entry's house.
type bar struct {
	entry
	person identity.ID
}

// bars returns those of the series, but none for the revocations in ignored.
func (all Series) bars(ignored ...revocation) (bars []bar) {
	standing, revoked := all.entries()
	ofPerson, ofHouse := map[identity.ID][]entry{}, map[string][]entry{}
	for _, n := range standing {
		who, house := n.Signer(), series.HouseKey(n.house())
		ofPerson[who], ofHouse[house] = append(ofPerson[who], n), append(ofHouse[house], n)
	}
	for _, r := range revoked {
		var people []identity.ID
		if !slices.Contains(ignored, r.revocation()) {
			people = append(people, r.Signer())
		}
		house, date := r.ofHouse()
		reopens := func(n entry) bool {
			return n.in == r.in && (n.house() == r.house() || n.NamedAt() > r.RevokedAt) || n.addedAfter(date)
		}
		if house != (revocation{}) && !slices.Contains(ignored, house) && !slices.ContainsFunc(ofHouse[series.HouseKey(r.house())], reopens) {
			bars = append(bars, bar{entry: r})
			people = append(people, all.ownersOf(r.house())...)
		}
		letsBack := func(n entry) bool { return n.outranks(r) && (n.Link == "" || series.SameHouse(n.Link, r.house())) }
		for _, who := range people {
			if who != (identity.ID{}) && !slices.ContainsFunc(ofPerson[who], letsBack) {
				bars = append(bars, bar{r, who})
			}
		}
	}
	return bars
}

// vacancies returns the [record.Vacancy] of each team that has nobody left in known once keys are revoked, unless
// the team itself is meant, and that of each link whose house goes on.
func (e Editor) vacancies(known *record.Record, keys []identity.ID) (ids []identity.ID) {
	seen := map[string]bool{"": true}
	for _, key := range keys {
		line, _ := known.Line(key)
		stays := func(other record.Recipient) bool { return other.Team == line.Team && spared(keys)(other) }
		if !seen[line.Team] && !hasHouse(e.Houses, line.Team) && !slices.ContainsFunc(known.Recipients, stays) {
			ids = append(ids, record.Vacancy(line.Team))
		}
		seen[line.Team] = true
		if hasHouse(e.staffed, line.Link) && !seen[line.Link] {
			ids, seen[line.Link] = append(ids, record.Vacancy(line.Link)), true
		}
	}
	return ids
}

// wholeTeam returns the [record.WholeTeam] to revoke with keys, if they are one person who goes because the team does.
func (e Editor) wholeTeam(known *record.Record, keys []identity.ID) []identity.ID {
	if !known.OnePerson(keys) {
		return nil
	}
	for _, key := range keys {
		if line, _ := known.Line(key); hasHouse(e.byName, line.Team) {
			return []identity.ID{record.WholeTeam(line.Team)}
		}
	}
	return nil
}

// teamsByName returns the barred teams, but none that is barred only through a person.
func teamsByName(bars []bar) (teams []string) {
	for _, b := range bars {
		if b.person == (identity.ID{}) && b.Team != "" && !b.in.RevokedAlone(b.ID) {
			teams = append(teams, b.Team)
		}
	}
	return teams
}

// staffedHouses returns the houses that go on when these people are revoked in known: the user has not named them,
// and later versions have other members for them.
func (e Editor) staffedHouses(all Series, known *record.Record, people []identity.ID) (houses []string) {
	later, _ := all.only(func(version *record.Record) bool { return version.Number() > known.Number() }).entries()
	every, _ := all.entries()
	for _, who := range people {
		for _, line := range known.Lines(who) {
			house := entry{Recipient: line}.house()
			if house == "" || line.Signer() != who || hasHouse(e.Houses, house) {
				continue
			}
			gone := slices.Concat(people, all.ownersOf(house))
			isMember := func(n entry) bool { return series.SameHouse(n.Team, house) && !slices.Contains(gone, n.ID) }
			// The leaver may be the one who has that link.
			isUnusedLink := func(n entry) bool { return series.SameHouse(n.Link, house) && n.Owner == identity.ID{} }
			if slices.ContainsFunc(later, isMember) && !slices.ContainsFunc(every, isUnusedLink) {
				houses = append(houses, house)
			}
		}
	}
	return houses
}

// linkHouses returns the teams that keys leave with nobody, and that stand for a link which one of keys has used.
// Revoking a link's owner revokes the house, whichever version it is done in, unless the house is staffed.
func (e Editor) linkHouses(all Series, known *record.Record, keys []identity.ID) (houses []string) {
	emptied := e.vacancies(known, keys)
	for _, key := range keys {
		line, _ := known.Line(key)
		if slices.Contains(emptied, record.Vacancy(line.Team)) && slices.Contains(all.ownersOf(line.Team), key) && !hasHouse(e.staffed, line.Team) {
			houses = append(houses, line.Team)
		}
	}
	return houses
}

// isYetToBar reports whether the house of a line is meant, and known has revoked at most its people.
func (e Editor) isYetToBar(known *record.Record, line record.Recipient) bool {
	n := entry{line, known}
	if !hasHouse(e.Houses, n.house()) {
		return false
	}
	by, _ := n.ofHouse()
	return by == revocation{}
}

// ownersOf returns the people who have some version only by the link of a house.
func (all Series) ownersOf(house string) (owners []identity.ID) {
	for _, version := range all {
		for _, line := range version.Recipients {
			if !series.SameHouse(line.Link, house) || line.Owner == (identity.ID{}) {
				continue
			} else if _, named := version.Line(line.Owner); !named {
				owners = append(owners, line.Owner)
			}
		}
	}
	return owners
}

// barred returns whom [Series.bars] keep out: the people as To, and the houses as Links.
func (all Series) barred(ignored ...revocation) (out Addressees) {
	for _, b := range all.bars(ignored...) {
		if b.person == (identity.ID{}) {
			out.Links = append(out.Links, b.house())
		} else {
			out.To = append(out.To, b.person)
		}
	}
	slices.SortFunc(out.To, identity.Compare)
	slices.Sort(out.Links)
	return Addressees{To: slices.Compact(out.To), Links: slices.Compact(out.Links)}
}

// withTeam reports whether the person was revoked together with all that was left of a team.
func (b bar) withTeam(name string) bool {
	outlasts := func(other record.Recipient) bool {
		return other.Team == name && !other.Overruled && (!other.Revoked || other.RevokedAt > b.RevokedAt)
	}
	return b.Team == name && b.ID == b.person && !b.in.RevokedAlone(b.ID) && !slices.ContainsFunc(b.in.Recipients, outlasts)
}

func hasHouse(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return series.SameHouse(name, other) })
}

// within returns the addressees in a who are among the people in barred.To, or belong to a house in barred.Links.
func (a Addressees) within(barred Addressees) (hit Addressees) {
	for _, p := range a.people() {
		if slices.Contains(barred.To, p.id) || hasHouse(barred.Links, p.team) {
			hit.add(p)
		}
	}
	hit.Links = a.among(barred).Links
	return hit
}

// namesIn is [Addressees.among], and also returns as Links the names of the teams in a that are barred.
func (a Addressees) namesIn(barred Addressees) Addressees {
	named := a.among(barred)
	for _, team := range a.Teams {
		if hasHouse(barred.Links, team.Name) {
			named.Links = append(named.Links, team.Name)
		}
	}
	return named
}

// keysIn returns the keys of known's standing lines for the people in a.To and the houses in a.Links.
func (a Addressees) keysIn(known *record.Record) (keys []identity.ID) {
	for _, line := range known.Recipients {
		isOfPerson := line.Signer() != identity.ID{} && slices.Contains(a.To, line.Signer()) // an unused link is nobody's
		if !line.Revoked && (isOfPerson || hasHouse(a.Links, cmp.Or(line.Link, line.Team))) {
			keys = append(keys, line.ID)
		}
	}
	return keys
}

// AddedBy returns the people and the unused links in known who owe their place to a deputy. A new version's recipients are named with
// the sender's key, so those whom the deputy added to an earlier version count too, unless the sender has added
// them to known, or began it when she was no deputy any more. In that case known has not appointed her.
func (all Series) AddedBy(deputy identity.ID, known *record.Record) (added []identity.ID) {
	var hers Addressees
	for _, version := range all {
		for _, line := range version.Recipients {
			if line.AddedBy == deputy && version.Number() < known.Number() && known.Appointed(deputy) {
				hers.To, hers.Links = append(hers.To, line.Signer()), append(hers.Links, line.Link)
			}
		}
	}
	heirs := hers.keysIn(known)
	for _, line := range known.Recipients {
		if !line.Revoked && (line.AddedBy == deputy || slices.Contains(heirs, line.ID) && line.NamedAt() == recipientsSeq) {
			added = append(added, cmp.Or(line.Owner, line.ID))
		}
	}
	return added
}
