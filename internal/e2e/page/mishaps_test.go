package page

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// mishaps are those of a recipient who does not know its sender.
type mishaps struct {
	*tab
	c          *cluster.Cluster
	alice, bob *cluster.User
}

func TestARecipientsMishaps(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: openBrowser(t), c: ct.Start(t, cluster.Options{Relays: 3})}
	m.alice, m.bob = m.c.User("alice"), m.c.User("bob")
	ct.Check(t, m.bob.Run(t.Context(), "contact", "remove", "alice").Err())
	m.open(ct.StartUI(t, m.bob).Link(t))
	m.meetStranger()
	m.findFilesInTheWay()
	m.loseTheDelivery()
	m.outlastOutage()
}

func (m mishaps) send(source, title string) string {
	id := ct.Must(m.alice.Send(m.t.Context(), source, "bob", "--title", title))(m.t).Delivery
	m.click("Contacts")
	m.click("Inbox")
	return id
}

func (m mishaps) receive(button, out, limit string) {
	m.click(button)
	m.paste("place", out)
	m.fill("limit", limit)
	m.confirm("Receive")
}

func (m mishaps) meetStranger() {
	source := treetest.Write(m.t, m.t.TempDir(), treetest.Files{"invoice.pdf": "pay"})
	m.click("Delivery " + m.send(filepath.Join(source, "invoice.pdf"), "Invoice from carol")[:12])
	m.see("Invoice from carol", "not one of your contacts", "admitted them as “alice”")
	m.shoot("stranger")
	m.click("Inbox")
	m.seeIn("tr", "Invoice from carol", "Not a contact")
	m.shoot("stranger-inbox")
	m.click("Invoice from carol")
	m.click("Receive all")
	m.seeIn("dialog", "not one of your contacts")
	m.confirm("Close")
	m.click("Add as a contact")
	m.fill("name", "The studio")
	m.confirm("Add contact")
	m.seeIn(".facts", "The studio, admitted as alice")
	m.lack("not one of your contacts")
}

func (m mishaps) findFilesInTheWay() {
	taken := func() string {
		return treetest.Write(m.t, m.t.TempDir(), treetest.Files{"invoice.pdf": "something else"})
	}
	m.receive("Receive all", taken(), "")
	m.seeIn(".transfer", "Failed", "in the way")
	m.lack("--overwrite")
	m.shoot("in-the-way")
	m.receive("Receive all", m.t.TempDir(), "")
	m.see("Your receipt is on record")
	m.count(".transfer", 1)

	out := taken()
	m.receive("Receive again", out, "")
	m.click("Replace them")
	m.count(".transfer[data-state=done]", 2)
	ct.Check(m.t, ct.Want("the file", string(ct.Must(os.ReadFile(filepath.Join(out, "invoice.pdf")))(m.t)), "pay"))
}

func (m mishaps) loseTheDelivery() {
	source, _ := ct.Package(m.t, 0, 20e6, 1)
	id, out := m.send(source, "Reel 2"), m.t.TempDir()
	m.click("Reel 2")
	m.receive("Receive all", out, "100kB")
	m.until(`document.querySelector("[data-key=receive]").disabled && document.querySelector(".transfer progress")?.value > 0`)
	m.shoot("receiving")
	m.click("Stop")
	m.see("Stopped")
	m.click("Transfers")
	ct.Check(m.t, m.alice.Run(m.t.Context(), "cancel", id).Err())
	m.see("This delivery was cancelled")
	m.lack("Resume")
	m.shoot("cancelled-download")
	ct.Check(m.t, ct.Want("hidden folders", len(ct.Must(os.ReadDir(out))(m.t)), 1))
	m.click("Delete partial data")
	m.confirm("Delete")
	ct.Check(m.t, ct.Want("hidden folders", len(ct.Must(os.ReadDir(out))(m.t)), 0))
}

func (m mishaps) outlastOutage() {
	for _, node := range m.c.Records() {
		ct.Check(m.t, node.Kill())
	}
	m.click("New delivery")
	m.paste("place", treetest.Write(m.t, m.t.TempDir(), treetest.Files{"notes.txt": "notes"}))
	m.click("The studio")
	m.click("Send")
	m.seeIn(".transfer", "Held up", "keeps trying by itself")
	m.lack("127.0.0.1")
	m.shoot("held-up")
	m.click("Inbox")
	m.see("The network does not answer just now", "stays on the relays", "This page keeps trying")
	m.lack("127.0.0.1")
	m.shoot("outage")
	for _, node := range m.c.Records() {
		ct.Check(m.t, node.Restart(m.t.Context()))
	}
	m.count(".notice", 0)
	m.click("Transfers")
	m.see("It is safe to go offline")

	pause := eval[int](m.tab, `import("/api.js").then(({ repeat }) => new Promise((resolve) => {
		const stop = new AbortController(), { setTimeout } = window, clock = performance.now.bind(performance);
		repeat(stop.signal, 8000, () => {
			performance.now = () => clock() + 11000; // as long as a query waits
			window.setTimeout = (_, ms) => { window.setTimeout = setTimeout; delete performance.now; resolve(Math.round(ms)); };
			return false;
		});
	}))`)
	ct.Check(m.t, ct.Want("the pause after a slow failure, in ms", pause, 2000))
}
