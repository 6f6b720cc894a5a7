package record

import (
	"fmt"
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/statement"
)

// This file has the rules for deputies within one delivery. A set takes the edits of anyone whom
// its sender has ever appointed, if a quorum has voted for them, so sets still merge in any order.
// The record nodes stop voting for a deputy who is removed: see deputation.go.

// maxDeputySeq is the highest Seq that a deputy may use, so that the sender can outrank whatever she signs.
const maxDeputySeq = MaxSeq / 2

// A Deputy is someone whom the sender has appointed to a delivery. She may have been removed since.
type Deputy struct {
	statement.Recipient
	Member string       // the name under which the network admitted her, or ""
	From   network.Name // the sender's name
	Since  time.Time    // the date of her latest appointment
}

// HasKey reports whether hash names one of the keys that are wrapped for d.
func (d Deputy) HasKey(hash digest.Hash) bool { return hash == d.PackageKey || hash == d.ListingKey }

// Deputy returns the appointment of id, if it has one.
func (r *Record) Deputy(id identity.ID) (Deputy, bool) {
	at := slices.IndexFunc(r.Deputies, func(d Deputy) bool { return d.ID == id })
	if at < 0 {
		return Deputy{}, false
	}
	return r.Deputies[at], true
}

// Appointed reports whether id is one of r's deputies.
func (r *Record) Appointed(id identity.ID) bool {
	_, appointed := r.Deputy(id)
	return appointed
}

// ShownToDeputy reports whether reader was a deputy at the time when she read r. A former deputy is shown at most a slice.
func (r *Record) ShownToDeputy(reader identity.ID) bool {
	return r.Slice == identity.ID{} && r.Appointed(reader)
}

// Appointed reports whether s has an appointment of id.
func (s *Set) Appointed(id identity.ID) bool { return s.outline.deputies[id] }

// Deputy is like [Record.Deputy].
func (s *Set) Deputy(id identity.ID) (Deputy, bool) { return s.frame().blank.Deputy(id) }

// Deputies returns all whom s appoints.
func (s *Set) Deputies() []Deputy { return s.frame().blank.Deputies }

// OnlyAppointed reports whether id is a party to s as a deputy, and not also as a recipient.
func (s *Set) OnlyAppointed(id identity.ID) bool { return s.Appointed(id) && !s.outline.named[id] }

func (r *Record) appoint(b statement.Appointment) {
	r.SenderName = b.From.Text
	if at := slices.IndexFunc(r.Deputies, func(d Deputy) bool { return d.ID == b.Deputy.ID }); at >= 0 {
		r.Deputies[at].Since = latest(r.Deputies[at].Since, Claimed(b.Time))
	} else {
		r.Deputies = append(r.Deputies, Deputy{b.Deputy, nameIn(b.Member), b.From, Claimed(b.Time)})
	}
}

// deputyBehind returns the item's author if that is a deputy, and otherwise zero.
func (r *Record) deputyBehind(it *item) identity.ID {
	deputy, _ := r.Deputy(it.author)
	return deputy.ID
}

// checkEditor checks that the item's author may sign a statement that is normally the sender's.
func (s *Set) checkEditor(it *item) error {
	appointment, appoints := it.body.(statement.Appointment)
	switch {
	case appoints && appointment.Deputy.ID == s.admitted.Sender:
		return fault.Integrity.Errorf("a sender can't be its own deputy")
	case it.author == s.admitted.Sender, s.declines(it):
		return nil
	case s.Appointed(it.author) && s.admitted.DeputyMaySign(it.body) && it.seq <= maxDeputySeq:
		return nil
	}
	return fault.Integrity.Errorf("only the sender may sign a %s statement", it.kind())
}

// checkDeputysShare reserves the last quarter of each budget for the sender, so that the sender can always revoke everyone.
func (s spending) checkDeputysShare(it *item, lapsed int) error {
	if !s.counted[it.hash] && s.spent[it.kind()]+lapsed+it.cost() > budgets[it.kind()]*3/4 {
		return fmt.Errorf("%w: the delivery's remaining %s entries are kept for its sender", ErrConflict, it.kind())
	}
	return nil
}

// withAppointments returns the items of a slice, and the appointments of the deputies who have signed some of
// them. So a recipient learns only of deputies who have done something that concerns it.
func (s *Set) withAppointments(items []*item) []*item {
	all := slices.Clip(items)
	for deputy, appointments := range s.frame().appointments {
		if slices.ContainsFunc(items, func(it *item) bool { return it.author == deputy && isProposed(it.kind()) }) {
			all = append(all, appointments...)
		}
	}
	return all
}
