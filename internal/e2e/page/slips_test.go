package page

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
	"baton/internal/lab/rig/history"
)

func TestASendersPageCatchesSlipsAndSaysWhoGotWhat(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"mistakes in a draft, and a reload": func(m mishaps) {
			id := m.sendFromPage("Reel 1", func() {
				m.click("Add a team")
				m.click("bob")
				for name, complaint := range map[string]string{" ": "Give the team a name", "Sound, South": "has a comma"} {
					m.fill("team", name)
					m.click("Add the team")
					m.seeIn("dialog .problem", complaint)
				}
				m.fill("team", "Lab")
				m.confirm("Add the team")
				m.click("bob")
				m.seeIn(".problem", `"bob" is named alone and for the team "Lab"`)
				m.shoot("named-twice")
				m.click("bob")
				m.count(".problem", 0)
				m.paste("others", `"Smith, Carol" <`+m.c.User("carol").ID+">")
				m.paste("place", ` "`+m.value("place")+`" `)
				m.fill("limit", "90MB")

				m.do("reload", chromedp.Reload())
				m.see("Lab", "1 file, 6 B")
				ct.Check(m.t, errors.Join(ct.Want("the title", m.value("title"), "Reel 1"), ct.Want("the limit", m.value("limit"), "90MB")))
			})
			// The send's own toast may have gone, so this raises another.
			m.until(`import("./dom.js").then(dom => dom.toast("Sent")) && document.querySelector(".toast")?.getBoundingClientRect().right < document.querySelector("main").getBoundingClientRect().left`)
			ct.Check(m.t, ct.Want("carol", ct.Must(m.alice.Status(m.t.Context(), id))(m.t).Of(m.c.User("carol")), "waiting"))
			m.click("New delivery")
			ct.Check(m.t, ct.Want("the next title", m.value("title"), ""))
			for typed, complaint := range map[string]string{"tmp/reel": "tmp/reel is no full path", "s3://bucket/in": "s3://… is not supported"} {
				m.fill("place", typed+"\n")
				m.seeIn(".problem", complaint)
			}
			m.click("Contacts")
			m.fill("name", "Dave S")
			m.paste("id", "Dave <"+m.c.User("dave").ID+">")
			m.click("Add contact")
			m.seeIn("tr", "Dave S", m.c.User("dave").ID)
		},
		"a link that is found astray after the next version": func(m mishaps) {
			source, stray := m.folder(treetest.Files{"reel/a.txt": "a"}), &cluster.User{Binary: m.c.Binary, Home: filepath.Join(m.t.TempDir(), "home")}
			first := ct.Must(cluster.Last[history.Result](m.alice.JSON(m.t.Context(), "send", source, "--to-link", "South")))(m.t)
			ct.Must(stray.Receive(m.t.Context(), first.Links[0].Link, m.t.TempDir()))(m.t)
			treetest.Write(m.t, source, treetest.Files{"b.txt": "b"})
			second := ct.Must(cluster.Last[history.Result](m.alice.JSON(m.t.Context(), "send", source, "--replaces", first.Delivery)))(m.t).Delivery
			ct.Must(stray.Receive(m.t.Context(), second, m.t.TempDir()))(m.t)
			eval[string](m.tab, `location.hash = "#/sent/`+second+`"`)
			m.click("Revoke South")
			m.confirm("Revoke")
			m.click("Reissue South")
			m.confirm("Issue")
			m.value("The link for South")
			m.seeIn(".facts", "0 of 1")
		},
		"the files, who has not signed, and a nearer deadline": func(m mishaps) {
			id := m.sendFromPage("Reel 2", func() {
				m.click("dave")
				m.click("erin")
				m.fill("expires", "In 3 ")
			})
			ct.Must(m.c.User("dave").Receive(m.t.Context(), id, m.t.TempDir()))(m.t)
			m.click("Sent")
			m.seeIn("tr", "Reel 2", "1 of 2 signed")
			m.click("unsigned")
			m.seeIn("tr", "Reel 2", "erin")
			m.lack("dave")
			m.shoot("unsigned")
			m.click("Reel 2")
			m.seeIn(".files tr", "a.txt", "6 B")
			m.fill("house", "Only d")
			m.shoot("sent-files")
			table := string(ct.Must(os.ReadFile(m.download("CSV", "delivery-"+id[:12]+"-dave.csv")))(m.t))
			ct.Check(m.t, errors.Join(ct.Want("dave is in it", strings.Contains(table, "dave,complete"), true), ct.Want("erin is", strings.Contains(table, "erin"), false)))
			m.click("Change when it is deleted")
			m.fill("expires", "In 1 ")
			m.confirm("Change")
			m.seeIn("dialog", "The data was to stay until")
			m.confirm("Close")
			m.click("Change when it is deleted")
			m.fill("date", "01312099")
			m.shoot("date")
			m.confirm("Change")
			m.seeIn(".standing", "Jan 31, 2099")
		},
	})
}

