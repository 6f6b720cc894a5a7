package upgrade

import (
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

func TestAReleaseAcceptsARemovalsDecisionsAndWholeTeams(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Versions), Relays: 3, Records: 4, Users: []string{"alice", "bob", "carol", "dora"}})
	ctx, alice := t.Context(), *c.User("alice")
	alice.Binary = ct.Binary(t)
	path, want := ct.Package(t, 0, 1000, 1)
	id := ct.Must(alice.Send(ctx, path, "bob"))(t).Delivery
	ct.Check(t, alice.Run(ctx, "deputy", "add", "dora").Err())

	dora := ct.Must(front.AsUser(c.User("dora").Home))(t)
	defer dora.Close()
	edit := statement.Revoke{Delivery: ct.Must(delivery.ParseID(id))(t), Seq: 9, Revoked: []identity.ID{ct.Must(identity.ParseID(c.User("bob").ID))(t)}}
	begun := wire.VoteRequest{Delivery: edit.Delivery, Proposals: []signed.Message{signed.Sign(dora.Key, dora.Network.ID, edit)}}
	for _, node := range dora.Network.Records {
		ct.Eventually(t, time.Minute, func() error { // only a quorum is sure to have her appointment
			_, err := front.Ask(ctx, dora, node, wire.RecordVote, begun)
			return err
		})
	}
	ct.Fails(t, alice.Run(ctx, "deputy", "remove", "dora"), 1, "may yet take effect")
	ct.Check(t, alice.Run(ctx, "add", id, "--to", "bob").Err())
	ct.Check(t, alice.Run(ctx, "deputy", "remove", "dora").Err())

	ct.Check(t, alice.Run(ctx, "add", id, "--to-any", "Sound=carol").Err())
	ct.Check(t, alice.Run(ctx, "revoke", id, "--to", "Sound").Err())
	ct.Check(t, c.User("alice").Run(ctx, "add", id, "--to-any", "Sound=carol,dora").Err())
	ct.Receive(t, c.User("bob"), id, want)
	ct.Receive(t, c.User("carol"), id, want)
}
