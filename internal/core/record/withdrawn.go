package record

import (
	"slices"
	"time"

	"baton/internal/core/identity"
)

// Served reports whether the recipient has signed, or one of its team has who is not revoked.
func (r Recipient) Served() bool { return r.served }

// Excuse returns b, knowing at now which of its recipients are not served and have no good invite left.
func (rs ReplicaState) Excuse(withdrawn []identity.ID, now time.Duration) ReplicaState {
	if slices.ContainsFunc(withdrawn, func(id identity.ID) bool { return !slices.Contains(rs.Excused, id) }) {
		rs.ExcusedAt = now
	}
	rs.Excused = withdrawn
	return rs
}

// excusedExpiry returns when the delivery ends because all whom it waits for are
// withdrawn, or [Never]. The sender first has as long as a silent one to name
// others, since a withdrawal often stands for a lost key. So too if all are revoked,
// and the sender is withdrawn: nobody can then fetch it, or add to it, or cancel it.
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

// Unserved returns those of some named keys whose lines are not [Recipient.Served].
func (s *Set) Unserved(keys []identity.ID) []identity.ID {
	return s.among(keys, func(line Recipient) bool { return !line.served })
}

// among returns those of keys that are named, and whose lines fit.
func (s *Set) among(keys []identity.ID, fits func(Recipient) bool) []identity.ID {
	return slices.DeleteFunc(slices.Clone(keys), func(key identity.ID) bool {
		line, named := s.named(key)
		return !named || !fits(line)
	})
}
