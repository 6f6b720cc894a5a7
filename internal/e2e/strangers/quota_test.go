package strangers

import (
	"testing"
	"time"

	"baton"
	"baton/internal/core/identity"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/lies/liar"
	"baton/internal/system/progress"
)

// A quota limits what the network promises to keep, and not what relays with room may hold.
func TestCopiesBeyondAQuotaGoWhenRoomIsShort(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 6}, func(c console.Console) {
		honest := c.Send("film", 1e6, "--to bob")
		files := func() int { return len(console.Lots(c.Relays()...)) }
		const evesLots = 4
		promised := files() + 3*evesLots

		c.Write("file", 2e6)
		eve, bob := invited(c.T, c.Cluster, "eve", "--quota", "5MB"), ct.Must(home.Open(c.User("bob").Home))(c).ID()
		ct.Must(liar.Send(c.Context(), ct.Must(home.Open(eve.Home))(c), "flood", c.Path("file"), []identity.ID{bob}, progress.From(c.Context())))(c)
		console.Equal(c, "whether relays with room hold more than was promised", files() > promised, true)
		for _, relay := range c.Relays() {
			c.Set(relay, "--capacity 1MB")
		}
		c.Await("only the promised copies are left", 3*time.Hour, func() bool { time.Sleep(time.Minute); return files() <= promised })
		console.Equal(c, "the honest delivery's verdict", c.Custody("alice", honest).Verdict, baton.Safe)
		c.Receives("bob", honest, "film")
	})
}

func TestTheHintForTooSmallAQuotaSaysWhatALargerInviteCosts(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Write("film", 3e6)
		eve := invited(c.T, c.Cluster, "eve", "--quota", "1MB")
		ct.Fails(c, eve.Run(c.Context(), "send", c.Path("film"), "--to-link", "North"), 5, "can never fit your quota", "needs a new home, and gives you a new id")
	})
}
