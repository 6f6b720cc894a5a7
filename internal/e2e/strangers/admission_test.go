package strangers

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/statement"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
	"baton/internal/lab/lies/liar"
)

// fillWithOffers makes idle offers of falling size until none is admitted.
func fillWithOffers(t *testing.T, u *cluster.User) {
	t.Helper()
	a := actor(t, u)
	for listing := int64(geometry.MaxListingBytes); listing >= geometry.Align; {
		g := geometry.Geometry{ListingBytes: listing, PieceBytes: int(min(listing, 1<<20)), Data: 1, Parity: 159, StripeRows: 256}
		if _, err := liar.OfferIdly(t.Context(), a, g); err != nil {
			listing /= 2
		}
	}
}

func aliceSends(t *testing.T, c *cluster.Cluster, bytes int64) {
	t.Helper()
	path, _ := ct.Package(t, 0, bytes, 1)
	ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--timeout", "30s"))(t)
}

// awaitUploading waits until want of u's deliveries are uploading.
func awaitUploading(t *testing.T, u *cluster.User, want int) {
	t.Helper()
	ct.Eventually(t, time.Minute, func() error {
		run := u.JSON(t.Context(), "sent")
		return cmp.Or(run.Err(), ct.Want("uploading", strings.Count(run.Stdout, `"state":"uploading"`), want))
	})
}

func TestOneUserCannotFillTheNetwork(t *testing.T) {
	t.Parallel()
	for _, quota := range []string{"1B", "100TB"} {
		t.Run(quota, func(t *testing.T) {
			t.Parallel()
			c := ct.Start(t, cluster.Options{Relays: 4})
			fillWithOffers(t, invited(t, c, "eve", "--quota", quota))
			aliceSends(t, c, 5e6)
		})
	}
}

func TestAWithdrawalFreesWhatWasNotHandedOff(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, Capacity: 50e6})
	eve := invited(t, c, "eve")
	fillWithOffers(t, eve)
	offers := ct.Must(eve.Sent(t.Context()))(t)
	ct.Check(t, ct.Want("whether there are offers", len(offers) > 0, true))
	ct.Check(t, c.Operator().Run(t.Context(), "network", "withdraw", "--dir", c.Dir, "eve").Err())
	node := ct.Must(front.AsRecordNode(c.Records()[0].Dir))(t) // eve is shown nothing now
	defer node.Close()
	for _, offer := range offers {
		ct.Eventually(t, time.Minute, func() error {
			r, err := node.Records.Read(t.Context(), ct.Must(delivery.ParseID(offer.Delivery))(t))
			if err != nil {
				return err
			}
			return ct.Want("whether it is released", r.Release != nil, true)
		})
	}
	aliceSends(t, c, 20e6)
}

func TestGrantsCannotBeBanked(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4})
	eve := invited(t, c, "eve", "--quota", "1GB")
	a, grants := actor(t, eve), make([]statement.Grant, 12)
	for i := range grants {
		ct.Eventually(t, time.Minute, func() (err error) {
			grants[i], err = liar.BankGrant(t.Context(), a, ct.Must(geometry.Plan(100, 1e9))(t))
			return err
		})
	}
	for _, grant := range grants {
		ct.Check(t, a.Records.Confirm(t.Context(), grant))
	}
	awaitUploading(t, eve, 1)
	aliceSends(t, c, 5e6)
}

func TestAWithdrawnSenderChangesNothing(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, Users: []string{"alice", "bob", "carol"}})
	path, manifest := ct.Package(t, 0, 1e5, 1)
	d := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t).Delivery
	ct.Check(t, c.Operator().Run(t.Context(), "network", "withdraw", "--dir", c.Dir, "alice").Err())
	for _, edit := range [][]string{{"add", d, "--to", "carol"}, {"revoke", d, "--to", "bob"}, {"expire", d, "--expires", "1s"}, {"cancel", d}} {
		t.Run(edit[0], func(t *testing.T) { ct.Fails(t, c.User("alice").Run(t.Context(), edit...), 1, "withdrawn") })
	}
	ct.Receive(t, c.User("bob"), d, manifest)
}

func TestTheSenderIsToldOfAWithdrawnRecipient(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4})
	path, _ := ct.Package(t, 0, 1e5, 1)
	d := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t).Delivery
	ct.Check(t, c.Operator().Run(t.Context(), "network", "withdraw", "--dir", c.Dir, "bob").Err())
	if run := c.User("alice").Run(t.Context(), "status", d); !strings.Contains(run.Stdout, "its invite is withdrawn") {
		t.Errorf("status shows:\n%s%s", run.Stdout, run.Stderr)
	}
}

func TestAUserHasAQuotaByDefault(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3})
	if run := c.Operator().JSON(t.Context(), "network", "invite", "--dir", c.Dir, "--user", "eve"); !strings.Contains(run.Stdout, `"quota":16000000000000`) {
		t.Errorf("the invite is %s%s", run.Stdout, run.Stderr)
	}
}

func TestOneSendersBacklogStopsNobody(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 8, TimeScale: 60})
	for seed := range uint64(20) { // of 21 lots each
		path, _ := ct.Package(t, 0, 2e6, seed)
		ct.Must(c.User("bob").Send(t.Context(), path, "alice", "--copies", "8"))(t)
	}
	ct.Check(t, c.Relays()[0].Kill())
	ct.Eventually(t, time.Minute, func() error {
		status, err := cluster.Last[struct{ Backlog int }](c.Operator().JSON(t.Context(), "network", "status", "--dir", c.Dir))
		return cmp.Or(err, ct.Want("a backlog of over 300 lots", status.Backlog > 300, true))
	})
	aliceSends(t, c, 1e5)
}

// A node that lies, or has not heard of the withdrawal, takes a cancel that the others refuse.
func TestOneNodeCannotCancelForAWithdrawnSender(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, TimeScale: 60})
	path, manifest := ct.Package(t, 0, 1e5, 1)
	d := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t).Delivery
	ct.Check(t, c.Operator().Run(t.Context(), "network", "withdraw", "--dir", c.Dir, "alice").Err())
	node := ct.Must(front.AsRecordNode(c.Records()[0].Dir))(t)
	defer node.Close()
	if err := liar.CancelThrough(t.Context(), actor(t, c.User("alice")), node, delivery.ID(ct.Must(digest.Parse(d))(t))); err == nil {
		t.Error("the record nodes took the cancel")
	}
	ct.Receive(t, c.User("bob"), d, manifest)
}
