package recordnode

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

// restate writes a statement of alice's with its mark, as the `deputy remove` of commit f6dab36 did.
func (n *testNet) restate(d *recordtest.Delivery, m signed.Message, moreMarks ...digest.Hash) {
	hash, statements := m.Hash(), []signed.Message{m}
	for _, mark := range append(moreMarks, digest.Sum("restatement", hash[:])) {
		statements = append(statements, n.Sign(n.alice.Key, statement.Revoke{Delivery: d.ID, Seq: 1, Revoked: []identity.ID{identity.ID(mark)}}))
	}
	check(n.t, n.propose(d, statements...))
}

// restateRevocation outranks d's latest statement, which names m.
func (n *testNet) restateRevocation(d *recordtest.Delivery, m *recordtest.Member) {
	n.restate(d, n.Sign(n.alice.Key, statement.Revoke{Delivery: d.ID, Seq: d.Seq, Revoked: []identity.ID{m.ID()}}))
}

// decisions describes what the rules for versions and teams read in a record.
func decisions(r *record.Record) string {
	seq, date := r.TeamRevoked("Sound")
	text := fmt.Sprintf("amended %+v, team revoked at %d on %s\n", r.Amended, seq, date)
	for _, line := range r.Recipients {
		if line.Revoked {
			text += fmt.Sprintln(line.ID.Short(), "revoked at", line.RevokedAt, "on", line.RevokedWhen, "and", line.LastRevoked(), "alone", r.RevokedAlone(line.ID))
		} else {
			text += fmt.Sprintln(line.ID.Short(), "named at", line.NamedAt(), "on", line.Added())
		}
	}
	return text
}

func TestARestatementDecidesNothingAnew(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, _ := n.withDeputy(t)
		erin, team := n.User("erin", 0), statement.Recipients{Team: "Sound"}
		check(t, n.propose(d, d.NameAs(n.carol, team), d.NameAs(erin, team)))
		editor := n.editor()
		editor.Houses = []string{"Sound"}
		check(t, editor.Revoke(t.Context(), d.ID, []identity.ID{n.carol.ID(), erin.ID()}))
		check(t, editor.SetTerms(t.Context(), d.ID, nil, new(n.read(d).Keep)))
		time.Sleep(2 * time.Second)

		want := decisions(n.read(d))
		d.Seq = n.read(d).NextSeq
		var begun []func()
		d.As(dora, func() (none signed.Message) {
			for _, edit := range []signed.Message{d.NameAs(n.carol, team), d.Revoke(n.bob), d.Name(n.bob), d.Terms(statement.Terms{Expires: time.Hour})} {
				begun = append(begun, n.interrupted(d, edit))
			}
			return none
		})
		n.restateRevocation(d, n.carol)
		n.restate(d, d.Name(n.bob))
		n.restate(d, n.Sign(n.alice.Key, statement.Amendment{Delivery: d.ID, Seq: d.Seq, Expires: new(time.Duration(0)), Keep: new(n.read(d).Keep)}))
		if got := decisions(n.read(d)); got != want {
			t.Errorf("the restatements have changed\n%sto\n%s", want, got)
		}
		for i, arrive := range begun {
			arrive()
			if got := decisions(n.read(d)); got != want {
				t.Fatalf("her overruled edit %d has changed\n%sto\n%s", i, want, got)
			}
		}
	})
}

func TestARestatementRestartsNoKeepPeriod(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		d, dora, _ := n.withDeputy(t)
		check(t, n.editor().SetTerms(t.Context(), d.ID, nil, new(10*time.Minute)))
		n.writeTo(d, d.Entries(d.Complete(n.bob)), 0, 1, 2, 3, 4)
		d.Seq = n.read(d).NextSeq
		n.interrupted(d, d.As(dora, func() signed.Message { return d.Name(n.carol) }))
		want := n.read(d).KeepFrom
		time.Sleep(8 * time.Minute)
		n.restateRevocation(d, n.carol)
		time.Sleep(time.Minute)
		if r := n.read(d); r.Ended() || !r.KeepFrom.Equal(want) {
			t.Errorf("ended: %v, and kept from %v, want %v", r.Ended(), r.KeepFrom, want)
		}
		if time.Sleep(3 * time.Minute); !n.read(d).Ended() {
			t.Error("the nodes have restarted the period")
		}
	})
}

func TestARestatedTermShowsOnlyIfItUndoesSomething(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, _ := n.withDeputy(t)
		expire := func(period time.Duration) signed.Message {
			return d.As(dora, func() signed.Message { return d.Terms(statement.Terms{Expires: period}) })
		}
		expect := func(by identity.ID, want int) {
			t.Helper()
			r, changes := n.read(d), 0
			for _, act := range must(r.Acts())(t) {
				if _, is := act.Body.(statement.Amendment); is {
					changes++
				}
			}
			if r.TermsBy != by || changes != want {
				t.Errorf("%d changes, the last by %s; want %d and %s", changes, r.TermsBy, want, by)
			}
		}
		first := expire(2 * time.Hour)
		check(t, n.propose(d, first))
		arrive := n.interrupted(d, expire(time.Hour))
		var sum digest.Hash
		restated := d.Terms(statement.Terms{Expires: 2 * time.Hour})
		for _, hash := range []digest.Hash{first.Hash(), restated.Hash()} {
			sum = digest.Sum("terms so far", sum[:], hash[:])
		}
		n.restate(d, restated, sum)
		expect(dora.ID(), 1)
		arrive()
		expect(identity.ID{}, 3)
	})
}

func TestAnOverruledNewcomerChangesNoBarUntilRevoked(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, _ := n.withDeputy(t)
		erin, team := n.User("erin", 0), statement.Recipients{Team: "Sound"}
		check(t, n.propose(d, d.NameAs(erin, team)))
		check(t, n.propose(d, d.Revoke(erin)))
		arrive := n.interrupted(d, d.As(dora, func() signed.Message { return d.NameAs(n.carol, team) }))
		n.restateRevocation(d, n.carol)
		arrive()
		if seq, _ := n.read(d).TeamRevoked("Sound"); seq == 0 {
			t.Error("the team is no longer revoked")
		}
		if carol, _ := n.read(d).Line(n.carol.ID()); !carol.Revoked || !carol.Overruled {
			t.Errorf("after the restatement: %+v", carol)
		}
		check(t, n.editor().Revoke(t.Context(), d.ID, []identity.ID{n.bob.ID(), erin.ID(), n.carol.ID()}))
		if carol, _ := n.read(d).Line(n.carol.ID()); carol.Overruled {
			t.Error("revoking her has decided nothing")
		}
	})
}