func TestARecipientsPageCatchesSlips(t *testing.T) {
	onThePage(t, "bob", map[string]func(mishaps){
		"every file but an empty folder": func(m mishaps) {
			source, out := m.folder(treetest.Files{"reel/a.txt": "a", "reel/b.txt": "b"}), m.t.TempDir()
			ct.Check(m.t, os.Mkdir(filepath.Join(source, "empty"), 0o755))
			m.send(source, "Reel 1")
			m.click("Reel 1")
			m.click("a.txt")
			m.receive("Receive chosen", out+" ", "")
			m.see("receive the rest into the same folder: 1 file of 1 B, starting with reel/b.txt")
			m.click("b.txt")
			m.receive("Receive chosen", "'"+out+"'", "")
			m.see("Your receipt is on record")
			ct.Must(os.Stat(filepath.Join(out, "reel", "empty")))(m.t)
		},
		"a folder in the way": func(m mishaps) {
			m.send(m.folder(treetest.Files{"reel/cut": "a file"}), "Reel 2")
			m.click("Reel 2")
			m.receive("Receive all", treetest.Write(m.t, m.t.TempDir(), treetest.Files{"reel/cut/mine.txt": "mine"}), "")
			m.seeIn(".transfer", "Failed", "never replaced")
			m.lack("Replace them")
		},
		"two of one name, one limit, and a revocation": func(m mishaps) {
			first, _ := ct.Package(m.t, 0, 20e6, 1)
			second, _ := ct.Package(m.t, 0, 20e6, 2)
			ct.Check(m.t, ct.Want("the name", filepath.Base(second), filepath.Base(first)))
			id, out := m.send(first, "Reel 3"), m.t.TempDir()
			m.click("Reel 3")
			m.receive("Receive all", out, "100kB")
			m.until(`document.querySelector(".transfer progress")?.value > 0`)
			m.send(second, "Reel 4")
			m.click("Reel 4")
			m.click("Receive all")
			ct.Check(m.t, ct.Want("the limit that it opens on", m.value("limit"), "100kB"))
			m.click("Receive")
			m.seeIn("dialog .problem", "Another download, “Reel 3”, also arrives as")
			m.paste("place", m.t.TempDir())
			m.confirm("Receive")
			m.click("Transfers")
			m.click("Speed")
			m.fill("limit", "50kB")
			m.confirm("Change")
			m.seeIn(".transfer", "Reel 3", "at most 50 kB/s, together with others")
			m.shoot("shared-limit")

			m.edit("revoke", id, "--to", "bob")
			m.click("Speed")
			m.fill("limit", "60kB")
			m.confirm("Change") // which has both read the record again
			m.see("Revoked: Reel 3")
			m.lack("Failed")
			m.click("Stop")
			m.see("Stopped")
			m.click("Remove")
			m.seeIn("dialog", "stays in a hidden folder")
		},
	})
}

func TestASendThatItsRegionHoldsUpSaysSoAndCanBeWidened(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	c := ct.Start(t, cluster.Options{Relays: 9, Records: 4})
	alice := c.User("alice")
	source, _ := ct.Package(t, 0, 1e6, 1)
	earlier := ct.Must(alice.Send(t.Context(), source, "bob", "--regions", "europe"))(t).Delivery
	ct.Check(t, c.Node(ct.Must(alice.Custody(t.Context(), earlier))(t).Holders[0].ID).Kill())
	b.open(ct.StartUI(t, alice).Link(t))
	b.click("New delivery")
	source, _ = ct.Package(t, 0, 1e6, 2)
	b.paste("place", source)
	b.click("bob")
	b.click("europe")
	b.click("Send")
	b.seeIn(".transfer", "Held up", "only in europe")
	b.shoot("held-up-in-region")
	b.click("Allow more relays")
	b.click("asia")
	b.confirm("Allow")
	b.see("It is safe to go offline")
	ct.Check(t, ct.Want("deliveries", len(ct.Must(alice.Sent(t.Context()))(t)), 2))
}

func TestADeliverysPageRecoversFromAnOutageUnasked(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: openBrowser(t), c: ct.Start(t, cluster.Options{Relays: 3, Records: 4})}
	m.alice, m.bob = m.c.User("alice"), m.c.User("bob")
	id := ct.Must(m.alice.Send(t.Context(), m.folder(treetest.Files{"reel/a.txt": "a"}), "bob"))(t).Delivery
	for _, relay := range m.c.Relays() {
		ct.Check(t, relay.Pause())
	}
	m.open(ct.StartUI(t, m.bob).Link(t))
	// The page's pauses are noted, so that the test need not time them.
	eval[bool](m.tab, `{ const real = setTimeout; window.longest = 0; window.setTimeout = (work, ms) => { longest = Math.max(longest, ms); return real(work, ms); }; location.hash = "#/inbox/`+id+`"; true }`)
	m.see("The relays could not be asked", "does not answer just now")
	ct.Check(t, ct.Want("a pause of over 40 s", eval[bool](m.tab, "longest > 40000"), false))
	for _, relay := range m.c.Relays() {
		ct.Check(t, relay.Resume())
	}
	m.see("a.txt", "The relays hold every copy")
}
