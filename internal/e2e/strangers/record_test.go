package strangers

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/lies/liar"
)

// sentToBob returns a delivery of alice's that has no grace.
func sentToBob(t *testing.T, c *cluster.Cluster, flags ...string) (delivery.ID, sample.Manifest) {
	t.Helper()
	path, want := ct.Package(t, 0, 100_000, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob", append(flags, "--keep", "0")...))(t)
	return delivery.ID(ct.Must(digest.Parse(sent.Delivery))(t)), want
}

func TestAFinishedRecordCannotBeRewritten(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c, ctx := ct.Start(t, cluster.Options{Relays: 3}), t.Context()
		alice, bob := c.User("alice"), c.User("bob")
		delivered, want := sentToBob(t, c)
		expired, _ := sentToBob(t, c, "--expires", "1s")
		ct.Receive(t, bob, delivered.String(), want)
		proved := func(id delivery.ID) string {
			proof := filepath.Join(t.TempDir(), "proof")
			ct.Check(t, alice.Run(ctx, "proof", id.String(), "--out", proof).Err())
			run := c.Operator().JSON(ctx, "verify", proof, "--network", c.NetworkFile)
			ct.Check(t, run.Err())
			return run.Stdout
		}
		for id, state := range map[delivery.ID]string{delivered: "delivered", expired: "expired"} {
			ct.AwaitRelease(t, alice, id.String())
			before := proved(id)
			ct.Check(t, ct.Want("it is "+state, strings.Contains(before, `"state":"`+state+`"`), true))
			_ = liar.SignReceipt(ctx, actor(t, bob), id, time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC))
			_ = liar.CancelLate(ctx, actor(t, alice), id)
			alice.Run(ctx, "revoke", id.String(), "--to", "bob")
			ct.Check(t, ct.Want("the record that is "+state, proved(id), before))
		}
	})
}

func TestARevokedRecipientCannotDeleteTheData(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c, ctx := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}), t.Context()
		alice, bob := c.User("alice"), c.User("bob")
		id, want := sentToBob(t, c)
		ct.Check(t, alice.Run(ctx, "revoke", id.String(), "--to", "bob").Err())
		ct.Check(t, liar.SignReceipt(ctx, actor(t, bob), id, time.Time{}))

		// A release that fell due later has happened, so this one would have too.
		other, otherWant := sentToBob(t, c)
		ct.Receive(t, bob, other.String(), otherWant)
		ct.AwaitRelease(t, alice, other.String())
		ct.Fails(t, alice.Run(ctx, "add", id.String(), "--to", "carol"), 0)
		ct.Receive(t, c.User("carol"), id.String(), want)
		ct.AwaitRelease(t, alice, id.String())
	})
}

// A script that waits for the delivery may go on to delete its source.
func TestARevokedRecipientsReceiptEndsNoWait(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c, ctx := ct.Start(t, cluster.Options{Relays: 3}), t.Context()
		alice := c.User("alice")
		id, _ := sentToBob(t, c)
		ct.Check(t, alice.Run(ctx, "revoke", id.String(), "--to", "bob").Err())
		ct.Check(t, liar.SignReceipt(ctx, actor(t, c.User("bob")), id, time.Time{}))
		ct.Fails(t, alice.Run(ctx, "status", id.String(), "--wait", "--timeout", "2s"), 75)
		ct.Check(t, alice.Run(ctx, "cancel", id.String()).Err())
		ct.AwaitRelease(t, alice, id.String())
		ct.Fails(t, alice.Run(ctx, "status", id.String(), "--wait"), 3)
	})
}
