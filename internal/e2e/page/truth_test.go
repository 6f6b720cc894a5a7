package page

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func (m mishaps) newHouse() *cluster.User {
	return &cluster.User{Binary: m.c.Binary, Home: filepath.Join(m.t.TempDir(), "home")}
}

// takeLink reads the link that the open dialog shows.
func (m mishaps) takeLink(name string) string {
	link := m.value("The link for " + name)
	m.confirm("Close")
	return link
}

func (b *tab) addTeam(name string, members ...string) {
	b.click("Add a team")
	b.fill("team", name)
	for _, member := range members {
		b.click(member)
	}
	b.confirm("Add the team")
}

// shownTime is a time of a delivery's record as the page writes it.
func (m mishaps) shownTime(id, field string) string {
	return eval[string](m.tab, `Promise.all([import("/api.js"), import("/format.js")]).then(async ([{ get }, { when }]) => when((await get("deliveries/`+id+`")).`+field+`))`)
}

func TestASendersPageSaysNothingFalseOfItsRecipients(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"a member of a team that has signed": func(m mishaps) {
			id := m.sendFromPage("Reel 1", func() { m.addTeam("Lab", "bob", "carol", "dave") })
			ct.Must(m.bob.Receive(m.t.Context(), id, m.t.TempDir()))(m.t)
			m.click("Reel 1")
			m.see("All have signed")
			m.click("Revoke Lab")
			m.click("carol")
			m.seeIn("dialog", "carol has not collected the key")
			m.lack("no longer counts")
			m.shoot("revoke-a-member")
			m.confirm("Revoke")
			m.seeIn("tr", "Team of bob, dave", "Signed")
			ct.Fails(m.t, m.c.User("carol").Run(m.t.Context(), "receive", id, "--out", m.t.TempDir()), 3, "revoked")
			ct.Must(m.c.User("dave").Receive(m.t.Context(), id, m.t.TempDir()))(m.t)
		},
		"a link that is used, revoked and issued again": func(m mishaps) {
			id, house := m.sendFromPage("Reel 2", func() { m.fill("links", "North Post") }), m.newHouse()
			m.click("Get the link")
			first := m.takeLink("North Post")
			ct.Must(house.Receive(m.t.Context(), first, m.t.TempDir()))(m.t)
			ct.Fails(m.t, m.newHouse().Run(m.t.Context(), "receive", first, "--out", m.t.TempDir()), 3, "already used", "tell the sender")
			m.click("Reel 2")
			m.click("Add")
			m.fill("links", "North Post")
			m.confirm("Add")
			m.seeIn("dialog", "The link for North Post is used")
			m.count("dialog input", 0)
			m.shoot("used-link")
			m.confirm("Close")

			m.click("Revoke North Post")
			m.confirm("Revoke")
			m.seeIn("tr", "Revoked", m.shownTime(id, "recipients[0].revoked_at"), "took the files and signed on")
			m.shoot("revoked-signer")
			m.click("Reissue North Post")
			m.confirm("Issue")
			ct.Must(house.Receive(m.t.Context(), m.takeLink("North Post"), m.t.TempDir()))(m.t)
			m.seeIn("tr", "North Post", "Signed")
			m.seeIn("tr", "North Post", "Revoked")
			m.lack("took the files")
			m.shoot("reissued-link")
		},
		"a revocation long after the last receipt": func(m mishaps) {
			id := m.sendFromPage("Reel 3", func() {
				m.click("bob")
				m.fill("links", "North")
			})
			const keep = time.Hour
			m.edit("expire", id, "--keep", keep.String())
			ct.Must(m.bob.Receive(m.t.Context(), id, m.t.TempDir()))(m.t)
			m.click("Reel 3")
			m.seeIn("tr", "bob", "Signed")
			eval[bool](m.tab, `{ const real = Date.now; Date.now = () => real() + 2 * 3600e3; window.restore = () => (Date.now = real); true }`)
			m.click("Revoke North")
			m.seeIn("dialog", "delete the data on")
			m.lack("at once")
			m.shoot("revoke-the-last")
			eval[bool](m.tab, "Boolean(restore())")
			m.confirm("Revoke")
			m.seeIn(".standing", "The relays delete it on "+m.shownTime(id, "kept_until"))
			m.click("Revoke bob")
			m.confirm("Revoke")
			m.seeIn(".top", "All revoked")
		},
		"an id under a second name": func(m mishaps) {
			m.click("Contacts")
			m.fill("name", "Frank")
			m.paste("id", m.bob.ID)
			m.click("Add contact")
			m.seeIn("dialog", "This is the id of your contact bob")
			m.shoot("second-name")
			m.confirm("Close")
			m.count("[data-key=Frank]", 0)
		},
		"patterns that leave out nothing": func(m mishaps) {
			m.click("New delivery")
			m.paste("place", m.folder(treetest.Files{"reel/a.dpx": "a", "reel/b.tmp": "b", "reel/c.mov": "c"})+" ")
			m.click("bob")
			m.fill("exclude", "*.dpx, *.tmp")
			m.click("Send")
			m.seeIn(".problem", "has a comma", "a line of its own")
			m.shoot("exclude-comma")
			m.fill("exclude", "*.dpx\n*.tmp")
			m.click("carol")
			m.see("1 file, 1 B")
			m.fill("exclude", "*.dxp")
			m.click("carol")
			m.seeIn("form .notice", "*.dxp")
			m.see("3 files, 3 B · 1 warning")
			m.shoot("exclude-warning")
			m.fill("exclude", "proxy/*.mov")
			m.click("carol")
			m.seeIn("form .problem", "proxy/*.mov")
			m.shoot("exclude-error")
		},
		"a reload": func(m mishaps) {
			m.click("New delivery")
			m.fill("title", "Reel 6")
			m.click("@houses")
			m.addTeam("Lab", "carol")
			m.fill("volunteers", `North, "Acme, Inc.",South`)
			m.fill("limit", "2MB")
			m.do("reload", chromedp.Reload())
			m.see("Lab")
			ct.Check(m.t, errors.Join(
				ct.Want("the fields", m.value("title")+" "+m.value("limit"), "Reel 6 2MB"),
				ct.Want("the volunteers", m.value("volunteers"), "North\n\"Acme, Inc.\"\nSouth"),
				ct.Want("the ticks", eval[string](m.tab, `[...document.querySelectorAll(".people :checked")].map((el) => el.dataset.name).join()`), "@houses")))
		},
	})
}

