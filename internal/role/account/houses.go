package account

import (
	"cmp"
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
)

// houses returns a line for each of r's people, links and teams.
func (v Viewer) houses(r *record.Record) []Recipient {
	houses, teams := make([]Recipient, 0, len(r.Recipients)), map[string]int{}
	for _, named := range r.Recipients {
		line := v.line(r, named)
		switch at, known := teams[named.Team]; {
		case named.Team == "":
			houses = append(houses, line)
		case known:
			houses[at].Team = append(houses[at].Team, line)
		default:
			teams[named.Team], houses = len(houses), append(houses, Recipient{Name: named.Team, Team: []Recipient{line}})
		}
	}
	for _, at := range teams {
		houses[at] = teamLine(houses[at].Name, houses[at].Team)
	}
	return houses
}

func (v Viewer) line(r *record.Record, named record.Recipient) Recipient {
	line := Recipient{
		ID: cmp.Or(named.Owner, named.ID), Name: cmp.Or(named.Link, v.Contacts.NameOf(named.ID)), Member: named.Member,
		Link: named.Link != "", Owner: named.Owner, Page: named.Page, Browser: named.Browser, State: named.State, Standing: standingOf(named), Percent: 100 * named.Step / statement.ProgressSteps,
		Collected: named.Collected, Time: named.Time, Revoked: named.Revoked, RevokedAt: named.RevokedWhen, Added: named.Added(), LinkLapses: r.LinkLapses(named),
		AddedBy: v.deputyParty(r, named.AddedBy), RevokedBy: v.deputyParty(r, named.RevokedBy),
	}
	line.HasPart = named.State == record.Receiving && named.Finished
	line.Paused = named.State == record.Receiving && named.Paused
	if named.State == record.Failed {
		line.Reason, line.ReasonText = named.Failure, named.Failure.Explain()
	}
	if signedForAnother(r, named) {
		line.State, line.Time, line.Percent = record.Revoked, named.RevokedWhen, 0
	}
	return line
}

// signedForAnother reports whether the receipt on a revoked line belongs to a line of the same key that has
// outlasted it, such as a reissued link. The record puts a key's one receipt on all of its lines.
func signedForAnother(r *record.Record, line record.Recipient) bool {
	return line.Revoked && line.State == record.Complete && slices.ContainsFunc(r.Lines(line.Signer()), func(other record.Recipient) bool {
		return !other.Revoked || other.RevokedAt > line.RevokedAt
	})
}

// teamLine gives a team the line of the member who is furthest: the first to sign, if any has. A revoked member
// stands for the team only if all members are revoked.
func teamLine(name string, members []Recipient) Recipient {
	order := []record.RecipientState{record.Complete, record.Receiving, record.Failed, record.Waiting, record.Revoked}
	rank := func(r Recipient) int { return slices.Index(order, r.Standing) }
	line := slices.MinFunc(members, func(a, b Recipient) int {
		return cmp.Or(rank(a)-rank(b), b.Percent-a.Percent, a.Time.Compare(b.Time))
	})
	if line.Name, line.Team = name, members; line.State == record.Waiting {
		line.Member = ""
	}
	if line.Revoked { // the team is out since its last member is
		last := slices.MaxFunc(members, func(a, b Recipient) int { return a.RevokedAt.Compare(b.RevokedAt) })
		line.RevokedAt, line.RevokedBy = last.RevokedAt, last.RevokedBy
	}
	line.Collected = slices.ContainsFunc(members, func(r Recipient) bool { return r.Collected })
	line.Withdrawn = line.Standing != record.Complete && line.Standing != record.Revoked &&
		!slices.ContainsFunc(members, func(r Recipient) bool { return !r.Withdrawn && !r.Revoked })
	return line
}

// Used reports whether r is a link that has an owner.
func (r Recipient) Used() bool { return r.Owner != identity.ID{} }

// eachPerson calls change for every line that is one key's, those in teams included.
func (s Status) eachPerson(change func(*Recipient)) {
	for i := range s.Recipients {
		house := &s.Recipients[i]
		if house.Team == nil {
			change(house)
			continue
		}
		for j := range house.Team {
			change(&house.Team[j])
		}
		*house = teamLine(house.Name, house.Team)
	}
}
