package page

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// An updater is bob at his page, with a first version in out and a second that waits. The second changes a.txt,
// drops cut.txt and adds new.txt.
type updater struct {
	mishaps
	ui                 *ct.UI
	out, first, second string
}

func newUpdater(m mishaps) *updater {
	t, u := m.t, &updater{mishaps: m, out: m.t.TempDir()}
	u.first = ct.Must(u.alice.Send(t.Context(), u.folder(treetest.Files{"reel/a.txt": "one", "reel/cut.txt": "cut"}), "bob"))(t).Delivery
	ct.Must(u.bob.Receive(t.Context(), u.first, u.out))(t)
	u.second = ct.Must(u.alice.Send(t.Context(), u.folder(treetest.Files{"reel/a.txt": "two", "reel/new.txt": "new"}), "bob", "--replaces", u.first))(t).Delivery
	u.start()
	return u
}

func (u *updater) start() {
	u.ui = ct.StartUI(u.t, u.bob)
	u.open(u.ui.Link(u.t))
	u.see("Inbox")
	u.visit("inbox", u.second)
}

// visit goes to a delivery's page.
func (b *tab) visit(box, delivery string) {
	b.click("Contacts")
	eval[string](b, "location.hash = "+quote("#/"+box+"/"+delivery))
	b.catchUp()
}

func (u *updater) update() {
	u.click("Receive all")
	u.click("update")
	u.confirm("Receive")
}

// has checks a file of bob's copy. A file that is gone counts as empty.
func (u *updater) has(name, want string) {
	u.t.Helper()
	got, _ := os.ReadFile(filepath.Join(u.out, "reel", name))
	ct.Check(u.t, ct.Want(name, string(got), want))
}

func TestAnUpdateOnThePageTouchesOnlyWhatItSays(t *testing.T) {
	apart(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}, newUpdater, map[string]func(*updater){
		"beside another sender's folder of that name": func(u *updater) {
			theirs := ct.Must(u.c.User("carol").Send(u.t.Context(), u.folder(treetest.Files{"reel/a.txt": "her"}), "bob"))(u.t).Delivery
			other := &updater{mishaps: u.mishaps, out: u.t.TempDir()}
			u.visit("inbox", theirs)
			u.receive("Receive all", other.out, "")
			u.see("Your receipt is on record")
			u.visit("inbox", u.second)
			u.click("Receive all")
			ct.Check(u.t, ct.Want("the folder that is offered", u.value("place"), u.out))
			u.paste("place", other.out)
			u.click("update")
			u.confirm("Receive")
			u.seeIn(".transfer", "Failed", "a.txt")
			other.has("a.txt", "her")
		},
		"replacing deletes nothing": func(u *updater) {
			u.receive("Receive all", u.out, "")
			u.click("Add beside")
			u.click("Replace them")
			u.see("Your receipt is on record", "0 files removed", "1 item that this version lacks stays (cut.txt)")
			u.has("a.txt", "two")
			u.has("cut.txt", "cut")
		},
		"a refusal offers the update": func(u *updater) {
			u.receive("Receive all", u.out, "")
			u.click("Update that copy")
			u.confirm("Update")
			u.see("1 file removed (cut.txt)")
			u.has("cut.txt", "")
		},
		"the user's own files, across a restart and an edit": func(u *updater) {
			treetest.Write(u.t, u.out, treetest.Files{"reel/new.txt": "my notes", "reel/cut.txt": "edited"})
			u.update()
			u.seeIn(".transfer", "Failed", "new.txt")
			u.has("new.txt", "my notes")
			u.ui.Kill()
			u.start()
			u.click("Edit")
			u.until(field("update") + "?.checked")
			u.confirm("Receive")
			u.click("Replace them")
			u.see("0 files removed", "1 item that this version lacks stays (cut.txt)")
			u.has("a.txt", "two")
			u.has("new.txt", "new")
			u.has("cut.txt", "edited")
		},
		"a folder without the earlier version": func(u *updater) {
			u.click("Receive all")
			u.paste("place", filepath.Join(u.out, "reel"))
			u.click("update")
			u.click("Receive")
			u.seeIn("dialog", "There is nothing to update")
		},
		"another package of that name": func(u *updater) {
			u.click("Receive all")
			u.paste("place", filepath.Dir(u.folder(treetest.Files{"reel/z.txt": "her"})))
			u.click("update")
			u.click("Receive")
			u.seeIn("dialog", "There is nothing to update")
		},
		"a deleted copy, and a part elsewhere": func(u *updater) {
			ct.Check(u.t, os.RemoveAll(filepath.Join(u.out, "reel")))
			ct.Fails(u.t, u.bob.Run(u.t.Context(), "receive", u.first, "--out", filepath.Dir(u.folder(treetest.Files{"reel/z.txt": "her"}))), 5)
			u.out = u.t.TempDir()
			ct.Check(u.t, u.bob.Run(u.t.Context(), "receive", u.first, "--out", u.out, "--only", "a.txt").Err())
			u.visit("inbox", u.second)
			u.update()
			u.see("Your receipt is on record")
			u.has("a.txt", "two")
		},
		"the earlier version's marks": func(u *updater) {
			u.visit("inbox", u.first)
			u.receive("Receive again", u.out, "")
			u.see("Your receipt is on record", "Saved")
			u.visit("inbox", u.second)
			u.update()
			u.see("1 file changed (a.txt)")
			u.visit("inbox", u.first)
			u.see("has replaced this delivery", "cut.txt")
			u.lack("Saved")
		},
	})
}
