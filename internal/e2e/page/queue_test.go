package page

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestThePageReordersAWatchsDeliveriesAndLimitsThem(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}})
	alice, bob := c.User("alice"), c.User("bob")
	b.open(ct.StartUI(t, bob).Link(t))
	b.click("Transfers")
	b.click("Limit for all")
	b.fill("limit", "0-24=20")
	b.click("Set it")
	b.see("needs a unit")
	b.fill("limit", "0-24=30kB")
	b.confirm("Set it")
	b.see("Together at most 30 kB/s now")

	large, _ := ct.Package(t, 0, 30e6, 1)
	small, _ := ct.Package(t, 0, 1000, 2)
	master, fix := ct.Must(alice.Send(t.Context(), large, "bob"))(t).Delivery, ct.Must(alice.Send(t.Context(), small, "bob"))(t).Delivery
	signed := func(id string) {
		t.Helper()
		ct.Eventually(t, stepTimeout, func() error {
			return ct.Want("bob's state", ct.Must(alice.Status(t.Context(), id))(t).Of(bob), "complete")
		})
	}
	watch := bob.Start(t.Context(), "watch", "--from", "alice", "--out", t.TempDir())
	defer watch.Kill()
	b.see("The queue", "Fetched by watch · 30 MB · from alice", "Running", "Waits")
	b.shoot("queue")
	b.click("Do first: Delivery " + fix[:12])
	signed(fix)
	ct.Check(t, ct.Want("whether the master has come too", ct.Must(alice.Status(t.Context(), master))(t).Of(bob) == "complete", false))

	b.click("Limit for all")
	ct.Check(t, ct.Want("the limit", b.value("limit"), "0-24=30kB"))
	b.fill("limit", "0")
	b.confirm("Set it")
	signed(master)
	b.until(`!document.body.innerText.includes("The queue")`)
}

func TestTheFormSendsAnUrgentDelivery(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"with the tick": func(m mishaps) {
			id := m.sendFromPage("Fix", func() { m.click("bob"); m.click("urgent") })
			status := ct.Must(cluster.Last[struct{ Urgent bool }](m.bob.JSON(m.t.Context(), "status", id)))(m.t)
			ct.Check(m.t, ct.Want("whether it is urgent", status.Urgent, true))
		},
	})
}
