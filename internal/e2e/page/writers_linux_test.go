package page

import (
	"os"
	"path/filepath"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestThePageSendsAnOpenFileOnlyWhenToldTo(t *testing.T) {
	u := newUpload(t)
	treetest.Write(t, u.source, treetest.Files{"project.db": "finished"})
	defer ct.Must(os.OpenFile(filepath.Join(u.source, "project.db"), os.O_WRONLY, 0))(t).Close()
	u.begin("")
	u.until(`document.querySelector(".transfer .cause p")?.textContent.includes("project.db open for writing")`)
	u.click("Stop")
	u.see("Stopped")
	ct.Check(t, ct.Want("the number of deliveries", len(ct.Must(u.alice.Sent(t.Context()))(t)), 0))
	u.click("Edit")
	u.see("project.db: a program has it open for writing")
	u.click("open_files")
	u.finishEdit()
	u.see("It is safe to go offline")
	got := ct.Must(u.bob.Receive(t.Context(), u.only().Delivery, t.TempDir()))(t)
	ct.Check(t, ct.Want("bob has the open file", has(got, "project.db"), true))
}
