package sending

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
	"baton/internal/lab/lies/front"
)

// loseEdit runs a command of Alice's until it has its votes, and gives its write to record-0, and no other node.
// Both then go away. The result brings record-0 back, and waits until the nodes have merged.
func loseEdit(c console.Console, id string, args ...string) (nodeReturns func()) {
	c.Helper()
	alice, node := ct.Must(front.AsUser(c.User("alice").Home))(c), c.Records()[0]
	defer alice.Close()
	peer := alice.Network.Records[slices.IndexFunc(alice.Network.Records, func(p network.Peer) bool { return p.Addr == node.Addr })]
	time.Sleep(time.Minute) // in which the nodes settle what came before
	edit, _ := stallEdit(c, id, args...)
	edit.Kill()
	write := wire.WriteRequest{Delivery: ct.Must(delivery.ParseID(id))(c)}
	var statements, votes []signed.Message
	for _, voter := range alice.Network.Records {
		if open := ct.Must(front.Ask(c.Context(), alice, voter, wire.RecordView, wire.ReadRequest{Delivery: write.Delivery, Open: true}))(c).Open; len(open) > 0 {
			again := ct.Must(front.Ask(c.Context(), alice, voter, wire.RecordVote, wire.VoteRequest{Delivery: write.Delivery, Proposals: open}))(c)
			statements, votes = open, append(votes, again.Votes...)
		}
	}
	write.Entries, _ = record.Group(alice.Network, slices.Concat(statements, votes))
	console.Equal(c, "the statements with a quorum's votes", len(write.Entries), 1)
	setLines := func(line memnet.Line) {
		for _, other := range c.Records()[1:] {
			other.Host.SetLine(line)
		}
	}
	setLines(memnet.Line{Delay: 100 * time.Millisecond}) // so that no merge comes before the cut
	ct.Must(front.Ask(c.Context(), alice, peer, wire.RecordWrite, write))(c)
	node.Host.CutOff()
	c.Kill(node)
	setLines(memnet.Line{})
	return func() {
		node.Host.Reconnect()
		c.Restart(node)
		time.Sleep(time.Minute)
	}
}

func TestAnInterruptedEditUndoesNoLaterOne(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		const tosses = 8 // since a hash would decide a tie
		c.Case("an add, and then a revoke", func(c console.Console) {
			for i := range tosses {
				id := c.Send(fmt.Sprint("film", i), 100, "--to bob")
				c.Do("alice revoke --to bob", id)
				nodeReturns := loseEdit(c, id, "add", "--to", "bob")
				console.Equal(c, "Bob's standing", c.Status("alice", id).Recipients[0].Standing, "revoked")
				c.Do("alice revoke --to bob", id)
				nodeReturns()
				console.Equal(c, "Bob's standing in the end", c.Status("alice", id).Recipients[0].Standing, "revoked")
			}
		})
		c.Case("a short term, and then a long one", func(c console.Console) {
			for i := range 2 * tosses {
				id := c.Send(fmt.Sprint("film", i), 100, "--to bob")
				nodeReturns := loseEdit(c, id, "expire", "--expires", "20s")
				console.Equal(c, "whether it has no expiry", c.Status("alice", id).Expires.IsZero(), true)
				c.Do("alice expire --expires 30d", id)
				nodeReturns()
				console.Equal(c, "the days that are left", time.Until(c.Status("alice", id).Expires).Round(24*time.Hour), 30*24*time.Hour)
			}
		})
		c.Case("a cancel, and then a long term and the same send", func(c console.Console) {
			id := c.Send("film", 100, "--to bob")
			nodeReturns := loseEdit(c, id, "cancel")
			console.Equal(c, "the state", c.Status("alice", id).State, "in_custody")
			ct.Fails(c, c.Try("alice expire --expires 30d", id), 1, "cancel")
			again := console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery
			nodeReturns()
			c.Receives("bob", again, "film")
		})
	})
}

func TestOnlyOneOfTwoAddsPutsAPersonInAHouse(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "dana", "eli"}}, func(c console.Console) {
		for i, node := range c.Records() { // without delays, no vote could fall between two others
			node.Host.SetLine(memnet.Line{Delay: time.Duration(2+i) * time.Millisecond})
		}
		for i := range 20 {
			id := c.Send(fmt.Sprint("film", i), 100, "--to bob")
			adds := []string{"--to dana", "--to-any South=dana,eli"}
			first := c.Start("alice add --timeout 30s", id, adds[i%2])
			time.Sleep(time.Duration(i/2*5) * time.Millisecond)
			second := c.Try("alice add --timeout 30s", id, adds[1-i%2])
			console.Equal(c, "whether both exit with 0", c.Finish(first, time.Minute).Code == 0 && second.Code == 0, false)
		}
	})
}
