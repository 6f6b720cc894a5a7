package lie

import (
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// What must hold against these is in package strangers.
func TestAMembersMisbehaviourCanBePlayedByCommand(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: 5})
	p := s.send("first")
	grabber := s.Relays()[1]
	ct.Check(t, grabber.Kill())
	for _, play := range [][]string{
		{"squat", "--offers", "2", "--rounds", "1"},
		{"nag", p.id, "--dir", s.Relays()[0].Dir, "--rounds", "1"},
		{"overstate", "--dir", s.Relays()[0].Dir, "--rounds", "1"},
		{"grab", p.id, "--dir", grabber.Dir, "--lots", "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19"},
	} {
		if round := ct.Must(cluster.Last[struct{ Lots int }](s.cheat("bob", play...)))(t); round.Lots == 0 {
			t.Errorf("%s got no lot", play[0])
		}
	}
	ct.Check(t, grabber.Restart(t.Context()))
	ct.Check(t, s.cheat("bob", "bloat", s.User("carol").ID).Err())
	for _, bank := range []string{"0", "1ms"} {
		run := s.cheat("bob", "offer", "--offers", "3", "--listing", "1MB", "--bank", bank)
		ct.Check(t, run.Err())
		ct.Check(t, ct.Want("offers on record", strings.Count(run.Stdout, `"delivery"`), 3))
	}
	p.receive("after all that", "carol")
}
