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
		for i, arrive := range begun {
			arrive()
			if got := decisions(n.read(d)); got != want {
				t.Fatalf("her overruled edit %d has changed\n%sto\n%s", i, want, got)
			}
		}
	})
}
