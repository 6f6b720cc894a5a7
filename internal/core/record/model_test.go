package record_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/long"
)

// The model runs every order of events in a race between a release that is due
// and a promise that would put it off. Honest nodes follow the real Ballot.
// Liars sign everything, and tell a starting node nothing. One honest node goes
// back to any earlier disk, once, and then catches up from any large enough set
// of peers. No node hears of another's release vote, which could only make it
// refuse more.

// A race is what every node has at the start, and the promise at stake.
type race struct {
	scene
	start   *record.Set
	promise signed.Message
}

func races(nodes int) map[string]race {
	plain, expiring := newScene(nodes, statement.Offer{}), newScene(nodes, statement.Offer{Expires: time.Hour})
	old, kept := newScene(nodes, statement.Offer{Format: statement.Format1, Expires: time.Hour}), newScene(nodes, statement.Offer{Keep: time.Hour})
	rival, beside := plain.Terms(statement.Terms{}), plain.Name(plain.carol)
	plain.Seq = 1
	desk := newScene(nodes, statement.Offer{})
	dora := desk.User("dora", 0)
	deputed := desk.after(desk.Appoint(dora), desk.Complete(desk.bob))
	return map[string]race{
		"a deputy's recipient":  {desk, deputed, desk.As(dora, func() signed.Message { return desk.Name(desk.carol) })},
		"a deputy's revocation": {desk, deputed, desk.As(dora, func() signed.Message { return desk.Revoke(desk.bob) })},
		"a deputy's new term":   {expiring, expiring.after(expiring.Appoint(dora)), expiring.As(dora, func() signed.Message { return expiring.Terms(statement.Terms{}) })},
		"certificate":           {plain, plain.Set(plain.handoff[:2]...), plain.handoff[2]},
		"recipient":             {plain, plain.after(plain.Complete(plain.bob)), beside},
		"an old number":         {plain, plain.after(plain.Complete(plain.bob), rival), plain.Name(plain.carol)},
		"a signer's revocation": {plain, plain.after(plain.Complete(plain.bob)), plain.Revoke(plain.bob)},
		"no expiry":             {expiring, expiring.after(), expiring.Terms(statement.Terms{})},
		"the same term anew":    {expiring, expiring.after(), expiring.Terms(statement.Terms{Expires: time.Hour})},
		"a longer grace":        {kept, kept.after(kept.Complete(kept.bob)), kept.Terms(statement.Terms{Keep: record.Never})},
		"a loan":                {plain, plain.after(plain.Complete(plain.bob)), plain.loan()},
		"a loan once cancelled": {kept, kept.after(kept.Cancel()), kept.loan()},
		"a loan at the expiry":  {expiring, expiring.after(), expiring.loan()},
		"terms of format 1":     {old, old.after(), old.Terms(statement.Terms{})},
	}
}

// What a node has signed. Signatures outlive its disk.
const (
	signedVote = 1 << iota
	signedStored
	signedRelease
)

type disk struct {
	record.ReplicaState
	clock time.Duration
}

type modelNode struct{ disk, signed uint8 }

// A world has the forgetful node first, and the steady ones in order.
type world struct {
	nodes  [6]modelNode
	backup uint8
	forgot bool
}

type move struct {
	name       string
	disk, peer uint8
}

type model struct {
	race
	liars, honest int
	lapses        bool // a node's clock may run on until its open proposal lapses
	disks         []disk
	numbers       map[string]uint8
	moves         map[move]modelNode
}

func (m *model) number(d disk) uint8 {
	key := fmt.Sprintf("%s %x %d", d.Set.Digest(), codec.Encode(d.Notes), d.clock)
	if _, known := m.numbers[key]; !known {
		if len(m.disks) > 255 {
			panic("too many disks for a byte")
		}
		m.numbers[key], m.disks = uint8(len(m.disks)), append(m.disks, d)
	}
	return m.numbers[key]
}

