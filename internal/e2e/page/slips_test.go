package page

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func hiddenIn(out string) []string {
	found, _ := filepath.Glob(filepath.Join(out, ".baton-*")) // the pattern is well formed
	return found
}

// stopOnceBegun stops the newest download when it has partial data.
func (m mishaps) stopOnceBegun(stopped int) {
	m.until(`document.querySelector(".transfer[data-state=running] progress")?.value > 0`)
	m.click("Stop")
	m.count(".transfer[data-state=stopped]", stopped)
}

func TestARecipientsPageDeletesAndMarksOnlyWhatItShows(t *testing.T) {
	onThePage(t, "bob", map[string]func(mishaps){
		"a part beside the whole, by a link to the folder": func(m mishaps) {
			source, _ := ct.Package(m.t, 0, 20e6, 1)
			reel := m.folder(treetest.Files{"reel/notes.txt": "notes"})
			ct.Check(m.t, os.Rename(source, filepath.Join(reel, "a.mxf")))
			out, link := m.t.TempDir(), filepath.Join(m.t.TempDir(), "link")
			ct.Check(m.t, os.Symlink(out, link))
			m.send(reel, "Reel 1")
			m.click("Reel 1")
			m.receive("Receive all", out, "200kB")
			m.stopOnceBegun(1)
			whole := hiddenIn(out)
			for _, place := range []string{out, link} {
				m.click("a.mxf")
				m.receive("Receive chosen", place, "200kB")
				m.stopOnceBegun(2)
				m.click("Delete partial data")
				m.confirm("Delete")
				m.count(".transfer", 1)
				left := hiddenIn(out)
				ct.Check(m.t, ct.Want("the whole's data, and no other, is left", len(left) == 1 && left[0] == whole[0], true))
			}
			m.click("Delete partial data")
			m.confirm("Delete")
			ct.Check(m.t, ct.Want("the hidden folders", len(hiddenIn(out)), 0))
		},
		"data that the row does not know of": func(m mishaps) {
			source, _ := ct.Package(m.t, 0, 20e6, 2)
			out, aside := m.t.TempDir(), filepath.Join(m.t.TempDir(), "aside")
			m.send(source, "Reel 2")
			m.click("Reel 2")
			m.receive("Receive all", out, "200kB")
			m.stopOnceBegun(1)
			hidden := hiddenIn(out)[0]
			ct.Check(m.t, os.Rename(hidden, aside))
			m.until(`!document.body.innerText.includes("Delete partial data")`)
			ct.Check(m.t, os.Rename(aside, hidden))
			m.click("Remove")
			m.seeIn("dialog", "stays in a hidden folder")
			m.confirm("Remove")
			m.count(".transfer", 0)
		},
		"a double click": func(m mishaps) {
			source, _ := ct.Package(m.t, 0, 20e6, 3)
			m.send(source, "Reel 3")
			m.click("Reel 3")
			m.receive("Receive all", m.t.TempDir(), "200kB")
			m.stopOnceBegun(1)
			eval[bool](m.tab, `{ const real = fetch; window.posts = 0; window.fetch = (to, how) => (posts += to.includes("/transfers/"), real(to, how)); true }`)
			at := eval[[2]float64](m.tab, `{ const r = document.querySelector("[data-key=Remove]").getBoundingClientRect(); [r.x + r.width/2, r.y + r.height/2] }`)
			m.do("finish a double click", chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
			ct.Check(m.t, ct.Want("what the second click has done", eval[int](m.tab, `posts + document.querySelectorAll("dialog").length`), 0))
		},
		"a file that another delivery has replaced": func(m mishaps) {
			out := m.t.TempDir()
			m.send(m.folder(treetest.Files{"reel/cut.edl": "take one", "reel/notes.txt": "notes"}), "First cut")
			m.click("First cut")
			m.receive("Receive all", out, "")
			m.seeIn(".files tr", "cut.edl", "Saved")
			m.send(m.folder(treetest.Files{"reel/cut.edl": "take two", "reel/notes.txt": "notes"}), "Second cut")
			m.click("Second cut")
			m.receive("Receive all", out, "")
			m.click("Replace them")
			m.see("Your receipt is on record")
			m.click("Inbox")
			m.click("First cut")
			m.seeIn(".files tr", "notes.txt", "Saved")
			ct.Check(m.t, ct.Want("the files that are marked", eval[int](m.tab, `document.querySelectorAll(".files .badge").length`), 1))
		},
	})
}

func TestASendersPageCatchesSlips(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"the sender's own link": func(m mishaps) {
			m.sendFromPage("Reel 1", func() { m.fill("links", "North") })
			m.click("Get the link")
			link := m.value("The link for North")
			m.confirm("Close")
			m.click("Receive by link")
			m.paste("link", link)
			m.click("Look")
			m.see("You are only looking")
			m.paste("place", filepath.Join(m.folder(treetest.Files{"reel": "a file"}), "in"))
			m.click("Receive")
			m.seeIn(".problem", "Choose another folder")
			m.paste("place", m.t.TempDir())
			m.click("Receive")
			m.seeIn(".problem", "your own link")
			house := &cluster.User{Binary: m.c.Binary, Home: filepath.Join(m.t.TempDir(), "home")}
			ct.Must(house.Receive(m.t.Context(), link, m.t.TempDir()))(m.t)
		},
		"a link into a folder where a name is in the way": func(m mishaps) {
			source, out := m.folder(treetest.Files{"reel": "theirs"}), filepath.Dir(m.folder(treetest.Files{"reel": "my own file"}))
			sent := m.c.User("carol").JSON(m.t.Context(), "send", source, "--to-link", "North")
			link := ct.Must(cluster.Last[struct{ Links []struct{ Link string } }](sent))(m.t).Links[0].Link
			m.click("Receive by link")
			m.paste("link", link)
			m.click("Look")
			m.see("You are only looking")
			m.paste("place", out)
			m.click("Receive")
			m.seeIn(".problem", "has not used the link")
			ct.Check(m.t, m.c.User("bob").Run(m.t.Context(), "show", link).Err())
			m.click("anyway")
			m.click("Receive")
			m.seeIn(".transfer", "Replace them")
			ct.Fails(m.t, m.c.User("bob").Run(m.t.Context(), "show", link), 3, "already used")
		},
		"other recipients after the handoff": func(m mishaps) {
			id := m.sendFromPage("Reel 2", func() { m.click("bob") })
			m.edit("add", id, "--to", "carol")
			m.edit("revoke", id, "--to", "bob")
			ct.Must(m.c.User("carol").Receive(m.t.Context(), id, m.t.TempDir()))(m.t)
			m.seeIn(".transfer", "Every recipient has signed")
			ct.Check(m.t, ct.Want("the row's recipients", eval[string](m.tab, `document.querySelector(".transfer .to").innerText`), "To carol"))
		},
		"the same files for one who is revoked": func(m mishaps) {
			source := m.folder(treetest.Files{"reel/a.txt": "a"})
			send := func() {
				m.click("New delivery")
				m.paste("place", source)
				m.click("bob")
				m.click("Send")
			}
			send()
			m.see("It is safe to go offline")
			sent := ct.Must(m.alice.Sent(m.t.Context()))(m.t)
			m.edit("revoke", sent[len(sent)-1].Delivery, "--to", "bob")
			send()
			m.seeIn(".problem", "have revoked bob", "leave them out")
			m.lack("Mount the drive")
		},
		"a team under the name of another": func(m mishaps) {
			team := func(member string) {
				m.click("Add a team")
				m.fill("team", "Lab")
				m.click(member)
				m.confirm("Add the team")
			}
			id := m.sendFromPage("Reel 4", func() { team("bob") })
			m.click("Reel 4")
			m.click("Add")
			team("carol")
			m.confirm("Add")
			ct.Fails(m.t, m.c.User("carol").Run(m.t.Context(), "status", id), 3)
			m.seeIn("dialog", "already has a team called Lab")
			m.confirm("Add them to it")
			m.seeIn("tr", "Lab", "bob, carol")
		},
		"an error that starts with a path": func(m mishaps) {
			m.click("New delivery")
			m.fill("place", "tmp/reel\n")
			m.see("is no full path")
			m.lack("Tmp/reel")
		},
	})
}

