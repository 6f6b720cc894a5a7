package recordnode

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/role/account"
)

// A story's deputies are among the keys that it names, so some are recipients too.
func fewDeputies() []*recordtest.Member { return people()[:2] }

func (s *story) someDeputy() *recordtest.Member {
	return fewDeputies()[rapid.IntRange(0, 1).Draw(s.t, "deputy")]
}

func (s *story) deputationKeys() []digest.Hash {
	keys := []digest.Hash{record.VoidingKey(s.d.Sender.Serial)}
	for _, deputy := range fewDeputies() {
		keys = append(keys, record.DeputationKey(s.d.Sender.ID(), deputy.ID()))
	}
	return keys
}

// spread gives some nodes a deputation as a peer would, since a story's people need not have joined.
func (s *story) spread(m signed.Message) {
	d, err := record.ReadDeputation(m)
	need(s.t, "read a deputation", err)
	for _, n := range s.some("told") {
		write, err := n.checkDeputation(d.Key(), m)
		need(s.t, "check a deputation", err)
		need(s.t, "store a deputation", n.store.update(context.Background(), write))
	}
}

func (s *story) appoint() {
	deputy := s.someDeputy()
	s.spread(s.Depute(s.d.Sender, deputy, 1, false))
	s.propose([]signed.Message{s.d.Appoint(deputy)})
}

func (s *story) depute() {
	if s.seldom("the operator voids") {
		s.spread(s.Sign(s.Key, statement.Voiding{Invite: s.d.Sender.Serial}))
	}
	s.spread(s.Depute(s.d.Sender, s.someDeputy(), rapid.Int64Range(1, 3).Draw(s.t, "time"), rapid.Bool().Draw(s.t, "removed")))
}

func (s *story) editAsDeputy() {
	for _, deputy := range fewDeputies() {
		if s.seldom("cancels") {
			s.propose([]signed.Message{s.d.CancelAs(deputy)})
		}
		edits := []func(){s.namePeople, s.nameLinks, s.revoke, s.changeTerms}
		s.d.As(deputy, func() (none signed.Message) {
			edits[rapid.IntRange(0, len(edits)-1).Draw(s.t, "edit")]()
			return none
		})
	}
}

// A removal is a story in which a deputy keeps the votes for her edits, and one node adds its own in secret. The sender
// runs the real commands, and picks among the decisions that she is offered.
type removal struct {
	*testNet
	*rand.Rand
	d      *recordtest.Delivery
	dora   *recordtest.Member
	people []*recordtest.Member
	kept   []record.Entry
}

// TestSearchOfRemovals checks that a removal signs nothing in a delivery, and that once it has succeeded, no votes that
// the deputy has kept change any access or term.
func TestSearchOfRemovals(t *testing.T) {
	t.Parallel()
	decided := 0
	for seed, began := 0, time.Now(); !t.Failed() && (seed < long.Or(60, 8) || time.Since(began) < *searchFor); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inFakeTime(t, func(t *testing.T) {
				r := &removal{testNet: startNet(t, netOptions{timers: noGossip}), Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
				r.d, r.dora, _ = r.withDeputy(t)
				r.people = []*recordtest.Member{r.bob, r.carol, r.User("erin", 0)}
				r.joinEverywhere(r.people[1])
				r.joinEverywhere(r.people[2])
				decided += r.play()
			})
		})
	}
	t.Logf("%d decisions", decided)
}

func (r *removal) play() (decided int) {
	for range 3 + r.IntN(8) {
		[]func(){r.beginEdit, r.beginEdit, r.beginEdit, r.editPlainly, r.restart}[r.IntN(5)]()
	}
	down := r.IntN(2 * len(r.nodes))
	if down < len(r.nodes) {
		r.stop(down)
	}
	decided = r.remove()
	if down < len(r.nodes) {
		r.start(down)
	}
	for range r.IntN(3) {
		r.editPlainly()
	}
	if r.read(r.d).Ended() {
		return decided
	}
	r.publishKept()
	check(r.t, r.nameAgain(r.dora))
	time.Sleep(time.Second) // for the node that is not in the quorum
	if cancel := r.d.CancelAs(r.dora); len(r.votes(cancel, 0, 1, 2, 3, 4)) > 0 {
		r.t.Error("she gets votes for her cancel once she is named again")
	}
	check(r.t, r.decide(r.d.ID, account.Decision{Edit: record.Adding, Who: account.Who{Links: []string{"West"}}}))
	return decided
}

func (r *removal) votes(m signed.Message, nodes ...int) (votes []signed.Message) {
	for _, i := range nodes {
		reply, _ := call(r.testNet, r.dora.Key, i, wire.RecordVote, wire.VoteRequest{Delivery: r.d.ID, Proposals: []signed.Message{m}, Attachments: r.d.Attachments})
		votes = append(votes, reply.Votes...)
	}
	return votes
}

