// Package epoch holds the counting rules by which one set of record nodes votes,
// and hands over to the next. The nodes, the history checker and the exhaustive
// model in its tests all use them. docs/record.md gives the reasoning.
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

// Witnesses returns among how many nodes there is an honest one of every quorum.
// So many end an epoch, and the next one merges the states of so many.
func (s Size) Witnesses() int { return s.Nodes - s.Quorum() + s.Faulty + 1 }

// Closers returns how many nodes must close for a draft of the next epoch. A
// rival is one for which the root key has signed another before: it needs an
// honest node of those that could make the other one count.
func (s Size) Closers(rival bool) int {
	if rival {
		return max(s.Witnesses(), s.Nodes-s.Witnesses()+s.Faulty+1)
	}
	return s.Witnesses()
}

// A Need is from how many nodes a node merges before it answers. It waits a moment
// for Wanted, which also makes up for a lost disk, and then makes do with Least.
type Need struct{ Wanted, Least int }

// CatchUp returns what a starting node needs of its peers. The least make a quorum with it.
func (s Size) CatchUp() Need {
	return Need{min(s.Witnesses(), s.Nodes-1), min(s.Witnesses(), s.Quorum()-1)}
}

// Handover returns what a node of the next epoch needs of this one's, once they are
// closed. With all that it wants, the liars' word alone binds it to nothing.
//
// The least is one more than [Size.Witnesses], so that the liars and a node on an old disk can't hide
// a write. It never takes every node, since a dead one must be replaceable.
// In a rescue, the operators accept that risk to go on with fewer nodes.
func (s Size) Handover(rescue bool) Need {
	least := s.Witnesses()
	if !rescue && least < s.Nodes-1 {
		least++
	}
	return Need{max(least, min(s.Witnesses()+s.Faulty, s.Nodes)), least}
}

// IsRescue reports whether a change is a rescue, if so many of the nodes say that their operators want one.
func (s Size) IsRescue(wanting int) bool { return wanting > s.Faulty }

// Latecomer returns what a node needs instead of those of its own epoch that have taken over.
func (s Size) Latecomer() Need { return Need{2*s.Faulty + 1, s.Faulty + 1} }

// MayHaveQuorum reports whether a quorum may have given a vote that pledged of the
// asked nodes report, since liars may deny theirs. The next epoch must then honour it.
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

// MayBeReleased reports whether the next epoch must honour the votes to release. No liar can make up
// fresh signatures, so beside those it can allow for a node that has forgotten its vote, too.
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

// credible reports whether e rests on more than the liars' word.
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
