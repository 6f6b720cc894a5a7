package recordnode

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// begin gets the votes of some nodes for a deputy's edit, as a command does that then loses its connection.
func (n *testNet) begin(d *recordtest.Delivery, deputy *recordtest.Member, edit signed.Message, nodes ...int) {
	for _, i := range nodes {
		must(call(n, deputy.Key, i, wire.RecordVote, wire.VoteRequest{Delivery: d.ID, Proposals: []signed.Message{edit}, Attachments: d.Attachments}))(n.t)
	}
}

// inEffect describes all of a record that a deputy's edit can change.
func inEffect(r *record.Record) string {
	text := fmt.Sprint(r.State, " expires ", r.Expires, " keep ", r.Keep)
	for _, line := range slices.SortedFunc(slices.Values(r.Recipients), func(a, b record.Recipient) int { return identity.Compare(a.ID, b.ID) }) {
		if !line.Revoked {
			text += fmt.Sprintf("; %s in %q by %s at %s with %s", line.ID.Short(), line.Team, line.AddedBy.Short(), line.Added(), line.PackageKey)
		}
	}
	return text
}

func TestARemovalRevivesNoFailedEdit(t *testing.T) {
	for _, voters := range [][]int{{0}, {0, 2}} { // a node that restarts takes over a peer's votes
		t.Run(fmt.Sprint(len(voters), " votes"), func(t *testing.T) {
			t.Parallel()
			inFakeTime(t, func(t *testing.T) {
				n := startNet(t, netOptions{timers: noGossip})
				d, dora, remove := n.withDeputy(t)
				want := inEffect(n.read(d))
				d.As(dora, func() (none signed.Message) {
					for _, edit := range []signed.Message{d.Name(n.carol), d.Revoke(n.bob), d.Terms(statement.Terms{Expires: time.Hour})} {
						n.begin(d, dora, edit, voters...)
					}
					return none
				})
				n.stop(1)
				if len(voters) == 1 {
					check(t, remove())
				} else if begun := n.undecided(remove()); len(begun) != 3 { // with a liar's vote and the absent node's
					t.Errorf("the removal names %+v", begun)
				}
				if got := inEffect(n.read(d)); got != want {
					t.Errorf("the removal has changed\n%s to\n%s", want, got)
				}
			})
		})
	}
}

func TestACancelWithOneVoteEndsWithTheRemoval(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		n.begin(d, dora, d.CancelAs(dora), 0)
		n.stop(1)
		check(t, remove())
		must(n.editor().Add(t.Context(), d.ID, sender.Addressees{Links: []string{"North"}}))(t)

		check(t, n.nameAgain(dora))
		for _, i := range []int{0, 2, 3, 4} {
			if _, err := call(n, dora.Key, i, wire.RecordVote, wire.VoteRequest{Delivery: d.ID, Proposals: []signed.Message{d.CancelAs(dora)}}); !wire.Forbidden.Has(err) {
				t.Errorf("node %d adds to the vote that she has kept: %v", i, err)
			}
		}
		must(n.editor().Add(t.Context(), d.ID, sender.Addressees{Links: []string{"South"}}))(t)
	})
}

func TestACancelWithOneVoteBlocksNoDecision(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		n.interrupted(d, d.As(dora, func() signed.Message { return d.Revoke(n.bob) }))
		n.begin(d, dora, d.CancelAs(dora), 0)
		n.stop(1)
		check(t, n.decide(d.ID, n.undecided(remove())[0].Decisions[0]))
		check(t, remove())
	})
}

func TestTheMarkOfADeadCancelIsStillRead(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, _ := n.withDeputy(t)
		n.begin(d, dora, d.CancelAs(dora), 0)
		n.stop(1)
		if _, err := n.editor().Add(t.Context(), d.ID, sender.Addressees{Links: []string{"North"}}); err == nil {
			t.Fatal("her vote is not heeded")
		}
		check(t, n.as(n.alice).Depute(t.Context(), statement.Deputation{Deputy: record.DeadCancel(dora.ID(), d.ID), Time: 2, Removed: true, Member: n.alice.Membership}))
		must(n.editor().Add(t.Context(), d.ID, sender.Addressees{Links: []string{"North"}}))(t)
	})
}

