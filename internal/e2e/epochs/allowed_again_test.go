package epochs_test

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestAnInviteKeyThatIsAllowedAgainCanWithdrawItsEarlierMembers(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		allow := "--roles user --add-inviter guild=" + c.Do("operator network inviter --dir ./guild $net/network.json")
		for epoch, change := range []string{allow, "--remove-inviter guild", allow} {
			c.Do("operator network change --dir $net", change)
			for _, node := range c.Records() {
				c.Do(node.Name, "record approve $net/next.json --dir", node.Dir)
			}
			c.AwaitRecords(epoch + 1)
			if epoch == 0 {
				c.Do("ana join", c.Do("operator network invite --dir ./guild --user ana"))
			}
		}
		c.Do("operator network withdraw --dir ./guild ana --timeout 30s")
		c.Write("note", 2)
		ct.Fails(c, c.Try("ana send ./note --timeout 30s --to", c.User("bob").ID), 1, "withdrawn")
	})
}
