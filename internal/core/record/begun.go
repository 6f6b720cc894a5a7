package record

import (
	"maps"
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// MayHaveVotes returns the statements for which a removed deputy may hold a quorum's votes, now or later. shown has
// those of hers that each of a quorum or more nodes has voted for or stored. Each must have stored her removal before
// it answers, so that it votes for no other. A statement is ruled out if the nodes that lack it include an honest
// member of every quorum.
func MayHaveVotes(size epoch.Size, shown [][]signed.Message) (edits []signed.Message) {
	nodes := map[digest.Hash]int{}
	for _, own := range shown {
		counted := map[digest.Hash]bool{}
		for _, m := range own {
			if hash := m.Hash(); !counted[hash] {
				counted[hash] = true
				nodes[hash]++
			}
		}
	}
	for _, m := range slices.Concat(shown...) { // each copy, since a liar's may have a wrong signature
		if len(shown)-nodes[m.Hash()] < size.Witnesses() {
			edits = append(edits, m)
		}
	}
	return edits
}

// An Edit is a kind of change to a delivery. Its value is the name of the command that makes it.
type Edit string

// The edits that a deputy can make.
const (
	Adding     Edit = "add"
	Revoking   Edit = "revoke"
	Expiring   Edit = "expire"
	Cancelling Edit = "cancel"
)

// A Stake is what an unsettled edit would change if it got onto the record.
type Stake struct {
	Edit Edit
	// Keys would be added or revoked. They are the key of one link, or people of one team or of none.
	Keys       []identity.ID
	Team, Link string
	Standing   bool // the keys are recipients now, and an add would only replace their namings
	// Expires and Keep are the terms that would be set, or nil.
	Expires, Keep *time.Duration
}

// Stakes returns what u's edits would change. An edit that the record outranks changes nothing. Nor does the
// revocation of someone who is no recipient, since a later naming outranks it, unless that is the send's own.
func (u Unsettled) Stakes() (stakes []Stake) {
	terms, last := Stake{Edit: Expiring}, map[identity.ID]*item{}
	for _, it := range slices.SortedFunc(slices.Values(u.open), compareItems) {
		if it.kind() == kindCancellation {
			stakes = append(stakes, Stake{Edit: Cancelling})
		}
		if it.expires != nil && it.seq >= u.expires {
			terms.Expires = it.expires
		}
		if it.keep != nil && it.seq >= u.keep {
			terms.Keep = it.keep
		}
		for _, id := range it.parties() {
			switch {
			case u.stands(id) && it.seq >= u.named[id],
				!u.stands(id) && it.kind() == kindRecipients && it.seq > u.revoked[id],
				!u.sendHasNamed && u.named[id]+u.revoked[id] == 0:
				last[id] = it
			}
		}
	}
	if terms.Expires != nil || terms.Keep != nil {
		stakes = append(stakes, terms)
	}
	for _, id := range slices.SortedFunc(maps.Keys(last), identity.Compare) {
		one := u.stakeIn(id, last[id])
		if at := slices.IndexFunc(stakes, func(s Stake) bool {
			return s.Edit == one.Edit && s.Team == one.Team && s.Standing == one.Standing && s.Link+one.Link == ""
		}); at >= 0 {
			stakes[at].Keys = append(stakes[at].Keys, id)
		} else {
			stakes = append(stakes, one)
		}
	}
	return stakes
}

// stakeIn returns what edit would do to one key. A key never leaves the house in which the record has it.
func (u Unsettled) stakeIn(id identity.ID, edit *item) Stake {
	stake, naming := Stake{Edit: Adding, Keys: []identity.ID{id}, Standing: u.stands(id)}, edit
	if edit.kind() == kindRevoke {
		stake.Edit = Revoking
	}
	if u.namings[id] != nil {
		naming = u.namings[id]
	}
	if b, names := naming.body.(statement.Recipients); names {
		stake.Team, stake.Link = b.Team, b.Link
	}
	return stake
}

// SetAside returns rs without the open cancellations of the deputies for whom dismissed is true, and a function
// that puts them back. A removal is settled only once such a cancellation is known to lack a quorum, and it gets
// no more votes. It is kept all the same, since that judgement rests on dates.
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