func TestARecipientsPageSaysWhatHasArrived(t *testing.T) {
	onThePage(t, "bob", map[string]func(mishaps){
		"files of another size and of the same": func(m mishaps) {
			m.send(m.folder(treetest.Files{"reel/a.edl": "take one", "reel/b.edl": "take one"}), "Reel 1")
			out := treetest.Write(m.t, m.t.TempDir(), treetest.Files{"reel/a.edl": "one", "reel/b.edl": "take two"})
			m.click("Reel 1")
			m.receive("Receive all", out, "")
			m.seeIn(".transfer", "a.edl", "b.edl")
			m.shoot("two-in-the-way")
			m.click("Replace them")
			m.seeIn(".transfer", "a.edl", "b.edl: has other content")
			m.click("Replace them")
			m.see("Your receipt is on record")
			treetest.Expect(m.t, filepath.Join(out, "reel"), treetest.Files{"a.edl": "take one", "b.edl": "take one"})
		},
		"every file but no empty folder": func(m mishaps) {
			m.send(m.folder(treetest.Files{"reel/a.txt": "a", "reel/renders": treetest.Folder}), "Reel 2")
			m.click("Reel 2")
			m.click("a.txt")
			m.receive("Receive chosen", m.t.TempDir(), "")
			m.see("It leaves out reel/renders.")
		},
		"one part and then another": func(m mishaps) {
			m.send(m.folder(treetest.Files{"reel/a.txt": "a", "reel/b.txt": "b", "reel/frames/1": "1", "reel/frames/2": "2"}), "Reel 12")
			m.click("Reel 12")
			out := m.t.TempDir()
			m.click("a.txt")
			m.receive("Receive chosen", out, "")
			m.see("It leaves out 3 files: reel/b.txt, reel/frames.")
			m.click("b.txt")
			m.receive("Receive chosen", out, "")
			m.see("It leaves out 2 files: reel/frames.")
			ct.Check(m.t, os.Remove(filepath.Join(out, "reel", "a.txt")))
			m.click("frames")
			m.receive("Receive chosen", out, "")
			m.see("It leaves out 1 file: reel/a.txt.")
		},
		"a search": func(m mishaps) {
			m.send(m.folder(treetest.Files{"reel/a.txt": "a", "reel/b.txt": "b"}), "Reel 13")
			m.click("Reel 13")
			m.see("b.txt")
			m.fill("Search files", "wav")
			m.see("0 found")
		},
		"a teammate's receipt": func(m mishaps) {
			id := ct.Must(m.alice.Send(m.t.Context(), m.folder(treetest.Files{"reel/a.txt": "a"}), "erin", "--title", "Reel 3", "--to-any", "Lab=bob,carol"))(m.t).Delivery
			ct.Must(m.c.User("carol").Receive(m.t.Context(), id, m.t.TempDir()))(m.t)
			m.click("Contacts")
			m.click("Inbox")
			m.seeIn("tr", "Reel 3", "Your team has signed")
		},
	})
}