func TestSheIsNotNamedAgainWhileHerCancelMayHaveItsVotes(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		n.interrupted(d, d.CancelAs(dora))
		n.undecided(remove())
		begun := n.undecided(n.nameAgain(dora))
		if strings.Contains(begun[0].Text, "did not answer") {
			t.Error("all nodes are up, and she had begun to ", begun[0].Text)
		}
		time.Sleep(time.Second)
		for i := range n.nodes {
			if _, err := call(n, n.alice.Key, i, wire.RecordDepute, n.Depute(n.alice, dora, time.Now().UnixMilli(), false)); !wire.Conflict.Has(err) {
				t.Errorf("node %d, asked to name her: %v", i, err)
			}
		}
		check(t, n.decide(d.ID, begun[0].Decisions[0]))
		check(t, n.nameAgain(dora))
	})
}

func TestACancelThatTheRemovalMissedIsDeadWhenSheIsNamedAgain(t *testing.T) {
	for _, backInTime := range []bool{true, false} {
		t.Run(fmt.Sprint("its node is back in time: ", backInTime), func(t *testing.T) {
			t.Parallel()
			inFakeTime(t, func(t *testing.T) {
				n := startNet(t, netOptions{})
				d, dora, remove := n.withDeputy(t)
				n.begin(d, dora, d.CancelAs(dora), 0)
				n.stop(0)
				if check(t, remove()); backInTime {
					n.start(0)
				}
				time.Sleep(time.Minute)
				if check(t, n.nameAgain(dora)); !backInTime {
					n.start(0)
				}
				time.Sleep(time.Minute)
				n.stop(1) // so that every quorum has the vote
				must(n.editor().Add(t.Context(), d.ID, sender.Addressees{Links: []string{"North"}}))(t)
			})
		})
	}
}

func TestARemovalNeitherFinishesNorHidesACancelThatMayHaveItsVotes(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		n.begin(d, dora, d.CancelAs(dora), 0, 2)
		n.stop(1)
		for range 2 {
			if begun := n.undecided(remove()); begun[0].Edit != record.Cancelling || n.read(d).Cancelled {
				t.Fatalf("the removal names %+v, and the delivery is %s", begun, n.read(d).State)
			}
		}
		if _, err := n.editor().Add(t.Context(), d.ID, sender.Addressees{Links: []string{"North"}}); err == nil {
			t.Error("a delivery that she may yet cancel takes a recipient")
		}
		check(t, n.propose(d, d.Cancel()))
		check(t, remove())
	})
}

func TestARemovalSaysWhenAnAbsentNodeMayRuleOutHerCancel(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		n.begin(d, dora, d.CancelAs(dora), 0, 2)
		n.nodes[1].lag.Store(int64(time.Minute))
		if text := n.undecided(remove())[0].Text; !strings.Contains(text, "1 of the record nodes did not answer") {
			t.Error("the sender is told only that she had begun to ", text)
		}
		n.nodes[1].lag.Store(0)
		time.Sleep(2 * time.Minute)
		check(t, remove())
	})
}

func TestThePresentTermsKeepTheDateOfExpiry(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		check(t, n.propose(d, d.Terms(statement.Terms{Expires: time.Hour})))
		want := n.read(d).ExpiresAt
		arrive := n.interrupted(d, d.As(dora, func() signed.Message { return d.Terms(statement.Terms{Expires: time.Second}) }))
		time.Sleep(20 * time.Minute)
		check(t, n.decide(d.ID, n.undecided(remove())[0].Decisions[0]))
		check(t, remove())
		if arrive(); n.read(d).ExpiresAt.Before(want) || n.read(d).ExpiresAt.After(want.Add(time.Minute+5*time.Second)) {
			t.Errorf("it expires at %v, want %v", n.read(d).ExpiresAt, want)
		}
	})
}

