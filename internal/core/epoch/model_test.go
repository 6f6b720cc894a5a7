package epoch_test

import (
	"math/bits"
	"slices"

	"baton/internal/core/epoch"
)

// The model runs every order of events in a race between two votes that exclude each
// other, while the network goes from one epoch to the next. Liars sign everything and
// hand over nothing, so they need no state. An honest node may crash at any point, and
// one of them may go back to any earlier disk, once.

// A node is a set of these.
type node uint16

const (
	// On its disk. The sides are a promise and a release, or two claims to one invite.
	voted0 node = 1 << iota
	voted1
	inherited0
	inherited1
	stored // the promise
	closed
	serving // the second epoch
	// It has started, and not caught up.
	stale
	// What it has signed, which outlives its disk. For the second epoch, shift by later.
	signedClosing
	signedVote0
	signedVote1
	signedStored

	later  = 3
	onDisk = stale - 1
)

func (n node) has(some node) bool { return n&some != 0 }

func (n node) pledged(side int) bool { return n.has((voted0 | inherited0) << side) }

// rules are the product's, unless a test plants a mistake.
type rules struct {
	closers       func(epoch.Size) int
	handover      func(size epoch.Size, rescue bool) epoch.Need
	latecomer     func(epoch.Size) epoch.Need
	binds         func(size epoch.Size, pledged, asked int) bool
	bindsLate     func(size epoch.Size, pledged, asked int) bool
	releases      func(epoch.Size, epoch.Ending) bool // as the two above, which are for claims
	releasesLate  func(epoch.Size, epoch.Ending) bool
	handsOverOpen bool // closers pass on the promises that they voted for
	lateIfBound   bool // a node that inherited a release does not acknowledge a promise
	closedIsMute  bool // a closer acknowledges no write
	closingIsSafe bool // a crash does not undo it
	onlyFromMute  bool // only closed states count
	votesCombine  bool // across epochs
}

func productRules() rules {
	return rules{
		closers: func(s epoch.Size) int { return s.Closers(false) }, handover: epoch.Size.Handover, latecomer: epoch.Size.Latecomer,
		binds: epoch.Size.MayHaveQuorum, bindsLate: epoch.Size.MayBeInherited,
		releases: epoch.Size.MayBeReleased, releasesLate: epoch.Size.MayInheritRelease,
		handsOverOpen: true, lateIfBound: true, closedIsMute: true, closingIsSafe: true, onlyFromMute: true,
	}
}

// A change is the two epochs, and what may go wrong.
type change struct {
	sizes   [2]epoch.Size
	liars   [2]int
	stay    int  // honest nodes in both
	claims  bool // the race is between two claims
	lapses  bool // an open promise may lapse
	oldDisk bool // of the first honest node
	hasty   bool // nodes make do with the least that they need
	rescue  bool // the operators go on with the fewest old nodes
}

// A world has those who stay, those who leave, and those who come.
type world struct {
	nodes  [10]node
	backup node
	forgot bool
}

type model struct {
	change
	rules
	members [2]uint // the honest ones, as bits
	found   findings
}

// findings count the worlds of each kind. The first three show that the model gets anywhere.
type findings struct {
	worlds, promisedLater, releasedLater int
	bothInEffect, promiseBroken          int // the two sides have quorums; the sender was also told yes
	forgotten                            int // a quorum of the second epoch lacks a write that was done
	frozen                               int // the liars' word alone stops a node's votes
}

func (f findings) unsafe(lapses bool) bool {
	return f.promiseBroken+f.forgotten > 0 || !lapses && f.bothInEffect > 0
}

func (m *model) count(w *world, among uint, holds func(node) bool) (count int) {
	for i, n := range w.nodes {
		if among>>i&1 != 0 && holds(n) {
			count++
		}
	}
	return count
}

func (m *model) quorumIn(w *world, e int, signature node) bool {
	signature, members := signature<<(e*later), m.members[e]
	if e == 1 && m.votesCombine {
		signature, members = signature|signature>>later, members|m.members[0]
	}
	return m.liars[e]+m.count(w, members, func(n node) bool { return n.has(signature) }) >= m.sizes[e].Quorum()
}

