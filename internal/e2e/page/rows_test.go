package page

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// apart plays each case with a browser and a network of its own, so that none sees what another has left.
func apart[Player any](t *testing.T, network cluster.Options, seat func(mishaps) Player, cases map[string]func(Player)) {
	t.Parallel()
	for name, play := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := mishaps{tab: openBrowser(t), c: ct.Start(t, network)}
			m.alice, m.bob = m.c.User("alice"), m.c.User("bob")
			play(seat(m))
		})
	}
}

var fiveUsers = cluster.Options{Relays: 3, Records: 4, Users: []string{"alice", "bob", "carol", "dave", "erin"}}

// onThePage gives each case the page of one user.
func onThePage(t *testing.T, user string, cases map[string]func(mishaps)) {
	apart(t, fiveUsers, func(m mishaps) mishaps {
		ct.Check(m.t, m.c.User(user).Run(m.t.Context(), "group", "add", "houses", m.bob.ID, m.c.User("dave").ID).Err())
		m.open(ct.StartUI(m.t, m.c.User(user)).Link(m.t))
		return m
	}, cases)
}

func (m mishaps) edit(args ...string) { ct.Check(m.t, m.alice.Run(m.t.Context(), args...).Err()) }

func (m mishaps) folder(files treetest.Files) string {
	return filepath.Join(treetest.Write(m.t, m.t.TempDir(), files), "reel")
}

func TestARecipientsRowsFollowTheRecordAndTheDisk(t *testing.T) {
	onThePage(t, "bob", map[string]func(mishaps){
		"revoked and added again": func(m mishaps) {
			source, _ := ct.Package(m.t, 0, 5e6, 1)
			id, out := m.send(source, "Reel 1"), m.t.TempDir()
			m.click("Reel 1")
			m.receive("Receive all", out, "100kB")
			m.until(`document.querySelector(".transfer progress")?.value > 0`)
			m.click("Stop")
			m.see("Stopped")
			m.edit("revoke", id, "--to", "bob")
			m.see("The sender has taken you off", "Delete partial data", "It can no longer be received")
			m.edit("add", id, "--to", "bob")
			m.receive("Receive all", out, "100kB")
			m.count(".transfer[data-state=running]", 1)
			m.lack("Delete partial data", "The sender has taken you off")
			m.count(".transfer", 1)
		},
		"an edit and a file of the user's own": func(m mishaps) {
			m.send(m.folder(treetest.Files{"reel/cut.edl": "take one", "reel/new.txt": "new"}), "Reel 3")
			mine := treetest.Files{"reel/cut.edl": "take two", "reel/mine.txt": "mine"}
			out := treetest.Write(m.t, m.t.TempDir(), mine)
			m.click("Reel 3")
			m.receive("Receive all", out, "")
			m.seeIn(".transfer", "Failed", "mine.txt")
			m.lack("Replace them")
			m.click("Add beside")
			m.seeIn(".transfer", "Failed", "cut.edl", "Replace them")
			ct.Check(m.t, ct.Want("the edit", string(ct.Must(os.ReadFile(filepath.Join(out, "reel", "cut.edl")))(m.t)), "take two"))
			m.click("Replace them")
			m.see("Your receipt is on record")
			treetest.Expect(m.t, filepath.Join(out, "reel"), treetest.Files{"cut.edl": "take one", "new.txt": "new", "mine.txt": "mine"})
		},
		"a part, the whole, and a file deleted": func(m mishaps) {
			out := m.t.TempDir()
			m.send(m.folder(treetest.Files{"reel/a.txt": "a", "reel/b.txt": "b"}), "Reel 2")
			m.click("Reel 2")
			m.click("a.txt")
			m.receive("Receive chosen", out, "")
			m.see("you have not signed for it")
			m.receive("Receive all", out, "")
			m.see("Your receipt is on record")
			m.lack("you have not signed for it")
			m.seeIn(".files tr", "b.txt", "Saved")

			ct.Check(m.t, os.Remove(filepath.Join(out, "reel", "b.txt")))
			m.click("Inbox")
			m.click("Reel 2")
			m.seeIn(".files tr", "a.txt", "Saved")
			m.count(".files .badge", 1) // the list may be drawn again meanwhile
			m.seeIn(".files tr", "a.txt", "Saved")
		},
	})
}

// sendFromPage fills in the form, lets choose name the recipients, and returns the delivery.
func (m mishaps) sendFromPage(title string, choose func()) string {
	m.click("New delivery")
	m.paste("place", m.folder(treetest.Files{"reel/a.txt": title}))
	m.fill("title", title)
	choose()
	m.click("Send")
	m.seeIn(".transfer", strings.TrimSpace(title), "It is safe to go offline")
	sent := ct.Must(m.alice.Sent(m.t.Context()))(m.t)
	return sent[len(sent)-1].Delivery
}

