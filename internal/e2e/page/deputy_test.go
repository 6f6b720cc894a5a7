package page

import (
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

func TestADeputyIsNamedWorksAndIsRemovedOnThePage(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "dora"}})
	path, _ := ct.Package(t, 0, 1000, 1)
	id := ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--title", "Feature"))(t).Delivery
	senders := ct.StartUI(t, c.User("alice"))
	b.open(senders.Link(t))
	b.click("Contacts")
	b.see("No deputies")
	b.click("Name a deputy")
	b.see("she can read the files")
	b.fill("who", "dora")
	b.confirm("Name this deputy")
	b.seeIn(".deputies", "dora")

	b.open(ct.StartUI(t, c.User("dora")).Link(t))
	b.click("Sent")
	b.see("You are a deputy of alice")
	b.click("Feature")
	b.see("The sender's deputy")
	b.click("Revoke bob")
	b.confirm("Revoke")
	b.see("revoked by")
	ct.Check(t, c.User("dora").Run(t.Context(), "add", id, "--to-link", "North").Err())
	b.see("added by")
	b.shoot("deputy")

	dora := ct.Must(front.AsUser(c.User("dora").Home))(t)
	defer dora.Close()
	begun := wire.VoteRequest{Delivery: ct.Must(delivery.ParseID(id))(t)}
	begun.Proposals = []signed.Message{dora.Sign(statement.Amendment{Delivery: begun.Delivery, Seq: 20, Expires: new(time.Hour)})}
	for _, node := range dora.Network.Records {
		ct.Eventually(t, stepTimeout, func() error { // only a quorum is sure to have her appointment
			_, err := front.Ask(t.Context(), dora, node, wire.RecordVote, begun)
			return err
		})
	}

	b.open(senders.Link(t))
	b.click("Contacts")
	b.click("Remove the deputy dora")
	b.confirm("Remove the deputy")
	b.see("In Feature she had begun to set the expiry to 1h0m0s", "her removal has not ended", "Take her terms")
	b.shoot("deputy-begun")
	b.click("Keep the present terms")
	b.confirm("Keep the present terms")
	b.see("No deputies", "North (a link) in Feature")
	b.shoot("deputies")
}
