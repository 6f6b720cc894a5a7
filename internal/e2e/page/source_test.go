package page

import (
	"os"
	"path/filepath"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestThePageAsksAboutLinksAndSendsNothingTwice(t *testing.T) {
	u := newUpload(t)
	u.source = filepath.Join(treetest.Write(t, t.TempDir(), treetest.Files{"clip": "media", "reel/clip": treetest.Symlink("../clip")}), "reel")
	send := func(again bool) {
		u.click("New delivery")
		u.fill("File or folder to send", u.source)
		u.fill("symlinks", "Send what")
		if again {
			u.click("again")
		}
		if u.ticked() == "" { // the form that was refused keeps its recipient
			u.click("bob")
		}
		u.click("Send")
	}
	u.begin("")
	u.refuses("Links lead out of the package", "Not sent")
	u.lack("--follow-links")
	send(false)
	u.see("Handed off")
	send(false)
	u.see("already in custody")
	first := u.only().Delivery
	send(true)
	u.count(".transfer[data-state=done]", 3)
	ct.Check(t, ct.Want("the number of deliveries", len(ct.Must(u.alice.Sent(t.Context()))(t)), 2))
	got := ct.Must(u.bob.Receive(t.Context(), first, t.TempDir()))(t)
	ct.Check(t, ct.Want("what the link led to", string(ct.Must(os.ReadFile(filepath.Join(got.Path, "clip")))(t)), "media"))
}
