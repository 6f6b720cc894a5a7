package page

import (
	"os"
	"path/filepath"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestAHouseTakesTheLinksOfTwoStudios(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	first, second := ct.Start(t, cluster.Options{Relays: 3, Records: 4}), ct.Start(t, cluster.Options{Relays: 3, Records: 4})
	m := mishaps{b, first, first.User("alice"), first.User("bob")}
	send := func(c *cluster.Cluster, title string, flags ...string) baton.Handoff {
		args := append([]string{"send", m.folder(treetest.Files{"reel/a.txt": title}), "--title", title}, flags...)
		return ct.Must(cluster.Last[baton.Handoff](c.User("alice").JSON(t.Context(), args...)))(t)
	}
	take := func(sent baton.Handoff, title string) {
		out := t.TempDir()
		b.paste("link", sent.Links[0].Secret)
		b.click("Look")
		b.see(title)
		b.shoot("link-" + title)
		b.paste("place", out)
		b.click("Receive")
		b.see("Your receipt is on record")
		ct.Check(t, ct.Want("the file", string(ct.Must(os.ReadFile(filepath.Join(out, "reel", "a.txt")))(t)), title))
	}
	house := m.newHouse()
	desk := ct.StartUI(t, house)
	b.open(desk.Link(t))
	take(send(first, "Harbour", "--to-link", "North"), "Harbour")
	b.click("Receive by link")
	desert := send(second, "Desert", "--to-link", "North")
	take(desert, "Desert")

	send(second, "Dunes", "--replaces", desert.Delivery.String())
	b.click("Transfers")
	b.seeIn(".transfer", "Desert")
	b.count(".transfer", 1)
	b.click("Inbox")
	b.seeIn("tr", "Version 2")
	b.count(".deliveries tbody tr", 2)
	b.shoot("two-networks")
	b.fill("network", eval[string](b, field("network")+".options[0].text"))
	b.seeIn("tr", "Harbour")
	b.count(".deliveries tbody tr", 1)

	b.click("Receive by link")
	take(send(second, "Oasis", "--to-link", "North"), "Oasis")
	b.click("Receive by link")
	take(send(first, "Pier", "--to-link", "North"), "Pier")
}
