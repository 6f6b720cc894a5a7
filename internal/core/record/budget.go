package record

import (
	"cmp"
	"fmt"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// budgets bounds what a node votes for in one delivery, and so the size of its
// record. Recipients and Revoke count by the ids that they list.
var budgets = map[signed.Kind]int{
	kindRecipients:   2 * statement.MaxRecipients,
	kindRevoke:       4 * statement.MaxRecipients,
	kindAppointment:  256,
	kindSeal:         64,
	kindLoan:         256,
	kindVersion:      8,
	kindReplacement:  64,
	kindCertificate:  64,
	kindTerms:        256,
	kindAmendment:    256,
	kindCancellation: 64,
}

// The most bytes in the body of a statement that a node votes for. Invite keys choose the
// names and invites in these, and honest ones stay a quarter below.
const (
	maxNamingBytes = 1536 // for each recipient
	maxClaimBytes  = 2816
)

// cost returns how much the item takes of the budget for its kind.
func (it *item) cost() int {
	switch b := it.body.(type) {
	case statement.Recipients:
		return len(b.Named)
	case statement.Revoke:
		return len(b.Revoked)
	default:
		return 1
	}
}

// A line is a named key, together with whether it is named as a link. A key that is named both as a person and as
// a link can bring two signers.
type line struct {
	key  identity.ID
	link bool
}

func (it *item) lines() (lines []line) {
	if b, ok := it.body.(statement.Recipients); ok {
		for _, r := range b.Named {
			lines = append(lines, line{r.ID, b.Link != ""})
		}
	}
	return lines
}

// A spending is how much of the budgets some statements use.
type spending struct {
	counted map[digest.Hash]bool
	spent   map[signed.Kind]int
	named   map[line]bool
}

func spendingOf(items []*item) spending {
	s := spending{map[digest.Hash]bool{}, map[signed.Kind]int{}, map[line]bool{}}
	for _, it := range items {
		s.add(it)
	}
	return s
}

func (s spending) add(it *item) {
	if !s.counted[it.hash] {
		s.counted[it.hash], s.spent[it.kind()] = true, s.spent[it.kind()]+it.cost()
		for _, l := range it.lines() {
			s.named[l] = true
		}
	}
}

// checkBudget checks that the item fits the budgets. A cancellation by a deputy or by an upload link's maker
// always fits, since the sender could otherwise use up the budget to prevent it.
func (s *Set) checkBudget(spent spending, it *item, lapsed int) error {
	if s.declines(it) {
		return nil
	}
	if s.Appointed(it.author) {
		return cmp.Or(spent.check(it, lapsed), spent.checkDeputysShare(it, lapsed))
	}
	return spent.check(it, lapsed)
}

// check returns an error if the item would exceed a budget. Each lapsed naming is counted as if it named a
// different recipient.
func (s spending) check(it *item, lapsed int) error {
	spent, fresh := s.spent[it.kind()]+lapsed, map[line]bool{}
	if !s.counted[it.hash] {
		spent += it.cost()
	}
	for _, l := range it.lines() {
		if !s.named[l] {
			fresh[l] = true
		}
	}
	switch naming := it.kind() == kindRecipients; {
	case (naming || it.kind() == kindAppointment) && len(it.Statement.Body) > maxNamingBytes*it.cost():
		return fmt.Errorf("%w: the names and the invite in a naming are too long", ErrConflict)
	case naming && len(s.named)+len(fresh)+lapsed > statement.MaxRecipients:
		return fmt.Errorf("%w: a delivery has at most %d recipients", ErrConflict, statement.MaxRecipients)
	case spent > budgets[it.kind()]:
		return fmt.Errorf("%w: the delivery has used up its %d %s entries", ErrConflict, budgets[it.kind()], it.kind())
	}
	return nil
}