func TestASendersPageSaysWhatIsSoAndAsksFirst(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"a cancel elsewhere": func(m mishaps) {
			m.edit("cancel", m.sendFromPage("Reel 1", func() { m.click("bob") }))
			m.seeIn(".transfer", "Cancelled")
			m.lack("safe to go offline")
		},
		"the data of a delivered one": func(m mishaps) {
			id := m.sendFromPage("Reel 2", func() { m.click("bob") })
			ct.Must(m.bob.Receive(m.t.Context(), id, m.t.TempDir()))(m.t)
			m.click("Reel 2")
			m.see("All have signed")
			m.click("Change when it is deleted")
			m.fill("keep", "D")
			m.confirm("Change")
			ct.Check(m.t, ct.Want("the keep before an answer", ct.Must(m.alice.Status(m.t.Context(), id))(m.t).KeepSeconds, 86400))
			m.seeIn("dialog", "at once", "can't be undone")
			m.confirm("Close")

			m.click("Cancel delivery")
			m.confirm("Cancel the delivery")
			ct.Eventually(m.t, stepTimeout, func() error {
				return ct.Want("released", ct.Must(m.alice.Status(m.t.Context(), id))(m.t).Released, true)
			})
			m.click("Sent")
			m.click("Reel 2")
			m.seeIn(".standing", "It was cancelled")
			m.lack("Cancel delivery")
		},
		"a stranger signs for a link": func(m mishaps) {
			m.sendFromPage("Reel 3", func() { m.fill("links", "North") })
			m.click("Get the link")
			link := m.value("The link for North")
			m.confirm("Close")
			stranger := &cluster.User{Binary: m.c.Binary, Home: filepath.Join(m.t.TempDir(), "home")}
			ct.Must(stranger.Receive(m.t.Context(), link, m.t.TempDir()))(m.t)
			m.click("Reel 3")
			m.see("All have signed")
			m.click("Revoke North")
			m.confirm("Revoke")
			m.lack("All have signed", "1 of 1", "Delivered")
			m.seeIn("tr", "North", "Revoked", "does not count")
			m.click("Reissue North")
			m.confirm("Issue")
			m.seeIn(".facts", "0 of 1")
		},
		"an answer from before a revocation comes after it": func(m mishaps) {
			id := m.sendFromPage("Reel 6", func() { m.click("bob") })
			m.click("Reel 6")
			m.seeIn("tr", "bob", "Waiting")
			eval[bool](m.tab, `{ const real = fetch; window.fetch = async (to, how) => {
				const answer = await real(to, how);
				if (!to.endsWith("`+id+`") || window.release) return answer;
				const record = await answer.json();
				await new Promise((resolve) => (window.release = resolve));
				return { ok: true, json: () => record };
			}; true }`)
			m.until("window.release")
			m.click("Revoke bob")
			m.confirm("Revoke")
			eval[bool](m.tab, "release(), true")
			m.lack("Awaiting receipts")
			m.seeIn("tr", "bob", "Revoked")
		},
		"a group has one who was revoked alone": func(m mishaps) {
			id := m.sendFromPage("Reel 5", func() {
				m.click("bob")
				m.click("carol")
			})
			m.click("Reel 5")
			m.click("Revoke bob")
			m.confirm("Revoke")
			m.click("Add")
			m.click("@houses")
			m.confirm("Add")
			to := ct.Must(m.alice.Status(m.t.Context(), id))(m.t)
			ct.Check(m.t, errors.Join(ct.Want("bob", to.Of(m.bob), "revoked"), ct.Want("dave", to.Of(m.c.User("dave")), "waiting")))
			m.seeIn(".notice", "bob was revoked alone, and stays out")
		},
		"contacts change under a draft": func(m mishaps) {
			fresh := map[string]string{"bob": m.c.User("dave").ID, "carol": m.c.User("erin").ID}
			id := m.sendFromPage("Reel 4", func() {
				m.click("bob")
				m.click("Add a team")
				m.fill("team", "Lab")
				m.click("carol")
				m.confirm("Add the team")
				m.click("Contacts")
				m.click("Remove erin")
				m.confirm("Remove")
				m.click("Remove dave")
				m.confirm("Remove")
				for name, id := range ct.InOrder(fresh) {
					m.fill("name", name)
					m.paste("id", id)
					m.click("Add contact")
					m.see("Replace this contact?")
					m.confirm("Replace")
				}
				m.click("New delivery")
			})
			to := ct.Must(m.alice.Status(m.t.Context(), id))(m.t)
			ct.Check(m.t, errors.Join(
				ct.Want("the number of recipients", len(to.Recipients), 2),
				ct.Want("bob's new key", to.Of(m.c.User("dave")), "waiting"),
				ct.Want("carol's new key", to.Of(m.c.User("erin")), "waiting")))
		},
	})
}
