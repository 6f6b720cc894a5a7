package recordnode

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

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

func TestARemovalDecidesNothingAnew(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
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
		check(t, remove())
		if got := decisions(n.read(d)); got != want {
			t.Errorf("the removal has changed\n%sto\n%s", want, got)
		}
		together := map[int][]identity.ID{} // commit 9f0f77b knows no marks, and counts the keys at each Seq
		for _, act := range must(n.read(d).Acts())(t) {
			if b, is := act.Body.(statement.Revoke); is {
				together[b.Seq] = append(together[b.Seq], b.Revoked...)
			}
		}
		for seq, keys := range together {
			if len(keys) == 1 && keys[0] == n.carol.ID() {
				t.Errorf("for commit 9f0f77b, Carol is revoked alone at %d", seq)
			}
		}
		for i, arrive := range begun {
			arrive()
			if got := decisions(n.read(d)); got != want {
				t.Fatalf("her overruled edit %d has changed\n%sto\n%s", i, want, got)
			}
		}
	})
}

func TestARemovalRestartsNoKeepPeriod(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		d, dora, remove := n.withDeputy(t)
		check(t, n.editor().SetTerms(t.Context(), d.ID, nil, new(10*time.Minute)))
		n.writeTo(d, d.Entries(d.Complete(n.bob)), 0, 1, 2, 3, 4)
		d.Seq = n.read(d).NextSeq
		n.interrupted(d, d.As(dora, func() signed.Message { return d.Name(n.carol) }))
		want := n.read(d).KeepFrom
		time.Sleep(8 * time.Minute)
		check(t, remove())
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
		d, dora, remove := n.withDeputy(t)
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
		check(t, n.propose(d, expire(2*time.Hour)))
		arrive := n.interrupted(d, expire(time.Hour))
		check(t, remove())
		expect(dora.ID(), 1)
		arrive()
		expect(identity.ID{}, 3)
	})
}

func TestAnOverruledNewcomerChangesNoBarUntilRevoked(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d, dora, remove := n.withDeputy(t)
		erin, team := n.User("erin", 0), statement.Recipients{Team: "Sound"}
		check(t, n.propose(d, d.NameAs(erin, team)))
		check(t, n.propose(d, d.Revoke(erin)))
		arrive := n.interrupted(d, d.As(dora, func() signed.Message { return d.NameAs(n.carol, team) }))
		check(t, remove())
		arrive()
		if seq, _ := n.read(d).TeamRevoked("Sound"); seq == 0 {
			t.Error("the team is no longer revoked")
		}
		if carol, _ := n.read(d).Line(n.carol.ID()); !carol.Revoked || !carol.Overruled {
			t.Errorf("after the removal: %+v", carol)
		}
		check(t, n.editor().Revoke(t.Context(), d.ID, []identity.ID{n.bob.ID(), erin.ID(), n.carol.ID()}))
		if carol, _ := n.read(d).Line(n.carol.ID()); carol.Overruled {
			t.Error("revoking her has decided nothing")
		}
	})
}
