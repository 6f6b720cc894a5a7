package record

import (
	"maps"
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// Stakes are what some unsettled edits would change if they got onto the record.
type Stakes struct {
	Cancel bool
	// Outsiders are the keys that are revoked or not named, and would be named. They are listed under the highest
	// Seq that names them.
	Outsiders map[int][]identity.ID
	// Namings are those in effect, whose recipients would be revoked or named in another way.
	Namings []ContestedNaming
	// Expires and Keep are the highest Seq that would change that term, or 0.
	Expires, Keep int
}

// A ContestedNaming is a naming in effect, with the highest Seq of the edits that would undo it.
type ContestedNaming struct {
	Key    identity.ID
	Naming signed.Message
	Seq    int
}

// None reports whether the edits would change nothing.
func (s Stakes) None() bool {
	return !s.Cancel && len(s.Outsiders)+len(s.Namings)+s.Expires+s.Keep == 0
}

// Stakes returns what some of u's edits would change. An edit that the record outranks changes nothing.
func (u Unsettled) Stakes(edits []signed.Message) Stakes {
	stakes, highest := Stakes{Outsiders: map[int][]identity.ID{}}, map[identity.ID]int{}
	active := func(id identity.ID) bool { return u.named[id] > u.revoked[id] }
	for _, it := range u.open {
		if !slices.ContainsFunc(edits, func(m signed.Message) bool { return m.Signature == it.Statement.Signature }) {
			continue
		}
		stakes.Cancel = stakes.Cancel || it.kind() == kindCancellation
		if it.expires != nil && it.seq >= u.expires {
			stakes.Expires = max(stakes.Expires, it.seq)
		}
		if it.keep != nil && it.seq >= u.keep {
			stakes.Keep = max(stakes.Keep, it.seq)
		}
		for _, id := range it.parties() {
			if active(id) && it.seq >= u.named[id] || !active(id) && it.kind() == kindRecipients && it.seq > u.revoked[id] {
				highest[id] = max(highest[id], it.seq)
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(highest), identity.Compare) {
		if seq := highest[id]; active(id) {
			stakes.Namings = append(stakes.Namings, ContestedNaming{id, u.namings[id].Statement, seq})
		} else {
			stakes.Outsiders[seq] = append(stakes.Outsiders[seq], id)
		}
	}
	return stakes
}

// SetAside returns rs without the open cancellations of the deputies for whom dismissed is true, and a function
// that puts them back. A removal is settled only once such a cancellation is known to lack a quorum, and it gets
// no more votes. It must not be forgotten, since she may be named again.
func (rs ReplicaState) SetAside(dismissed func(identity.ID) bool) (_ ReplicaState, putBack func(ReplicaState) ReplicaState) {
	split := func(all []Proposal) (kept, aside []Proposal) {
		for _, p := range all {
			if p.Statement.Kind == kindCancellation && dismissed(p.Statement.Author.ID()) {
				aside = append(aside, p)
			} else {
				kept = append(kept, p)
			}
		}
		return kept, aside
	}
	var open, forsaken []Proposal
	rs.Open, open = split(rs.Open)
	rs.Forsaken, forsaken = split(rs.Forsaken)
	return rs, func(rs ReplicaState) ReplicaState {
		rs.Open, rs.Forsaken = slices.Concat(open, rs.Open), slices.Concat(forsaken, rs.Forsaken)
		return rs
	}
}
