package epochs_test

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestTheDeputiesOfAnyOneUserCanBeVoided(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		enact(c, "--roles user --count 1 --add-inviter guild="+newInviteKey(c))
		c.Do("ann join --timeout 30s", c.Do("operator network invite --dir ./key --user ann"))
		c.Do("ben join --timeout 30s", c.Do("operator network invite --dir $net --user school --count 2"))
		for _, group := range []string{"guild", "school"} {
			ct.Fails(c, c.Try("operator network withdraw --dir $net --void-deputies", group), 2, "one user")
		}
		for who, seats := range ct.InOrder(map[string][]string{"ann": {"guild/ann"}, "ben": {"school#1", "school#2"}}) { // ben has one of the two
			c.Write("note", 5)
			id := console.Last[struct{ Delivery string }](c, who, "send ./note --to", c.User("alice").ID).Delivery
			c.Do(who, "deputy add", c.User("bob").ID)
			for _, seat := range seats {
				c.Do("operator network withdraw --dir $net --void-deputies", seat)
			}
			ct.Fails(c, c.Try("bob cancel", id), 3)
		}
	})
}
