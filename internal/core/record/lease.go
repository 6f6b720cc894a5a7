package record

// Each download holds a lease on the data. Its reports renew the lease, unless its recipient is revoked, and its
// last report or time ends it. A receipt ends none, because other downloads may be using the same key.
//
// The leases are a node's own notes. The set can't stand for them, since it keeps one report for each key and step.
// A report reaches a quorum, and so some honest node of any quorum that could release the data. Whenever a node can't
// tell whose progress it has met, it renews a common lease, which only time ends.

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/statement"
)

// minLeaseDuration outlasts a few round trips and a piece, at any time scale.
const minLeaseDuration = 10 * time.Second

// A node keeps so many leases for each key that a delivery names, and maxLeases at most.
const leasesPerKey, maxLeases = 8, 256

// A Lease is what a node knows of one download.
type Lease struct {
	_        struct{} `cbor:",toarray"`
	Download [16]byte // from its key and its id, so that nobody can end another key's lease
	Heard    time.Duration
	Finished bool // the lease is kept, so that a late report does not begin it again
}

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
	latest := rs.Fetched
	for _, lease := range rs.Leases {
		if !lease.Finished {
			latest = max(latest, lease.Heard)
		}
	}
	if latest == 0 {
		return at
	}
	return min(max(at, after(latest, LeaseHeld(rs.Set.net))), after(max(at, rs.Termed), rs.Set.lapse()))
}

func isProgress(it *item) bool { return it.kind() == kindProgress }

// mayRenew reports whether signer has progress on record and is not revoked.
func (s *Set) mayRenew(signer identity.ID) bool {
	return s.signsFor(signer, func(line Recipient) bool { return line.advanced && !line.Revoked })
}

// renewed returns rs with the common lease renewed at now, if signer may renew one.
func (rs ReplicaState) renewed(signer identity.ID, now time.Duration) ReplicaState {
	if rs.Set.mayRenew(signer) {
		rs.Fetched = now
	}
	return rs
}

// reported returns rs with the lease of a report's download renewed or ended at now.
func (rs ReplicaState) reported(report *item, now time.Duration) ReplicaState {
	id, finished, named := report.body.(statement.Progress).Download()
	if !named {
		return rs.renewed(report.author, now)
	}
	sum := digest.Sum("lease", report.author[:], id[:])
	lease := Lease{Download: [16]byte(sum[:]), Heard: now, Finished: finished}
	at := slices.IndexFunc(rs.Leases, func(l Lease) bool { return l.Download == lease.Download })
	if at >= 0 && rs.Leases[at].Finished || !rs.Set.mayRenew(report.author) && (at < 0 || !finished) {
		return rs
	}
	if at < 0 && len(rs.Leases) >= min(leasesPerKey*len(rs.Set.outline.named), maxLeases) {
		at = slices.Index(rs.Leases, slices.MinFunc(rs.Leases, compareWorth))
		if evicted := rs.Leases[at]; !evicted.Finished {
			rs.Fetched = max(rs.Fetched, evicted.Heard)
		}
	}
	if rs.Leases = slices.Clone(rs.Leases); at < 0 {
		rs.Leases = append(rs.Leases, lease)
	} else {
		rs.Leases[at] = lease
	}
	return rs
}

// compareWorth puts finished leases before the others, and older ones before newer.
func compareWorth(a, b Lease) int {
	if a.Finished == b.Finished {
		return cmp.Compare(a.Heard, b.Heard)
	} else if a.Finished {
		return -1
	}
	return 1
}

// Hear takes note of the reports that author has sent, but that the set does not keep because another has a higher
// Seq. The entries must already be verified. Hear reports whether it found such a statement.
func (rs ReplicaState) Hear(author identity.ID, entries []Entry, now time.Duration) (_ ReplicaState, heard bool) {
	for _, e := range entries {
		if e.Statement.Kind != kindProgress || e.Statement.Author.ID() != author {
			continue
		}
		if it, err := parse(e); err == nil && !rs.Set.holds(it) && !rs.Set.wants(it) {
			rs, heard = rs.reported(it, now), true
		}
	}
	return rs, heard
}

// CatchUp is [ReplicaState.Merge] for a node that is starting, or is new in its epoch. Such a node may have lost the
// lease of a running download, whose report a finished one has since replaced in the set.
func (rs ReplicaState) CatchUp(set *Set, now time.Duration) ReplicaState {
	old := rs.Set
	if rs = rs.Merge(set, now); rs.Set == old {
		return rs
	}
	for it := range rs.Set.own.since(&old.own) {
		if isProgress(it) && rs.Fetched != now {
			rs = rs.renewed(it.author, now)
		}
	}
	return rs
}
