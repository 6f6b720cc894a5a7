package epochs_test

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestARestoredInviteKeyWithdrawsItsLaterInvitesBySerial(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		registry{c}.allow("guild")
		c.Do("operator network backup --dir ./guild --out ./backup")
		c.Do("operator network restore --dir ./restored --from ./backup")
		for _, count := range []string{"1", "3"} {
			made := console.Last[struct{ Serial, Invite string }](c, "operator network invite --dir ./guild --user school --count", count)
			c.Do("operator network withdraw --dir ./restored --timeout 30s", made.Serial)
			ct.Fails(c, c.Try("stranger"+count+" join", made.Invite), 1, "withdrawn")
		}
		c.Do("ann join", c.Do("operator network invite --dir ./restored --user ann"))
	})
}

func TestAnInviteBeyondItsKeysNewLimitsIsListedAsClosed(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		r := registry{c}
		again := r.allow("guild")
		r.invite("./guild", "small --quota 1GB")
		large := r.invite("./guild", "large --quota 3GB --count 2")
		r.change("$net", "--quota 2GB "+again)
		ct.Fails(c, c.Try("ann join", large), 1, "limits")
		closed := map[string]bool{}
		for _, note := range console.Lines[struct {
			Name   string
			Closed bool
		}](c, "operator network invites --dir ./guild") {
			closed[note.Name] = note.Closed
		}
		console.Equal(c, "whether the large one is closed", closed["guild/large"], true)
		console.Equal(c, "whether the small one is closed", closed["guild/small"], false)
	})
}