func TestACancelledDownloadSaysThatItsFilesHaveArrived(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: openBrowser(t), c: ct.Start(t, cluster.Options{Relays: 3, Records: 1})}
	m.alice, m.bob = m.c.User("alice"), m.c.User("bob")
	m.open(ct.StartUI(t, m.bob).Link(t))
	source, want := ct.Package(t, 0, 20e6, 1)
	id, out := m.send(source, "Reel 1"), t.TempDir()
	m.click("Reel 1")
	letGo := m.holdBack()
	m.receive("Receive all", out, "")
	m.until(`document.querySelector(".transfer progress")?.value > 0`)
	ct.Check(t, m.c.Records()[0].Kill())
	letGo()
	m.see("Signing the receipt")
	m.click("Stop")
	m.see("Resume to sign your receipt")
	ct.Check(t, m.c.Records()[0].Restart(t.Context()))
	m.edit("cancel", id)
	m.seeIn(".transfer[data-state=cancelled]", "All files have arrived", "This delivery was cancelled")
	m.see("It can no longer be received")
	m.lack("partial data")
	m.shoot("arrived-and-cancelled")
	m.click("Clean up")
	m.confirm("Delete")
	ct.Check(t, errors.Join(want.Check(filepath.Join(out, filepath.Base(source))), ct.Want("what is in the folder", len(ct.Must(os.ReadDir(out))(t)), 1)))
}

func TestASendSaysWhichRelaysItLacks(t *testing.T) {
	u := newUpload(t)
	u.click("New delivery")
	u.click("europe")
	u.fill("copies", "1")
	for _, relay := range u.network.Relays() {
		ct.Check(t, relay.Kill())
	}
	u.begin("")
	u.seeIn(".transfer", "Held up", "It needs 1 copy, each with another volunteer, on relays in europe")
	u.shoot("too-few-relays")
}

func TestASendThatWaitsForAdmissionSaysWhichRelaysItLacks(t *testing.T) {
	u := newUpload(t)
	u.click("New delivery")
	u.fill("copies", "4")
	u.begin("")
	u.seeIn(".transfer", "Held up", "It needs 4 copies, each with another volunteer")
}

func TestCommandsTellOfAUsedLinkAndASecondName(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: &tab{t: t}, c: ct.Start(t, cluster.Options{Relays: 3, Records: 1})}
	alice, bob := m.c.User("alice"), m.c.User("bob")
	says := func(run cluster.Result, text string, want bool) {
		t.Helper()
		ct.Check(t, errors.Join(run.Err(), ct.Want(run.Stdout+run.Stderr+" has "+text, strings.Contains(run.Stdout+run.Stderr, text), want)))
	}
	says(alice.Run(t.Context(), "contact", "add", "bob", bob.ID), "same id", false)
	says(alice.Run(t.Context(), "contact", "add", "frank", bob.ID), `"frank" has the same id as your contact "bob"`, true)

	type links struct {
		Delivery string
		Links    []struct{ Link, Owner string }
	}
	send := []string{"send", m.folder(treetest.Files{"reel/a.txt": "a"}), "--to-link", "North", "--to", "bob"}
	sent := ct.Must(cluster.Last[links](alice.JSON(t.Context(), send...)))(t)
	ct.Must(m.newHouse().Receive(t.Context(), sent.Links[0].Link, t.TempDir()))(t)
	for _, command := range [][]string{send, {"add", sent.Delivery, "--to-link", "North"}} {
		run := alice.Run(t.Context(), command...)
		says(run, "The link for North is used", true)
		says(run, sent.Links[0].Link, false)
		ct.Check(t, ct.Want("it has an owner", ct.Must(cluster.Last[links](alice.JSON(t.Context(), command...)))(t).Links[0].Owner != "", true))
	}
}