// after returns a node once it has made a move by the real rules.
func (m *model) after(n modelNode, name string, peer uint8) modelNode {
	key := move{name, n.disk, peer}
	if _, known := m.moves[key]; !known {
		d, signs := m.apply(m.disks[n.disk], name, m.disks[peer])
		m.moves[key] = modelNode{m.number(d), signs}
	}
	return modelNode{m.moves[key].disk, n.signed | m.moves[key].signed}
}

func (m *model) apply(d disk, name string, peer disk) (_ disk, signs uint8) {
	merge := func(entries []record.Entry) {
		set, err := d.Set.Add(entries...)
		if err != nil {
			panic(err)
		}
		d.ReplicaState = d.Merge(set, d.clock)
	}
	switch name {
	case "vote":
		if rs, err := d.Vote(m.promise, d.clock); err == nil {
			d.ReplicaState, signs = rs, signedVote
		}
	case "store":
		if merge(m.Entries(m.promise)); !d.Late(m.Entries(m.promise)) {
			signs = signedStored
		}
	case "release":
		if rs, voted := d.Release(m.Nodes[0], d.clock); voted {
			d.ReplicaState, signs = rs, signedRelease
		} else if d.Expiring(d.clock) {
			d.ReplicaState = d.Expire(m.Nodes[0], d.clock)
			if m.promise.Kind != (statement.Loan{}).Kind() { // an expiry breaks every promise but a loan
				signs = signedRelease
			}
		}
	case "wait":
		if len(d.Open) > 0 { // time changes nothing else in these races
			d.clock = 2 * m.Net.Timers.Abandon
		}
	case "catch up":
		merge(slices.DeleteFunc(peer.Set.Entries(), func(e record.Entry) bool { return e.Statement.Author.ID() == peer.Node }))
		proposals, ages := peer.Aged(peer.clock)
		d.ReplicaState = d.Adopt(proposals, ages, d.clock)
	}
	return d, signs
}

func (m *model) quorum(w world, signature uint8) bool {
	count := m.liars
	for _, n := range w.nodes[:m.honest] {
		if n.signed&signature != 0 {
			count++
		}
	}
	return count >= m.Net.Quorum()
}

func (m *model) successors(w world) (next []world) {
	names := []string{"vote", "release"}
	if m.quorum(w, signedVote) {
		names = append(names, "store")
	}
	if m.lapses {
		names = append(names, "wait")
	}
	for i := range m.honest {
		for _, name := range names {
			moved := w
			moved.nodes[i] = m.after(w.nodes[i], name, 0)
			slices.SortFunc(moved.nodes[1:m.honest], func(a, b modelNode) int { return cmp.Or(cmp.Compare(a.disk, b.disk), cmp.Compare(a.signed, b.signed)) })
			next = append(next, moved)
		}
	}
	if w.forgot {
		return next
	}
	next = append(next, world{nodes: w.nodes, backup: w.nodes[0].disk})
	for peers := range 1 << (m.honest - 1) {
		back, heard := world{nodes: w.nodes, forgot: true}, m.liars
		back.nodes[0].disk = w.backup
		for i, peer := range w.nodes[1:m.honest] {
			if peers&(1<<i) != 0 {
				back.nodes[0], heard = m.after(back.nodes[0], "catch up", peer.disk), heard+1
			}
		}
		if heard >= m.Net.Size().CatchUp().Wanted {
			next = append(next, back)
		}
	}
	return next
}

// An outcome counts the worlds of each kind.
type outcome struct{ worlds, promised, released, inEffectAndReleased, promisedAndReleased int }

func explore(r race, liars int, lapses bool) outcome {
	return exploreFrom(disk{r.replicaState(r.start, 0), r.Net.Timers.Abandon}, r, liars, lapses)
}

