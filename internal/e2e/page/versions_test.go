package page

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

func TestASecondVersionOnThePage(t *testing.T) {
	t.Parallel()
	b, ctx := openBrowser(t), t.Context()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}})
	alice, bob, source, out, copied := c.User("alice"), c.User("bob"), filepath.Join(t.TempDir(), "reel"), t.TempDir(), t.TempDir()
	ct.Check(t, os.Mkdir(source, 0o755))
	frame := func(n int) string { return filepath.Join(source, fmt.Sprintf("%02d.dpx", n)) }
	for n := range 40 {
		ct.Check(t, sample.File(frame(n), 200_000, uint64(n)))
	}
	first := ct.Must(alice.Send(ctx, source, "bob,carol", "--title", "Final grade"))(t).Delivery
	ct.Must(bob.Receive(ctx, first, out))(t)
	ct.Check(t, os.CopyFS(copied, os.DirFS(out)))
	ct.Check(t, sample.File(frame(3), 200_000, 100))
	ct.Check(t, os.Rename(frame(9), frame(50)))
	want := ct.Must(sample.Describe(source))(t)

	sender := ct.StartUI(t, alice)
	b.open(sender.Link(t))
	b.click("Sent")
	b.click("Final grade")
	b.click("New version")
	b.see("A new version", "The same recipients")
	ct.Check(t, ct.Want("the title", b.value("title"), "Final grade"))
	b.paste("File or folder to send", source)
	b.shoot("new-version")
	b.click("Send")
	b.see("Handed off 8 MB, by uploading", "It is safe to go offline")

	b.open(ct.StartUI(t, bob).Link(t))
	b.seeIn("tr", "version 1", "Replaced")
	b.click("Final grade") // the newest comes first
	b.click("Receive all")
	b.fill("place", out)
	b.click("Receive")
	b.see("Your receipt is on record", "1 added, 1 changed, 1 removed")
	ct.Check(t, want.Check(filepath.Join(out, "reel")))
	b.shoot("updated")

	b.click("Receive again") // into a copy, of which the home knows nothing
	b.fill("place", copied)
	b.click("Receive")
	b.see("That looks like an earlier version")
	b.click("Update it")
	b.count(".transfer[data-state=done]", 2)
	ct.Check(t, want.Check(filepath.Join(copied, "reel")))

	b.open(sender.Link(t))
	b.click("Sent")
	b.click("Final grade")
	b.click("Earlier")
	b.see("Replaced.", "a later version")
	b.seeIn("tr", "bob", "has version 2")
	b.lack("New version")
	b.shoot("replaced")
}
