package record

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// Vacancy returns an id that is nobody's key. Before format 3, its revocation stands for [statement.Meant.OnlyPeople]
// in those of the Seq before. Commit 9f0f77b would count it as a person if it had the same Seq.
func Vacancy(team string) identity.ID { return identity.ID(digest.Sum("vacancy", []byte(team))) }

// WholeTeam returns an id that is nobody's key. Before format 3, its revocation stands for [statement.Meant.WholeTeam]
// in those of the same Seq. Their member is then not [Record.RevokedAlone], for commit 9f0f77b too.
func WholeTeam(team string) identity.ID { return identity.ID(digest.Sum("whole team", []byte(team))) }

// A meaning is what a revocation says of a link's or a team's house.
type meaning struct {
	house string
	statement.Meant
}

func (r *Record) noteMeaning(revocation *item, line *Recipient) {
	if meant := revocation.body.(statement.Revoke).Meant; meant != (statement.Meant{}) {
		if r.meanings == nil {
			r.meanings = map[int][]meaning{}
		}
		r.meanings[revocation.seq] = append(r.meanings[revocation.seq], meaning{cmp.Or(line.Link, line.Team), meant})
	}
}

func (r *Record) meansTeam(seq int) bool {
	return slices.ContainsFunc(r.meanings[seq], func(m meaning) bool { return m.WholeTeam })
}

func (r *Record) meansOnlyPeople(seq int, house string) bool {
	return slices.ContainsFunc(r.meanings[seq], func(m meaning) bool { return m.OnlyPeople && m.house == house }) ||
		slices.Contains(r.revoked[seq+1], Vacancy(house))
}

// TeamRevoked returns the Seq and the date of the latest revocation of a team itself: one that has left it with
// nobody, and has not meant only its people. The Seq is 0 if there is none. It needs the whole record.
func (r *Record) TeamRevoked(team string) (last int, _ time.Time) {
	members, emptied := map[identity.ID]bool{}, 0
	for _, line := range r.Recipients {
		if line.Team != team || line.Overruled {
			continue
		} else if !line.Revoked {
			return 0, time.Time{}
		}
		members[line.ID], emptied = true, max(emptied, line.RevokedAt)
	}
	return r.houseRevoked(team, members, emptied)
}

// LinkRevoked is like [Record.TeamRevoked], for the house of a link.
func (r *Record) LinkRevoked(link Recipient) (last int, _ time.Time) {
	if !link.Revoked {
		return 0, time.Time{}
	}
	return r.houseRevoked(link.Link, map[identity.ID]bool{link.ID: true}, link.RevokedAt)
}

func (r *Record) houseRevoked(house string, members map[identity.ID]bool, emptied int) (last int, _ time.Time) {
	for seq, keys := range r.revoked {
		if seq >= emptied && slices.ContainsFunc(keys, func(key identity.ID) bool { return members[key] }) && !r.meansOnlyPeople(seq, house) {
			last = max(last, seq)
		}
	}
	return last, r.revokedWhen[last]
}

// A seat is one person's place in a team.
type seat struct {
	team   string
	member identity.ID
}

// A fellowship reports whether the holder of a seat may see another naming for its team.
type fellowship func(reader seat, naming *item) bool

// teamGenerations returns the generations of its team in which each seat was held, and the generation of each
// naming. A generation ends once all its members are revoked, since the team's name may then be used for other
// people. items are in the order of compareItems.
func teamGenerations(items []*item) (map[seat][]int, map[*item]int) {
	generationOf := map[*item]int{}
	generations, current, seated := map[seat][]int{}, map[string]int{}, map[string]map[identity.ID]bool{}
	teamOf := map[identity.ID]string{}
	for _, it := range items {
		switch b := it.body.(type) {
		case statement.Recipients:
			if b.Team == "" {
				continue
			}
			if len(seated[b.Team]) == 0 {
				current[b.Team], seated[b.Team] = current[b.Team]+1, map[identity.ID]bool{}
			}
			taken := seat{b.Team, b.Named[0].ID}
			seated[b.Team][taken.member], teamOf[taken.member] = true, b.Team
			generations[taken], generationOf[it] = slices.Compact(append(generations[taken], current[b.Team])), current[b.Team]
		case statement.Revoke:
			delete(seated[teamOf[b.Revoked[0]]], b.Revoked[0])
		}
	}
	return generations, generationOf
}

// sameGeneration is the [fellowship] that shows a reader only the team's generations in which it had a seat. A
// teammate's seat in another generation would otherwise show without that generation's receipts.
func (p *parts) sameGeneration(reader seat, naming *item) bool {
	return slices.Contains(p.generations[reader], p.generationOf[naming])
}
