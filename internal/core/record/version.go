package record

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// The statements that tie one version of a package to another.
var (
	kindVersion     = statement.Version{}.Kind()
	kindLoan        = statement.Loan{}.Kind()
	kindReplacement = statement.Replacement{}.Kind()
	kindExpiry      = statement.Expiry{}.Kind()
)

// A Lineage is what a record says of other versions.
type Lineage struct {
	Version    *statement.Version // nil for a first version
	ReplacedBy delivery.ID        // or zero
	LentTo     []delivery.ID      // the patches that borrow from it, or once did
	Lapsed     bool               // its time ran out while it was lent
}

// Replaces returns the version before, or zero.
func (l Lineage) Replaces() delivery.ID {
	if l.Version == nil {
		return delivery.ID{}
	}
	return l.Version.Earlier[0]
}

// Lenders returns the deliveries that a patch borrows from. Any other has none.
func (l Lineage) Lenders() []delivery.ID {
	if l.Version == nil {
		return nil
	}
	return l.Version.Lenders
}

// IsPatch reports whether the delivery carries only a part of its files.
func (l Lineage) IsPatch() bool { return len(l.Lenders()) > 0 }

// Bytes returns the size of the delivery's files.
func (r *Record) Bytes() int64 {
	if r.IsPatch() {
		return r.Version.Bytes
	}
	return r.Admitted.Geometry.ContentBytes
}

// Ended reports whether the delivery takes no more recipients or terms. Its data may still be lent.
func (r *Record) Ended() bool { return r.Release != nil || r.Cancelled || r.Lapsed }

// fold takes the sender's statements in order.
func (l *Lineage) fold(it *item) {
	switch b := it.body.(type) {
	case statement.Version:
		if l.Version == nil {
			l.Version = &b
		}
	case statement.Loan:
		if !slices.Contains(l.LentTo, b.To) {
			l.LentTo = append(slices.Clip(l.LentTo), b.To)
		}
	case statement.Replacement:
		l.ReplacedBy = b.By
	}
}

func versionWithinLimits(v statement.Version) bool {
	patch := len(v.Lenders) > 0
	return len(v.Earlier) > 0 && len(v.Earlier) <= statement.MaxEarlier && len(v.Lenders) <= statement.MaxLenders &&
		patch == (v.Loans != digest.Hash{}) && v.Bytes >= 0
}

// WithoutLineage returns s as a program can read it that knows of no versions.
func (s *Set) WithoutLineage() *Set {
	ofLineage := func(it *item) bool {
		return it.kind() == kindVersion || it.kind() == kindLoan || it.kind() == kindReplacement || it.kind() == kindExpiry
	}
	if !slices.ContainsFunc(s.frame().common, ofLineage) {
		return s
	}
	rest := NewSet(s.net, s.id)
	for _, it := range s.items() {
		if !ofLineage(it) {
			rest.put(it)
		}
	}
	return rest
}

// Lineage is that of [Set.Record], and costs the same for any number of recipients.
func (s *Set) Lineage() Lineage { return s.frame().blank.Lineage }

// Borrowers returns the patches to which the delivery is lent, or may be by an open proposal.
func (b Ballot) Borrowers() (ids []delivery.ID) {
	for _, it := range slices.Concat(b.Set.frame().common, b.proposals()) {
		if loan, ok := it.body.(statement.Loan); ok {
			ids = append(ids, loan.To)
		}
	}
	return ids
}

// lent reports whether a loan holds back the release. One that an earlier epoch gave stands.
func (b Ballot) lent() bool {
	return slices.ContainsFunc(b.Borrowers(), func(id delivery.ID) bool { return !slices.Contains(b.Repaid, id) }) && b.Set.head().Release == nil
}

// Expiring reports whether the node should sign its [statement.Expiry] at now.
func (b Ballot) Expiring(now time.Duration) bool {
	at, reason := b.Lapse(now).deadline()
	return at <= now && reason == statement.Expired && b.lent() && !slices.ContainsFunc(b.expiries(), func(it *item) bool { return it.epoch == b.Epoch })
}

// Expire returns b with that statement, signed by the node's key, if it is due.
func (b Ballot) Expire(key *identity.Key, now time.Duration) Ballot {
	if !b.Expiring(now) {
		return b
	}
	return b.Merge(b.Set.signedHere(signed.Sign(key, b.Set.net.ID, statement.Expiry{Delivery: b.Set.id, Epoch: b.Epoch})), now)
}

// expiries returns the node's own.
func (b Ballot) expiries() []*item {
	return slices.DeleteFunc(slices.Clone(b.Set.frame().common), func(it *item) bool { return it.kind() != kindExpiry || it.author != b.Node })
}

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

// LentReaders is [Record.Readers] for a delivery that is lent to the patches whose whole records are given.
// A key is served if any of them serves it. Once the lender has ended, only the patches count.
func (r *Record) LentReaders(patches []*Record, withdrawn func(identity.ID) bool) Readers {
	served := map[identity.ID]bool{r.Sender: !withdrawn(r.Sender)}
	for _, one := range append([]*Record{r}, patches...) {
		for _, line := range one.Recipients {
			if line.ID != r.Sender {
				served[line.ID] = served[line.ID] || !one.Ended() && !line.Revoked && !one.Void(line, withdrawn)
			}
		}
	}
	readers := Readers{Closed: withdrawn(r.Sender)}
	for key, serve := range served {
		if serve == readers.Closed {
			readers.Marks = append(readers.Marks, markOf(r.ID, key))
		}
	}
	slices.SortFunc(readers.Marks, compareMarks)
	if len(readers.Marks) > MaxMarks { // it is better to serve one too many than one too few
		return Readers{}
	}
	return readers
}
