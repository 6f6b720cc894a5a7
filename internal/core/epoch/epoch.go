// Package epoch holds the counting rules by which one set of record nodes votes,
// and hands over to the next. The nodes, the history checker and the exhaustive
// model in its tests all use them. docs/design/record.md gives the reasoning.
package epoch

import "slices"

// A Number counts the sets of record nodes and keys that a network has had.
// Votes and timestamps of different epochs never combine.
type Number int

// First is the epoch in which a network is made. Its votes have the bytes of format 1.
const First Number = 0

// A Size is how many record nodes an epoch has, and how many of them may lie.
type Size struct{ Nodes, Faulty int }

// Quorum returns how many nodes make a write, a read or a vote count. Any two
// quorums share an honest node.
func (s Size) Quorum() int { return (s.Nodes + s.Faulty + 2) / 2 }

// Witnesses returns the smallest number of nodes that is sure to include an honest member of every quorum. That
// many nodes end an epoch, and the next epoch merges the states of that many.
func (s Size) Witnesses() int { return s.Nodes - s.Quorum() + s.Faulty + 1 }

// Closers returns how many nodes must close for a draft of the next epoch. A draft is a rival if the root key has
// signed another draft for the same epoch before. A rival needs an honest node from every group that could make
// the other draft take effect.
func (s Size) Closers(rival bool) int {
	if rival {
		return max(s.Witnesses(), s.Nodes-s.Witnesses()+s.Faulty+1)
	}
	return s.Witnesses()
}

// A Need is the number of nodes from which a node merges before it answers. It waits a moment for Wanted, which
// also makes up for a lost disk, and then settles for Least.
type Need struct{ Wanted, Least int }

// CatchUp returns from how many peers a starting node must merge. The node and Least peers together make a quorum.
func (s Size) CatchUp() Need {
	return Need{min(s.Witnesses(), s.Nodes-1), min(s.Witnesses(), s.Quorum()-1)}
}

// Handover returns from how many of this epoch's nodes a node of the next epoch must merge, once they are closed.
// With Wanted nodes, the liars alone can't bind it to any vote.
//
// The least is one more than [Size.Witnesses], so that the liars and a node on an old disk can't hide a write. It
// never takes every node, since a dead one must be replaceable. In a rescue, the operators accept that risk to go
// on with fewer nodes.
func (s Size) Handover(rescue bool) Need {
	least := s.Witnesses()
	if !rescue && least < s.Nodes-1 {
		least++
	}
	return Need{max(least, min(s.Witnesses()+s.Faulty, s.Nodes)), least}
}

// IsRescue reports whether a change is a rescue, if so many of the nodes say that their operators want one.
func (s Size) IsRescue(wanting int) bool { return wanting > s.Faulty }

// Latecomer is like [Size.Handover], for a node that comes late, and merges from the nodes of its own epoch that
// have already taken over.
func (s Size) Latecomer() Need { return Need{2*s.Faulty + 1, s.Faulty + 1} }

// MayHaveQuorum reports whether a vote may have had a quorum, if only pledged of the asked nodes report it. Liars
// may deny their votes. If it may, the next epoch must honour it.
func (s Size) MayHaveQuorum(pledged, asked int) bool { return s.mayReach(s.Faulty, pledged, asked) }

func (s Size) mayReach(deniers, pledged, asked int) bool {
	return pledged+s.Nodes-asked+min(deniers, asked-pledged) >= s.Quorum()
}

// MayBeInherited is like [Size.MayHaveQuorum], for a node that comes late, and asks those
// of its own epoch that have taken over. Every honest one knows a vote that had a quorum.
func (s Size) MayBeInherited(pledged, asked int) bool { return pledged >= asked-s.Faulty }

// An Ending is what a node hears of one delivery when it takes over.
type Ending struct {
	Pledged, Asked int  // of the nodes, as for [Size.MayHaveQuorum]
	Shown          bool // signatures that liars can't make show that its release was due
	Fresh          bool // those are of the epoch that hands over, or a later one
}

// MayBeReleased reports whether the next epoch must honour the votes to release. No liar can forge fresh
// signatures, so if there are some, the rule can also allow for a node that has forgotten its vote.
func (s Size) MayBeReleased(e Ending) bool {
	if e.Fresh {
		return s.mayReach(s.Faulty+1, e.Pledged, e.Asked)
	}
	return s.credible(e) && s.MayHaveQuorum(e.Pledged, e.Asked)
}

// MayInheritRelease is like [Size.MayBeReleased], for a node that comes late.
func (s Size) MayInheritRelease(e Ending) bool {
	return s.credible(e) && s.MayBeInherited(e.Pledged, e.Asked)
}

// credible reports whether e has more support than the liars alone could give.
func (s Size) credible(e Ending) bool { return e.Shown || e.Pledged > s.Faulty }

// Timestamps returns how many timestamps date a statement.
func (s Size) Timestamps() int { return 2*s.Faulty + 1 }

// Date returns the time that one epoch's timestamps give, which lies between two honest ones.
func (s Size) Date(timestamps []int64) (at int64, dated bool) {
	if len(timestamps) < s.Timestamps() {
		return 0, false
	}
	return slices.Sorted(slices.Values(timestamps))[s.Faulty], true
}
