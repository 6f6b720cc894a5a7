package page

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// The page of commit da7122e kept the upload when its title was edited, and stored the new title in its row.
func TestARowThatAnEarlierReleaseEditedKeepsItsUpload(t *testing.T) {
	for name, goOn := range map[string]func(u upload){
		"by Resume": func(u upload) {
			u.click("Transfers")
			u.click("Resume")
			u.click("Speed")
			u.fill("limit", "")
			u.confirm("Change")
		},
		"by the same form": func(u upload) { u.click("New delivery"); u.fill("title", "Reel 2"); u.begin("") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := upload{tab: openBrowser(t), network: ct.Start(t, cluster.Options{Relays: 3, Records: 1})}
			u.alice = u.network.User("alice")
			u.source, _ = ct.Package(t, 3, 20e6, 1)
			ui := ct.StartUI(t, u.alice)
			u.open(ui.Link(t))
			u.click("New delivery")
			u.fill("title", "Reel 1")
			begun := u.stopMidway()
			list := filepath.Join(u.alice.Home, "work/ui/transfers/list.1.json")
			ct.Eventually(t, stepTimeout, func() error { // the page does not wait for the disk
				return ct.Want("the stop is saved", bytes.Contains(ct.Must(os.ReadFile(list))(t), []byte(`"state":"stopped"`)), true)
			})
			ui.Kill()
			ct.Check(t, os.WriteFile(list, bytes.ReplaceAll(ct.Must(os.ReadFile(list))(t), []byte("Reel 1"), []byte("Reel 2")), 0o600))

			u.open(ct.StartUI(t, u.alice).Link(t))
			goOn(u)
			u.see("It is safe to go offline")
			ct.Check(t, ct.Want("the delivery", u.only().Delivery, begun))
		})
	}
}
