package page

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestACorrectionGoesFromPageToPage(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}})
	alice, bob, out := c.User("alice"), c.User("bob"), t.TempDir()
	path, _ := ct.Package(t, 8, 2e6, 1)
	ct.Check(t, os.WriteFile(filepath.Join(path, "cut.txt"), []byte("cut"), 0o644))
	first := ct.Must(alice.Send(t.Context(), path, "bob,carol", "--title", "Feature"))(t).Delivery
	mine := ct.Must(bob.Receive(t.Context(), first, out))(t).Path
	ct.Must(c.User("carol").Receive(t.Context(), first, t.TempDir()))(t)
	ct.Check(t, os.Rename(filepath.Join(path, "cut.txt"), filepath.Join(path, "cue.txt")))

	desk := ct.StartUI(t, alice)
	b.open(desk.Link(t))
	b.click("Sent")
	b.click("Feature")
	b.click("Send a new version")
	b.fill("title", "Corrected")
	b.see("This version lacks 1 of the earlier one's files: cut.txt")
	ct.Check(t, ct.Want("the ticked contacts", b.ticked(), "bob, carol"))
	b.shoot("new-version")
	b.click("Send")
	b.see("It is safe to go offline")

	b.open(ct.StartUI(t, bob).Link(t))
	b.click("Feature")
	b.see("The sender has replaced this delivery")
	b.click("Version 2")
	b.click("Receive all")
	b.fill("Folder to receive into", out)
	b.click("update")
	b.confirm("Receive")
	b.see("Your receipt is on record", "1 file added (cue.txt)", "1 file removed (cut.txt)")
	_, err := os.Stat(filepath.Join(mine, "cut.txt"))
	ct.Check(t, ct.Want("the cut file is gone", os.IsNotExist(err), true))

	b.open(desk.Link(t))
	b.click("Sent")
	b.see("Replaced")
	b.click("Corrected")
	b.seeIn(".versions tbody tr:first-child", "Version 1", "carol")
	b.seeIn(".versions tbody tr:last-child", "Version 2", "bob")
	b.shoot("versions")
}