func (m *model) quorum(w *world, signature node) bool {
	return m.quorumIn(w, 0, signature) || m.quorumIn(w, 1, signature)
}

func (m *model) need(need epoch.Need) int {
	if m.hasty {
		return need.Least
	}
	return need.Wanted
}

// subsets yields each set of those among some nodes that hold, and how many nodes that is with the liars of an epoch.
func (m *model) subsets(w *world, among uint, e int, holds func(node) bool) func(func(uint, int) bool) {
	for i, n := range w.nodes {
		if !holds(n) {
			among &^= 1 << i
		}
	}
	return func(yield func(uint, int) bool) {
		for set := among; ; set = (set - 1) & among {
			for liars := range m.liars[e] + 1 {
				if !yield(set, bits.OnesCount(set)+liars) {
					return
				}
			}
			if set == 0 {
				return
			}
		}
	}
}

// merged returns n with the statements and open promises of some nodes.
func (m *model) merged(w *world, n node, from uint, withOpen bool) node {
	if m.count(w, from, func(peer node) bool { return peer.has(stored) }) > 0 {
		n |= stored
	}
	if withOpen && !m.claims && m.count(w, from, func(peer node) bool { return peer.pledged(0) }) > 0 {
		n |= inherited0
	}
	return n
}

// takeOver returns n once it has merged from some nodes, of which asked includes the liars.
// Each of those that has pledged a release has its pre-vote certificate, and a liar alone has none.
func (m *model) takeOver(w *world, i int, from uint, asked int, binds func(epoch.Ending) bool) node {
	n := m.merged(w, w.nodes[i], from, m.handsOverOpen) | serving
	for side := range 2 {
		pledged := m.count(w, from, func(peer node) bool { return peer.pledged(side) })
		if (m.claims || side == 1) && binds(epoch.Ending{Pledged: pledged, Asked: asked, Shown: pledged > 0, Fresh: pledged > 0}) {
			n |= inherited0 << side
		}
	}
	if binds(epoch.Ending{Pledged: asked - bits.OnesCount(from), Asked: asked}) {
		m.found.frozen++
	}
	if n &^= stale; i == 0 && w.forgot {
		n |= stale
	}
	return n
}

// steps yields what the ith node may become.
func (m *model) steps(w *world, i int, yield func(node)) {
	n, e := w.nodes[i], 0
	if n.has(serving) || m.members[0]>>i&1 == 0 {
		e = 1
	}
	if !n.has(stale) && (n.has(serving) || e == 0) {
		m.serve(w, n, e, yield)
	}
	if m.lapses {
		yield(n &^ (voted0 | inherited0))
	}
	if n.has(stale) && (n.has(serving) || e == 0) {
		for from, asked := range m.subsets(w, m.members[e]&^(1<<i), e, func(peer node) bool { return e == 1 || !peer.has(serving) }) {
			if asked >= m.need(m.sizes[e].CatchUp()) {
				yield(m.merged(w, n, from, true) &^ stale)
			}
		}
	}
	linked := m.liars[0]+m.count(w, m.members[0], func(n node) bool { return n.has(signedClosing) }) >= m.closers(m.sizes[0])
	switch {
	case e == 0 && !n.has(closed) && linked: // it hears of the next epoch
		yield(n | closed)
	case e == 0 && !n.has(closed):
		yield(n | closed | signedClosing)
	case e == 0 && !m.closingIsSafe:
		yield(n&^closed | stale)
	}
	if linked && m.members[1]>>i&1 != 0 && !n.has(serving) && (e == 1 || n.has(closed)) {
		m.takeOvers(w, i, yield)
	}
}

