package page

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestAHeldCardIsAllowedOnThePage(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	alice := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}}).User("alice")
	dir := treetest.Write(t, t.TempDir(), treetest.Files{"A001/C001.mxf": "one", "A001/C002.mxf": "two"})
	autosend := func() cluster.Result {
		return alice.Run(t.Context(), "autosend", dir, "--to", "bob", "--quiet", "0", "--once")
	}
	ct.Check(t, autosend().Err())
	ct.Check(t, os.Remove(filepath.Join(dir, "A001", "C002.mxf")))
	ct.Fails(t, autosend(), 5, "it lacks files")

	b.open(ct.StartUI(t, alice).Link(t))
	b.click("Sent")
	b.see("Cards that wait for you", "it lacks files")
	b.shoot("held-card")
	b.click("Decide on A001")
	b.see("A001/C002.mxf: it is gone", "sends a correction without those files")
	b.shoot("held-card-dialog")
	b.confirm("Allow it")
	b.until(`!document.body.innerText.includes("Cards that wait for you")`)
	ct.Check(t, autosend().Err())
	b.see("Version 2")
}