// exploreFrom is [explore] with every honest node on the disk first.
func exploreFrom(first disk, r race, liars int, lapses bool) (o outcome) {
	m := &model{race: r, liars: liars, honest: len(r.Nodes) - liars, lapses: lapses, numbers: map[string]uint8{}, moves: map[move]modelNode{}}
	m.number(first)
	count := func(counter *int, if1, if2 bool) {
		if if1 && if2 {
			*counter++
		}
	}
	seen := map[world]bool{{}: true}
	for queue := []world{{}}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		inEffect, promised, released := m.quorum(w, signedVote), m.quorum(w, signedStored), m.quorum(w, signedRelease)
		count(&o.promised, promised, true)
		count(&o.released, released, true)
		count(&o.inEffectAndReleased, inEffect, released)
		count(&o.promisedAndReleased, promised, released)
		for _, next := range m.successors(w) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	o.worlds = len(seen)
	return o
}

func TestNoPromiseIsReleased(t *testing.T) {
	t.Parallel()
	for _, nodes := range long.Or([]int{5, 7}, []int{5}) {
		for name, r := range races(nodes) {
			for _, lapses := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d nodes/%s/lapses=%v", nodes, name, lapses), func(t *testing.T) {
					o := explore(r, 1, lapses)
					t.Logf("%+v", o)
					if o.promised == 0 || o.released == 0 {
						t.Error("the model never reaches one side of the race")
					}
					if o.promisedAndReleased > 0 || !lapses && o.inEffectAndReleased > 0 {
						t.Error("a promise and a release both have a quorum")
					}
				})
			}
		}
	}
}

func TestNoPromiseToALendersRecipientsExpires(t *testing.T) {
	t.Parallel()
	plain, expiring := newScene(5, statement.Offer{}), newScene(5, statement.Offer{Expires: time.Hour})
	for name, r := range map[string]race{
		"recipient": {plain, plain.after(plain.loan(), plain.Complete(plain.bob)), plain.Name(plain.carol)},
		"no expiry": {expiring, expiring.after(expiring.loan()), expiring.Terms(statement.Terms{})},
	} {
		for _, lapses := range []bool{false, true} {
			if o := explore(r, 1, lapses); o.promised == 0 || o.released == 0 || o.promisedAndReleased > 0 {
				t.Errorf("%s, lapses=%v: %+v", name, lapses, o)
			}
		}
	}
}

func TestACancelledLenderIsWidenedAndNotReleased(t *testing.T) {
	t.Parallel()
	s := newScene(5, statement.Offer{})
	widening := s.Sign(s.Sender.Key, statement.Amendment{Delivery: s.ID, Seq: 10, Holders: roster.Filter{Regions: []string{"asia"}}})
	if o := explore(race{s, s.after(s.loan(), s.Cancel()), widening}, 1, true); o.promised == 0 || o.released > 0 {
		t.Errorf("%+v", o)
	}
}

// Two quorums of five or seven share three nodes, so two liars and an old disk
// are one fault too many. The model must find that.
func TestModelFindsTheLimit(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 7} {
		if o := explore(races(nodes)["recipient"], 2, false); o.promisedAndReleased == 0 {
			t.Errorf("%d nodes: %+v", nodes, o)
		}
	}
}

// A removal is asked of one quorum, whose honest nodes show their votes and vote no more. The nodes outside it may vote at
// any time, and the liars vote for everything and show nothing. The model tries every such network.
func TestNoEditThatARemovalRulesOutGetsAQuorum(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 7} {
		s := newScene(nodes, statement.Offer{})
		size, edit := s.Net.Size(), s.Revoke(s.bob)
		named, ruledOut := 0, 0
		for liars := range size.Faulty + 1 { // in the quorum
			for voters := range size.Quorum() - liars + 1 {
				shown := make([][]signed.Message, size.Quorum())
				for i := range voters {
					shown[i] = []signed.Message{edit, edit}
				}
				if len(record.MayHaveVotes(size, shown)) > 0 {
					named++
				} else if ruledOut++; voters+liars+nodes-size.Quorum() >= size.Quorum() {
					t.Errorf("%d nodes: an edit is ruled out, with %d honest votes and %d liars in the quorum", nodes, voters, liars)
				}
			}
		}
		if named == 0 || ruledOut == 0 {
			t.Errorf("%d nodes: %d are named, and %d ruled out", nodes, named, ruledOut)
		}
	}
}
