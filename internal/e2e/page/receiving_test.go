package page

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
	"baton/internal/web"
)

func footage(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func TestAnUpdatesRowSaysWhatItHasDone(t *testing.T) {
	first := treetest.Files{"reel/z1.bin": "one", "reel/z2.bin": "two", "reel/cut.bin": "cut"}
	second := treetest.Files{"reel/z1.bin": "longer", "reel/z2.bin": "two"}
	onThePage(t, "bob", map[string]func(mishaps){
		"a file that the user has moved away": func(m mishaps) {
			out, v1 := m.t.TempDir(), m.version("", first)
			m.receiveWhole(v1, out)
			ct.Check(m.t, os.Remove(filepath.Join(out, "reel", "z2.bin")))
			m.startUpdate(m.version(v1, second), "")
			m.see("In your folder: 1 file added (z2.bin), 1 file changed (z1.bin), 1 file removed (cut.bin)")
			kept := ct.Must(filepath.Glob(filepath.Join(out, "baton-old-files*")))(m.t)
			m.seeIn(".transfer", "are kept in "+kept[0])
			m.shoot("updated")
		},
		"a new copy": func(m mishaps) {
			v1 := m.version("", first)
			m.receiveWhole(v1, m.t.TempDir())
			m.receiveWhole(m.version(v1, second), m.t.TempDir())
			m.see("Since the earlier version: 0 files added, 1 file changed (z1.bin), 1 file removed (cut.bin)")
			m.lack("are kept in")
		},
		"a file that the user has given up": func(m mishaps) {
			out := treetest.Write(m.t, m.t.TempDir(), treetest.Files{"reel/z1.bin": "my own"})
			m.visit("inbox", m.version("", first))
			m.receive("Receive all", out, "")
			m.click("Replace them")
			m.seeIn(".transfer", "Done", "are kept in "+filepath.Join(out, "baton-old-files"))
		},
		"a stop and a resume": func(m mishaps) {
			files := treetest.Files{"reel/a.mov": footage(1, 12e6), "reel/b.mov": footage(2, 12e6), "reel/c.mov": footage(3, 12e6)}
			v1 := m.version("", files)
			m.receiveWhole(v1, m.t.TempDir())
			m.startUpdate(m.version(v1, with(files, treetest.Files{"reel/b.mov": footage(4, 12e6)})), "100kB")
			const underWay = `/ 2\d(\.\d+)? MB of 36 MB.* left/.test(document.querySelector(".transfer[data-state=running] .summary")?.innerText)`
			m.until(underWay)
			m.stop()
			m.until(`/^2\d(\.\d+)? MB of 36 MB/.test(document.querySelector(".transfer .summary").innerText)`)
			m.click("Resume")
			m.until(underWay)
			m.liftLimit()
			m.see("Your receipt is on record")
		},
	})
}

func TestARecipientIsToldWhereThingsStand(t *testing.T) {
	onThePage(t, "bob", map[string]func(mishaps){
		"changes to files that are gone": func(m mishaps) {
			files, out := treetest.Files{"reel/a.mov": footage(5, 4e6), "reel/notes.txt": "one"}, m.t.TempDir()
			v1 := m.version("", files)
			m.receiveWhole(v1, out)
			ct.Check(m.t, os.Remove(filepath.Join(out, "reel", "a.mov")))
			v2 := ct.Must(m.alice.Send(m.t.Context(), m.folder(with(files, treetest.Files{"reel/notes.txt": "longer"})), "bob", "--replaces", v1, "--changes-only"))(m.t)
			m.startUpdate(v2.Delivery, "")
			m.seeIn(".transfer .problem", "a.mov: is missing", "Put the earlier version's files back", "ask the sender")
			m.click("Inbox")
			m.seeIn(".deliveries tr", "ersion 2", "Failed")
			m.lack("· version")
		},
		"a part of the changes, over the earlier version": func(m mishaps) {
			files, out := treetest.Files{"reel/a.mov": footage(6, 4e6), "reel/notes.txt": "one"}, m.t.TempDir()
			v1 := m.version("", files)
			m.receiveWhole(v1, out)
			v2 := ct.Must(m.alice.Send(m.t.Context(), m.folder(with(files, treetest.Files{"reel/notes.txt": "longer"})), "bob", "--replaces", v1, "--changes-only"))(m.t)
			m.visit("inbox", v2.Delivery)
			m.click("notes.txt")
			m.receive("Receive chosen", out, "")
			m.seeIn(".transfer .problem", "notes.txt", "Receive all of it as an update")
			m.lack("Replace them")
			m.lack("Update that copy")
			m.holds(out, "notes.txt", "one")
			m.visit("inbox", v1)
			m.startUpdate(v2.Delivery, "")
			m.seeIn(".transfer[data-state=done]", "Version 2", "Your receipt is on record")
			m.holds(out, "notes.txt", "longer")
		},
		"a download that runs, and one that is revoked in the queue": func(m mishaps) {
			var last string
			for i := range byte(web.MaxRunning + 1) {
				last = m.version("", treetest.Files{"reel/a.mov": footage(10+i, 6e6)})
				m.visit("inbox", last)
				m.receive("Receive all", m.t.TempDir(), slowly)
			}
			m.click("Inbox")
			m.until(`["Queued", "Receiving", "Receiving", "Receiving"].every((want, i) => document.querySelectorAll(".deliveries tbody td:last-child")[i]?.innerText === want)`)
			m.shoot("inbox-receiving")
			m.click("Transfers")
			m.see("Waiting for another transfer to finish")
			m.edit("revoke", last, "--to", "bob")
			m.seeIn(".transfer[data-state=revoked]", "The sender has taken you off this delivery")
			m.count(".transfer[data-state=running]", web.MaxRunning)
		},
		"a download that a command runs": func(m mishaps) {
			id := m.version("", treetest.Files{"reel/a.mov": footage(9, 6e6)})
			defer m.bob.Start(m.t.Context(), "receive", id, "--out", m.t.TempDir(), "--limit", slowly).Kill()
			m.click("Inbox")
			m.seeIn(".deliveries tr", "% downloaded")
			m.lack("Not signed yet")
		},
		"a part that leaves out many files and folders": func(m mishaps) {
			m.visit("inbox", m.version("", with(frames(8, "frame"), treetest.Files{"reel/sound/left": "l", "reel/sound/right": "r"})))
			m.click("s000.dpx")
			m.receive("Receive chosen", m.t.TempDir(), "")
			m.see("It leaves out 9 files: reel/s001.dpx, ", "reel/s005.dpx and more.")
		},
		"a folder that is deleted during the download": func(m mishaps) {
			out := filepath.Join(m.t.TempDir(), "new")
			m.visit("inbox", m.version("", treetest.Files{"reel/a.mov": footage(6, 6e6)}))
			letGo := m.holdBack()
			m.receive("Receive all", out, "")
			m.until(`document.querySelector(".transfer progress")?.value > 0`)
			ct.Check(m.t, os.Rename(out, out+".gone")) // so that no file is made in it while it is deleted
			ct.Check(m.t, os.RemoveAll(out+".gone"))
			letGo()
			m.seeIn(".transfer .problem", "was deleted during the download")
			m.lack("is kept", "keeps what was done")
		},
		"an unused link to a replaced version": func(m mishaps) {
			v1, sent := m.sendAs("one", "--to-link", "South")
			m.sendAs("two", "--replaces", v1)
			m.click("Receive by link")
			m.paste("link", sent.Links[0].Secret)
			m.click("Look")
			m.seeIn(".notice", "The sender has replaced this delivery", "Ask the sender for a link to the new version")
		},
	})
}

func TestTheFilesAppearByThemselvesAfterAnOutage(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: openBrowser(t), c: ct.Start(t, cluster.Options{Relays: 3, Records: 1})}
	m.alice, m.bob = m.c.User("alice"), m.c.User("bob")
	id := ct.Must(m.alice.Send(t.Context(), m.folder(treetest.Files{"reel/cut.edl": "take one"}), "bob", "--title", "Harbour"))(t).Delivery
	for _, relay := range m.c.Relays() {
		ct.Check(t, relay.Kill())
	}
	m.open(ct.StartUI(t, m.bob).Link(t))
	m.visit("inbox", id)
	m.seeIn(".card", "Files", "The network does not answer just now")
	for _, relay := range m.c.Relays() {
		ct.Check(t, relay.Restart(t.Context()))
	}
	m.seeIn(".files", "cut.edl")
	m.seeIn("h1", "Harbour")
}
