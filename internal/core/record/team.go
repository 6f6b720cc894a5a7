package record

import (
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// A seat is one person's place in a team.
type seat struct {
	team   string
	member identity.ID
}

// A fellowship reports whether two who have had a team's name may see each other.
type fellowship func(team string, a, b identity.ID) bool

// teamTerms returns in which terms of its team each seat was taken. A term ends once all its members
// are revoked, since the name may then go to another house. items are in the order of compareItems.
func teamTerms(items []*item) map[seat][]int {
	terms, current, seated := map[seat][]int{}, map[string]int{}, map[string]map[identity.ID]bool{}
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
			terms[taken] = slices.Compact(append(terms[taken], current[b.Team]))
		case statement.Revoke:
			delete(seated[teamOf[b.Revoked[0]]], b.Revoked[0])
		}
	}
	return terms
}

// sameTerm is the [fellowship] of those who have shared a term.
func (p *parts) sameTerm(team string, a, b identity.ID) bool {
	return slices.ContainsFunc(p.terms[seat{team, a}], func(term int) bool { return slices.Contains(p.terms[seat{team, b}], term) })
}
