package page

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

func TestOnlyTheChangesGoFromPageToPage(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	c := ct.Start(t, cluster.Options{Relays: 3})
	alice, bob, out := c.User("alice"), c.User("bob"), t.TempDir()
	path, _ := ct.Package(t, 8, 2e6, 1)
	first := ct.Must(alice.Send(t.Context(), path, "bob", "--title", "Feature", "--keep", "0"))(t).Delivery
	mine := ct.Must(bob.Receive(t.Context(), first, out))(t).Path
	ct.Check(t, os.WriteFile(filepath.Join(path, "cue.txt"), []byte("cue"), 0o644))

	b.open(ct.StartUI(t, alice).Link(t))
	b.click("Sent")
	b.click("Feature")
	b.click("Send a new version")
	b.fill("title", "Corrected")
	b.click("changes_only")
	b.click("Send")
	b.see("It is safe to go offline", "The relays hold only the changes")

	b.open(ct.StartUI(t, bob).Link(t))
	b.click("Corrected")
	b.see("The relays hold only the changes")
	b.click("Receive all")
	b.fill("Folder to receive into", out)
	b.click("update")
	b.confirm("Receive")
	b.see("Your receipt is on record", "1 file added (cue.txt)")
	ct.Check(t, ct.Must(sample.Describe(path))(t).Check(mine))
}