func TestClosingADialogCallsOffItsDownload(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: openBrowser(t), c: ct.Start(t, cluster.Options{Relays: 3, Records: 1})}
	m.alice, m.bob = m.c.User("alice"), m.c.User("bob")
	m.open(ct.StartUI(t, m.bob).Link(t))
	id := m.send(m.folder(treetest.Files{"reel/a.txt": "a"}), "Reel 1")
	m.click("Reel 1")
	m.see("a.txt")
	eval[bool](m.tab, `{ const real = fetch; window.fetch = (to, how) => { const made = real(to, how);
		if (to === "/api/receive") made.then(() => (window.outcome = "answered"), (error) => (window.outcome = error.name));
		return made; }; true }`)
	ct.Check(t, m.c.Records()[0].Pause())
	m.click("Receive all")
	m.paste("place", t.TempDir())
	m.click("Receive")
	m.confirm("Close")
	m.until("window.outcome")
	m.catchUp() // a later request, so that the browser has closed the connection of this one
	ct.Check(t, errors.Join(m.c.Records()[0].Resume(), ct.Want("how the request has ended", eval[string](m.tab, "outcome"), "AbortError")))
	ct.Check(t, ct.Want("bob", ct.Must(m.alice.Status(t.Context(), id))(t).Of(m.bob), "waiting"))
	m.click("Transfers")
	m.see("No transfers")
}

// syncList returns once the list of transfers is on disk as the page shows it. It lifts the first row's limit.
func (b *tab) syncList() {
	b.t.Helper()
	eval[bool](b, `import("/api.js").then(({ post }) => post("transfers/1/limit")).then(Boolean)`)
}

func TestWhatWasInTheWayCanBeReplacedAfterARestart(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: openBrowser(t), c: ct.Start(t, cluster.Options{Relays: 3, Records: 1})}
	m.alice, m.bob = m.c.User("alice"), m.c.User("bob")
	ui := ct.StartUI(t, m.bob)
	m.open(ui.Link(t))
	m.send(m.folder(treetest.Files{"reel/cut.edl": "take two"}), "Reel 1")
	m.click("Reel 1")
	m.receive("Receive all", treetest.Write(t, t.TempDir(), treetest.Files{"reel/cut.edl": "one"}), "")
	m.see("Replace them")
	m.syncList()
	ui.Kill()
	m.open(ct.StartUI(t, m.bob).Link(t))
	m.click("Transfers")
	m.click("Replace them")
	m.see("Your receipt is on record")
}
