package sending

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestARerunAndAnAddNameAWithdrawnRecipient(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob"}})
	r := newResend(t, c)
	first, _ := r.send()
	ct.Check(t, c.Operator().Run(t.Context(), "network", "withdraw", "--dir", c.Dir, "bob").Err())
	_, warnings := r.send()
	r.wantSaid(warnings, "bob can't receive")
	added := r.alice.Run(t.Context(), "add", first.Delivery, "--to", "bob")
	ct.Check(t, added.Err())
	r.wantSaid(added.Stderr, "bob can't receive")
}

func TestAnEndedDeliveryShowsThatItsSenderIsWithdrawn(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob"}})
	r := newResend(t, c)
	sent, _ := r.send()
	r.edit("cancel", sent.Delivery)
	ct.Check(t, c.Operator().Run(t.Context(), "network", "withdraw", "--dir", c.Dir, "alice").Err())
	r.wantSaid(c.User("bob").JSON(t.Context(), "status", sent.Delivery).Stdout, `"from_withdrawn":true`)
}