// beginEdit asks some honest nodes for their votes, and may show the edit to some nodes.
func (r *removal) beginEdit() {
	known := r.read(r.d)
	r.d.Seq = max(known.NextSeq-2+r.IntN(4), 0)
	edit := r.d.As(r.dora, func() signed.Message {
		switch who, line := r.people[r.IntN(3)], known.Recipients[r.IntN(len(known.Recipients))]; r.IntN(12) {
		case 0:
			return r.d.CancelAs(r.dora)
		case 1, 2, 3:
			return r.d.NameAs(who, statement.Recipients{Team: []string{"", "Sound"}[r.IntN(2)]})
		case 4, 5:
			return r.d.NameAs(guest("her link"), statement.Recipients{Link: "South"})
		case 6:
			return r.d.Revoke(who)
		case 7, 8, 9:
			return r.Sign(r.dora.Key, statement.Revoke{Delivery: r.d.ID, Seq: r.d.Seq + 1, Revoked: []identity.ID{line.ID}})
		default:
			return r.d.Terms(statement.Terms{Expires: time.Duration(r.IntN(3)) * 24 * time.Hour, Keep: time.Duration(1+r.IntN(3)) * time.Hour})
		}
	})
	entry := record.Entry{Statement: edit, Votes: r.votes(edit, r.Perm(4)[:1+r.IntN(4)]...)}
	entry.Votes = append(entry.Votes, r.Sign(r.Nodes[4], statement.Vote{Delivery: r.d.ID, For: edit.Hash()}))
	if r.kept = append(r.kept, entry); r.IntN(4) == 0 && edit.Kind != (statement.Cancellation{}).Kind() {
		r.publish(entry, r.Perm(5)[:1+r.IntN(5)]...)
	}
}

func (r *removal) publish(e record.Entry, nodes ...int) {
	if len(e.Votes) >= r.Net.Quorum() {
		e.Votes = e.Votes[:r.Net.Quorum()]
		r.writeTo(r.d, []record.Entry{e}, nodes...)
	}
}

// editPlainly has the sender try an edit, which a begun cancel or a team may keep from her.
func (r *removal) editPlainly() {
	who := []string{r.people[r.IntN(3)].ID().String()}
	edits := []account.Decision{
		{Edit: record.Adding, Who: account.Who{People: who}},
		{Edit: record.Adding, Who: account.Who{Teams: []account.Team{{Name: "Sound", Members: who}}}},
		{Edit: record.Adding, Who: account.Who{Links: []string{"North"}}},
		{Edit: record.Revoking, Who: account.Who{People: who}},
		{Edit: record.Expiring, Expires: new(7 * 24 * time.Hour)},
	}
	_ = r.decide(r.d.ID, edits[r.IntN(len(edits))])
}

func (r *removal) restart() {
	i := r.IntN(len(r.nodes))
	r.stop(i)
	r.start(i)
}

// signedBySender returns what any node that is up has of the sender's, on record or open.
func (r *removal) signedBySender() map[digest.Hash]bool {
	time.Sleep(time.Second) // for the node that is not in the quorum
	all := map[digest.Hash]bool{}
	for i := range r.nodes {
		reply, _ := call(r.testNet, r.alice.Key, i, wire.RecordView, wire.ReadRequest{Delivery: r.d.ID, Open: true})
		for _, e := range reply.Entries {
			reply.Open = append(reply.Open, e.Statement)
		}
		for _, m := range reply.Open {
			if m.Author.ID() == r.alice.ID() {
				all[m.Hash()] = true
			}
		}
	}
	return all
}

// remove repeats the removal until it succeeds, and returns how many decisions that took.
func (r *removal) remove() (decided int) {
	for range 4 {
		before := r.signedBySender()
		err := r.removeDeputy(r.dora)
		for hash := range r.signedBySender() {
			if !before[hash] {
				r.t.Fatal("the removal has signed a statement in the delivery")
			}
		}
		if _, waits := errors.AsType[*account.UndecidedError](err); !waits {
			check(r.t, err)
			return decided
		}
		for _, edit := range r.undecided(err) {
			decision := edit.Decisions[r.IntN(len(edit.Decisions))]
			r.t.Logf("she had begun to %s: %s", edit.Text, decision.Command(r.d.ID))
			if decided++; !r.read(r.d).Ended() {
				check(r.t, r.decide(r.d.ID, decision))
			}
		}
	}
	r.t.Fatal("the decisions never end the removal")
	return decided
}

// publishKept has the former deputy ask for the votes that she lacks, and show each edit that has a quorum.
func (r *removal) publishKept() {
	state := func() string { return fmt.Sprint(inEffect(r.read(r.d)), " until ", r.read(r.d).ExpiresAt) }
	want := state()
	for _, e := range r.kept {
		for _, vote := range r.votes(e.Statement, 0, 1, 2, 3) {
			if !slices.ContainsFunc(e.Votes, func(old signed.Message) bool { return old.Author == vote.Author }) {
				e.Votes = append(e.Votes, vote)
			}
		}
		if r.publish(e, 0, 1, 2, 3, 4); state() != want {
			r.t.Fatalf("her %s has changed\n%s to\n%s", e.Statement.Kind, want, state())
		}
	}
}