func TestThePresentTermsNeverGoByTheSendersOwnClock(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, _ := n.withDeputy(t)
		check(t, n.propose(d, d.Terms(statement.Terms{Expires: time.Hour})))
		n.interrupted(d, d.As(dora, func() signed.Message { return d.Terms(statement.Terms{Expires: time.Second}) }))
		alice := n.alicesAccount()
		defer alice.Close()
		alice.Home.Network = &network.Network{ID: n.Net.ID} // it has no node that could tell the time
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, _, err := alice.RemoveDeputy(ctx, dora.ID().String())
		if undecided, is := errors.AsType[*account.UndecidedError](err); is || err == nil {
			t.Errorf("the removal gives %v, and offers %+v", err, undecided)
		}
	})
}

func TestARevocationThatPrecedesTheSendsNamingsIsAtStake(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		_, dora, remove := n.withDeputy(t)
		d := n.offer(n.alice, 1<<20, keep)
		check(t, n.admit(d))
		naming := d.Name(n.bob)
		check(t, n.propose(d, d.Appoint(dora)))
		time.Sleep(time.Second)
		arrive := n.interrupted(d, d.As(dora, func() signed.Message { return d.Revoke(n.bob) }))
		n.undecided(remove())
		check(t, n.propose(d, naming))
		check(t, n.decide(d.ID, n.undecided(remove())[0].Decisions[0]))
		check(t, remove())
		if arrive(); n.read(d).Recipients[0].Revoked {
			t.Error("she has revoked Bob after her removal")
		}
	})
}

func TestARemovalNeverMakesHerAdditionTheSendersOwn(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		check(t, n.propose(d, d.As(dora, func() signed.Message { return d.Name(n.carol) })))
		n.interrupted(d, d.As(dora, func() signed.Message { return d.Revoke(n.carol) }))
		err := remove()
		if carol, _ := n.read(d).Line(n.carol.ID()); err == nil || carol.Revoked || carol.AddedBy != dora.ID() {
			t.Fatalf("the removal gives %v, and leaves %+v", err, carol)
		}
		check(t, n.editor().Revoke(t.Context(), d.ID, []identity.ID{n.carol.ID()}))
		check(t, remove())
	})
}

func TestADeputationThatWasReadOnceIsReadAgain(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		_, dora, _ := n.withDeputy(t)
		must(call(n, n.alice.Key, 0, wire.RecordDepute, n.Depute(n.alice, dora, 2, true)))(t)
		for _, slow := range []int{1, 0} {
			n.nodes[slow].lag.Store(int64(time.Second))
			if !must(n.as(n.alice).Deputations(t.Context(), n.alice.ID()))(t)[dora.ID()].Removed {
				t.Errorf("without node %d, she is a deputy", slow)
			}
			n.nodes[slow].lag.Store(0)
			time.Sleep(5 * time.Second)
		}
	})
}

func TestARemovalOutranksANamingThatOnlyAnAbsentNodeHas(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		dora := n.User("dora", 0)
		n.joinEverywhere(n.alice)
		n.joinEverywhere(dora)
		must(call(n, n.alice.Key, 0, wire.RecordDepute, n.Depute(n.alice, dora, 1, false)))(t)
		n.stop(0)
		for range 2 {
			if err := n.removeDeputy(dora); err == nil || !strings.Contains(err.Error(), "never been your deputy") {
				t.Fatalf("the removal gives %v", err)
			}
		}
		n.start(0)
		n.stop(1)
		if !must(n.as(n.alice).Deputations(t.Context(), n.alice.ID()))(t)[dora.ID()].Removed {
			t.Error("she has become a deputy")
		}
	})
}
