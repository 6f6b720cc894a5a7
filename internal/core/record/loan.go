package record

// A loan is a promise like an added recipient, so release.go's rules for a race with a release hold for it too.
// A delivery that is lent still ends for its own recipients: by a cancellation, or by a quorum's expiries.

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

var (
	kindLoan   = statement.Loan{}.Kind()
	kindExpiry = statement.Expiry{}.Kind()
)

// Ended reports whether the delivery accepts no more recipients or changes of terms. Its data may still be lent.
func (r *Record) Ended() bool { return r.Release != nil || r.Cancelled || r.lapsed }

// OnlyLent reports whether the delivery has ended, and its data stays only for a later version.
func (r *Record) OnlyLent() bool { return r.Ended() && r.Release == nil && len(r.LentTo) > 0 }

// Lineage returns the lineage that [Set.Record] would, at a cost that does not depend on the number of recipients.
func (s *Set) Lineage() Lineage { return s.frame().blank.Lineage }

// Borrowers returns the patches to which the delivery is lent, or may be by an open proposal.
func (rs ReplicaState) Borrowers() []delivery.ID {
	ids := slices.Clip(rs.Set.Lineage().LentTo)
	for _, p := range rs.Open {
		if loan, err := signed.Decode[statement.Loan](p.Statement); err == nil {
			ids = append(ids, loan.To)
		}
	}
	return ids
}

// lent reports whether a loan holds back the release. A release that an earlier epoch decided stays valid.
func (rs ReplicaState) lent() bool {
	return slices.ContainsFunc(rs.Borrowers(), func(id delivery.ID) bool { return !slices.Contains(rs.Repaid, id) }) && rs.Set.head().Release == nil
}

// tooLateFor reports whether the delivery is too near its end for the node to vote for the item. r is the
// delivery's [Set.head].
func (rs ReplicaState) tooLateFor(it *item, r *Record) bool {
	switch it.kind() {
	case kindReplacement, kindAppointment: // neither promises data, and a later version may need both
		return false
	case kindCancellation: // a cancellation promises nothing, and may let the other nodes release
		return r.Release != nil
	}
	if it.servesBorrowers(r.Lineage) {
		return r.Release != nil || rs.Ending()
	}
	frees := it.kind() == kindRevoke && !rs.Set.promises(it) // such a revocation promises nothing either
	return r.Ended() || !frees && (rs.Ending() || rs.Set.hasExpiry(rs.Node, anyEpoch))
}

// servesBorrowers reports whether the item is of use even if a lender has ended for its own recipients: what is kept for
// one patch can be kept for the next, and can be moved for them.
func (it *item) servesBorrowers(l Lineage) bool {
	return it.kind() == kindLoan || it.onlyWidens() && len(l.LentTo) > 0
}

// Expiring reports whether the node should sign its [statement.Expiry] at now.
func (rs ReplicaState) Expiring(now time.Duration) bool {
	if len(rs.Set.Lineage().LentTo) == 0 || !rs.lent() || rs.Set.head().Ended() || rs.Expired() {
		return false
	}
	at, _ := rs.Lapse(now).deadline()
	return at <= now
}

// Expire returns rs with the node's signed [statement.Expiry] added, if that is due.
func (rs ReplicaState) Expire(key *identity.Key, now time.Duration) ReplicaState {
	if !rs.Expiring(now) {
		return rs
	}
	return rs.Merge(rs.Set.signedHere(signed.Sign(key, rs.Set.net.ID, statement.Expiry{Delivery: rs.Set.id, Epoch: rs.Epoch})), now)
}

// Expired reports whether the node has signed its [statement.Expiry] in rs.Epoch.
func (rs ReplicaState) Expired() bool {
	return rs.Set.hasExpiry(rs.Node, func(in statement.Epoch) bool { return in == rs.Epoch })
}

// hasExpiry reports whether node has signed an expiry in an epoch that fits.
func (s *Set) hasExpiry(node identity.ID, fits func(statement.Epoch) bool) bool {
	return slices.ContainsFunc(s.frame().common, func(it *item) bool { return it.kind() == kindExpiry && it.author == node && fits(it.epoch) })
}

func anyEpoch(statement.Epoch) bool { return true }

// lapsed reports whether a quorum of one epoch has signed its expiry.
func (s *Set) lapsed() bool {
	votes := map[statement.Epoch]int{}
	return slices.ContainsFunc(s.frame().common, func(it *item) bool {
		if it.kind() != kindExpiry {
			return false
		}
		votes[it.epoch]++
		return votes[it.epoch] >= s.size(it.epoch).Quorum()
	})
}

// WithBorrowers returns the record from which to compute [Record.Readers] for a delivery that is lent to these
// patches. A key is served if the delivery or any patch serves it. A delivery that has ended serves nobody.
func (r *Record) WithBorrowers(patches []*Record) *Record {
	all := *r
	all.Recipients = nil
	var barred []Recipient
	for _, one := range append([]*Record{r}, patches...) {
		if one != r && !one.Ended() {
			all.Deputies = slices.Concat(all.Deputies, one.Deputies)
		}
		for _, line := range one.Recipients {
			if line.Revoked = line.Revoked || one.Ended(); line.Revoked {
				barred = append(barred, line)
			} else {
				all.Recipients = append(all.Recipients, line)
			}
		}
	}
	all.Recipients = append(all.Recipients, barred...)
	keys := map[identity.ID]bool{}
	all.Recipients = slices.DeleteFunc(all.Recipients, func(line Recipient) bool { // beyond the limit, it is better to serve one too many than one too few
		if len(keys) < 2*statement.MaxRecipients {
			keys[line.ID] = true
		}
		return !keys[line.ID]
	})
	return &all
}
