package record

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/identity"
)

// Served reports whether the recipient has signed, or a teammate who is not revoked has.
func (r Recipient) Served() bool { return r.served }

// Excusable reports whether a withdrawal lets the delivery stop waiting for line. It still waits for an unused link
// of a withdrawn deputy, as for one that has lapsed, because the sender can give that house a new link.
func (r *Record) Excusable(line Recipient, withdrawn func(identity.ID) bool) bool {
	return withdrawn(cmp.Or(line.Signer(), r.Sender))
}

// Excuse returns rs after it has learned, at now, which recipients are not served and have no valid invite left.
func (rs ReplicaState) Excuse(withdrawn []identity.ID, now time.Duration) ReplicaState {
	if slices.ContainsFunc(withdrawn, func(id identity.ID) bool { return !slices.Contains(rs.Excused, id) }) {
		rs.ExcusedAt = now
	}
	rs.Excused = withdrawn
	return rs
}

// excusedExpiry returns when the delivery expires because all recipients that it waits for are withdrawn, or
// [Never]. A withdrawal often means a lost key, so the sender first gets as long to name others as a silent sender
// gets to resume. The same applies if all recipients are revoked and the sender is withdrawn, since nobody can
// then fetch the delivery, add to it or cancel it.
func (rs ReplicaState) excusedExpiry(hoped *Set, keep time.Duration) time.Duration {
	forNobody := rs.Unwanted && rs.Set.head().census.unrevoked == 0 && hoped.head().census.unrevoked == 0
	if !forNobody && (!rs.waitsOnlyForExcused(rs.Set) || !rs.waitsOnlyForExcused(hoped)) {
		return Never
	}
	return after(max(rs.Settled, rs.ExcusedAt, rs.Handoff), max(keep, rs.Set.net.Timers.Abandon))
}

// replacedBy returns until when the sender may still name others for the withdrawn
// recipients whom it has revoked.
func (rs ReplicaState) replacedBy() time.Duration {
	if len(rs.Set.among(rs.Excused, func(line Recipient) bool { return line.Revoked })) == 0 {
		return 0
	}
	return after(max(rs.Revoked, rs.ExcusedAt), rs.Set.net.Timers.Abandon)
}

func (rs ReplicaState) waitsOnlyForExcused(s *Set) bool {
	excused := len(s.among(rs.Excused, Recipient.Pending))
	return excused > 0 && excused == s.head().census.pending
}

// Unserved returns the keys that are named and whose lines are not [Recipient.Served].
func (s *Set) Unserved(keys []identity.ID) []identity.ID {
	return s.among(keys, func(line Recipient) bool { return !line.served })
}

// among returns the keys that are named and for whose lines fits returns true.
func (s *Set) among(keys []identity.ID, fits func(Recipient) bool) []identity.ID {
	return slices.DeleteFunc(slices.Clone(keys), func(key identity.ID) bool {
		line, named := s.named(key)
		return !named || !fits(line)
	})
}
