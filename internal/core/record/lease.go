package record

// A download holds a lease on the data. Progress by any recipient who is not revoked renews it, and only time
// ends it. A receipt does not, because other downloads may be using the same key, in this home or another.

import (
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
)

// minLeaseDuration outlasts a few round trips and a piece, at any time scale.
const minLeaseDuration = 10 * time.Second

// LeaseDuration returns how long a download postpones the release after its last progress. A recipient reports
// progress several times within that period.
func LeaseDuration(net *network.Network) time.Duration {
	return max(3*net.Timers.Heartbeat, minLeaseDuration)
}

// LeaseHeld returns how long a node holds the data after it has heard of progress. A download that is stopped may have
// advanced for a third of a lease since its last report, and for a little longer if the next report was late.
func LeaseHeld(net *network.Network) time.Duration { return LeaseDuration(net) * 3 / 2 }

// extendedByLease returns at, or the end of the lease if that is later. The extension has a limit, so renewals
// can't postpone a release forever. New terms may put at in the past, so the limit counts from them at the earliest.
func (rs ReplicaState) extendedByLease(at time.Duration) time.Duration {
	if rs.Fetched == 0 {
		return at
	}
	return min(max(at, after(rs.Fetched, LeaseHeld(rs.Set.net))), after(max(at, rs.Termed), rs.Set.lapse()))
}

// renewed returns rs with the lease renewed at now, if signer has progress on record and is not revoked.
func (rs ReplicaState) renewed(signer identity.ID, now time.Duration) ReplicaState {
	if rs.Set.signsFor(signer, func(line Recipient) bool { return line.advanced && !line.Revoked }) {
		rs.Fetched = now
	}
	return rs
}

// Hear renews the lease for progress statements that author has sent, but that the set does not keep because
// another command with the same key used a higher Seq. The entries must already be verified. Hear reports whether
// it found such a statement.
func (rs ReplicaState) Hear(author identity.ID, entries []Entry, now time.Duration) (_ ReplicaState, heard bool) {
	for _, e := range entries {
		if e.Statement.Kind != kindProgress || e.Statement.Author.ID() != author {
			continue
		}
		if it, err := parse(e); err == nil && !rs.Set.holds(it) && !rs.Set.wants(it) {
			return rs.renewed(author, now), true
		}
	}
	return rs, false
}
