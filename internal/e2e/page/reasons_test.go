package page

import (
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestASenderLearnsWhatAHouseCannotHold(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"before the upload": func(m mishaps) {
			m.click("New delivery")
			m.paste("place", m.folder(treetest.Files{"reel/TC 01:00.txt": "cue"}))
			m.click("portable")
			m.see("Not every system can hold these names")
			m.shoot("portable")
			m.click("bob")
			m.refuses("Windows does not allow : in a name", "name them under Leave out")
		},
		"before a new version": func(m mishaps) {
			m.sendFromPage("Reel 1", func() { m.click("bob") })
			m.click("Reel 1")
			m.click("Send a new version")
			m.paste("place", m.folder(treetest.Files{"reel/TC 01:00.txt": "cue"}))
			m.click("portable")
			m.see("Not every system can hold these names")
		},
		"after a failure": func(m mishaps) {
			id := m.sendFromPage("Reel 1", func() { m.click("bob") })
			ct.Fails(m.t, m.bob.Run(m.t.Context(), "receive", id, "--out", treetest.Write(m.t, m.t.TempDir(), treetest.Files{"reel/a.txt": "x"})), 5)
			m.click("Reel 1")
			m.seeIn("tr", "Failed", "other files are in the way in its folder")
			m.shoot("reason")
			m.click("Show history")
			m.seeIn(".history", "Could not receive: other files are in the way")
		},
	})
}
