package page

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestThePageShowsALostDeliveryUnasked(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	c := ct.Start(t, cluster.Options{Relays: 3, TimeScale: 60})
	path, _ := ct.Package(t, 0, 1e6, 1)
	id := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t).Delivery
	for _, relay := range c.Relays() {
		ct.Check(t, relay.Kill())
	}
	ct.Eventually(t, stepTimeout, func() error {
		held, _ := c.User("bob").Custody(t.Context(), id)
		return ct.Want("lots with a holder", held.Lots > 0 && len(held.Holders) == 0, true)
	})
	b.open(ct.StartUI(t, c.User("bob")).Link(t))
	b.see("Lost")
	b.click("Delivery " + id[:12])
	b.see("Lost", "Check now")
	b.click("Check now")
	b.see("uploads only what is missing", "Checked ")
	b.lack("can rebuild", "Safe")
}

func TestADownloadWaitsForHoldersThatCannotGiveItsTitle(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: openBrowser(t), c: ct.Start(t, cluster.Options{Relays: 3})}
	m.alice, m.bob = m.c.User("alice"), m.c.User("bob")
	path, _ := ct.Package(t, 0, 1e5, 1)
	id := ct.Must(m.alice.Send(t.Context(), path, "bob"))(t).Delivery
	for _, relay := range m.c.Relays() {
		ct.Check(t, relay.Pause())
	}
	m.open(ct.StartUI(t, m.bob).Link(t))
	m.click("Delivery " + id[:12])
	m.click("Receive all")
	m.paste("place", t.TempDir())
	m.click("Receive")
	m.see("Stop")
	for _, relay := range m.c.Relays() {
		ct.Check(t, relay.Resume())
	}
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("bob", ct.Must(m.alice.Status(t.Context(), id))(t).Of(m.bob), "complete")
	})
}