func (m *model) serve(w *world, n node, e int, yield func(node)) {
	open := e == 1 || !n.has(closed)
	if open && !n.pledged(1) {
		yield(n | voted0 | signedVote0<<(e*later))
	}
	if open && !n.pledged(0) && !n.has(stored) {
		yield(n | voted1 | signedVote1<<(e*later))
	}
	if m.claims || !open && m.closedIsMute || !m.quorum(w, signedVote0) {
		return
	}
	if n.has(voted1) || n.has(inherited1) && m.lateIfBound {
		yield(n | stored)
	} else {
		yield(n | stored | signedStored<<(e*later))
	}
}

// rule returns the one for the race, among the nodes of an epoch.
func (m *model) rule(e int, claims func(epoch.Size, int, int) bool, releases func(epoch.Size, epoch.Ending) bool) func(epoch.Ending) bool {
	return func(heard epoch.Ending) bool {
		if m.claims {
			return claims(m.sizes[e], heard.Pledged, heard.Asked)
		}
		return releases(m.sizes[e], heard)
	}
}

func (m *model) takeOvers(w *world, i int, yield func(node)) {
	for from, asked := range m.subsets(w, m.members[0], 0, func(peer node) bool { return peer.has(closed) || !m.onlyFromMute }) {
		if asked >= m.need(m.handover(m.sizes[0], m.rescue)) {
			yield(m.takeOver(w, i, from, asked, m.rule(0, m.binds, m.releases)))
		}
	}
	for from, asked := range m.subsets(w, m.members[1], 1, func(peer node) bool { return peer.has(serving) }) {
		if asked >= m.need(m.latecomer(m.sizes[1])) {
			yield(m.takeOver(w, i, from, asked, m.rule(1, m.bindsLate, m.releasesLate)))
		}
	}
}

// canonical sorts the nodes that differ in nothing but their place.
func (m *model) canonical(w world) world {
	first, old := 0, bits.OnesCount(m.members[0])
	if m.oldDisk {
		first = 1
	}
	slices.Sort(w.nodes[min(first, m.stay):m.stay])
	slices.Sort(w.nodes[max(first, m.stay):old])
	slices.Sort(w.nodes[old:bits.Len(m.members[0]|m.members[1])])
	return w
}

func (m *model) judge(w *world) {
	count := func(counter *int, holds bool) {
		if holds {
			*counter++
		}
	}
	promised, released := m.quorum(w, signedStored), m.quorum(w, signedVote1)
	count(&m.found.promisedLater, m.quorumIn(w, 1, signedVote0))
	count(&m.found.releasedLater, m.quorumIn(w, 1, signedVote1))
	count(&m.found.bothInEffect, released && m.quorum(w, signedVote0))
	count(&m.found.promiseBroken, released && promised)
	unaware := m.count(w, m.members[1], func(n node) bool { return n&(serving|stale|stored) == serving })
	count(&m.found.forgotten, promised && unaware+m.liars[1] >= m.sizes[1].Quorum())
}

// explore stops at the first world for which enough reports true.
func explore(c change, r rules, enough func(findings) bool) findings {
	old, come := c.sizes[0].Nodes-c.liars[0], c.sizes[1].Nodes-c.liars[1]-c.stay
	m := &model{change: c, rules: r, members: [2]uint{1<<old - 1, 1<<c.stay - 1 | (1<<come-1)<<old}}
	seen, queue := map[world]struct{}{{}: {}}, []world{{}}
	visit := func(w world) {
		w = m.canonical(w)
		if _, known := seen[w]; !known {
			seen[w], queue = struct{}{}, append(queue, w)
		}
	}
	for ; len(queue) > 0 && !enough(m.found); queue = queue[1:] {
		w := queue[0]
		m.judge(&w)
		for i := range old + come {
			m.steps(&w, i, func(n node) {
				if next := w; n != w.nodes[i] {
					next.nodes[i] = n
					visit(next)
				}
			})
		}
		if m.oldDisk && !w.forgot {
			visit(world{nodes: w.nodes, backup: w.nodes[0] & onDisk})
			back := world{nodes: w.nodes, forgot: true}
			back.nodes[0] = w.nodes[0]&^onDisk | w.backup | stale
			visit(back)
		}
	}
	m.found.worlds = len(seen)
	return m.found
}
