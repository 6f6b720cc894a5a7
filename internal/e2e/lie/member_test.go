package lie

import (
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
)

// What must hold against these is in package strangers.
func TestAMembersMisbehaviourCanBePlayedByCommand(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: 5})
	p := s.send("first")
	for _, play := range [][]string{
		{"squat", "--offers", "2", "--rounds", "1"},
		{"nag", p.id, "--dir", s.Relays()[0].Dir, "--rounds", "1"},
	} {
		if round := ct.Must(cluster.Last[struct{ Lots int }](s.cheat("bob", play...)))(t); round.Lots == 0 {
			t.Errorf("%s got no lot", play[0])
		}
	}
	for _, bank := range []string{"0", "1ms"} {
		run := s.cheat("bob", "offer", "--offers", "3", "--listing", "1MB", "--bank", bank)
		ct.Check(t, run.Err())
		ct.Check(t, ct.Want("offers on record", strings.Count(run.Stdout, `"delivery"`), 3))
	}
	p.receive("after all that", "carol")
}
