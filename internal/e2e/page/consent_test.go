package page

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// slowly is a speed limit under which [large] takes longer than any test.
const slowly = "20kB"

func large(letter string) string { return strings.Repeat(letter, 6e6) }

func frames(count int, content string) treetest.Files {
	files := treetest.Files{}
	for i := range count {
		files[fmt.Sprintf("reel/s%03d.dpx", i)] = content
	}
	return files
}

func with(files, more treetest.Files) treetest.Files {
	files = maps.Clone(files)
	maps.Copy(files, more)
	return files
}

func (m mishaps) holds(out, name, want string) {
	m.t.Helper()
	got, _ := os.ReadFile(filepath.Join(out, "reel", name))
	ct.Check(m.t, ct.Want("whether "+name+" is as expected", string(got) == want, true))
}

// version sends files to bob, as the next version of earlier unless that is empty.
func (m mishaps) version(earlier string, files treetest.Files) string {
	var flags []string
	if earlier != "" {
		flags = []string{"--replaces", earlier}
	}
	return ct.Must(m.alice.Send(m.t.Context(), m.folder(files), "bob", flags...))(m.t).Delivery
}

func (m mishaps) receiveWhole(id, out string) {
	m.visit("inbox", id)
	m.receive("Receive all", out, "")
	m.see("Your receipt is on record")
}

// startUpdate ticks the box in a new version's dialog.
func (m mishaps) startUpdate(id, limit string) {
	m.visit("inbox", id)
	m.click("Receive all")
	m.click("update")
	m.fill("limit", limit)
	m.confirm("Receive")
}

func (m mishaps) stop() {
	m.seeIn(".transfer[data-state=running]", "Stop")
	m.click("Stop")
	m.count(".transfer[data-state=stopped]", 1)
}

func (m mishaps) liftLimit() {
	m.click("Speed")
	m.fill("limit", "")
	m.confirm("Change")
}

// holdBack slows bob's downloads until letGo. Unlike a row's own limit, that one is lifted without a new run.
func (m mishaps) holdBack() (letGo func()) {
	bob := ct.Client(m.t, m.bob)
	ct.Check(m.t, bob.SetQueueLimit(50e3))
	return func() { ct.Check(m.t, bob.SetQueueLimit(0)) }
}

func TestThePageReplacesOnlyWhatItHasNamed(t *testing.T) {
	onThePage(t, "bob", map[string]func(mishaps){
		"an edit that keeps its size": func(m mishaps) {
			out, first := m.t.TempDir(), with(frames(30, "frame"), treetest.Files{"reel/notes.txt": "one"})
			v1 := m.version("", first)
			m.receiveWhole(v1, out)
			treetest.Write(m.t, out, treetest.Files{"reel/s025.dpx": "FRAME"})
			m.visit("inbox", m.version(v1, with(first, treetest.Files{"reel/notes.txt": "longer"})))
			m.receive("Receive all", out, "")
			m.seeIn(".transfer", "Version 2", "notes.txt", "30 other files", "choose Update that copy")
			m.seeIn(".transfer .primary", "Update that copy")
			m.shoot("update-recommended")
			m.click("Replace them")
			m.seeIn(".transfer", "Failed", "notes.txt", "s025.dpx: has other content")
			m.holds(out, "s025.dpx", "FRAME")
			m.click("Replace them")
			m.see("Your receipt is on record")
			m.holds(out, "s025.dpx", "frame")
		},
		"new work after a stop": func(m mishaps) {
			out := treetest.Write(m.t, m.t.TempDir(), treetest.Files{"reel/notes.txt": "mine"})
			m.visit("inbox", m.version("", treetest.Files{"reel/notes.txt": "the sender's", "reel/a.mov": large("a")}))
			m.receive("Receive all", out, slowly)
			m.click("Replace them")
			m.stop()
			treetest.Write(m.t, out, treetest.Files{"reel/notes.txt": "new work"})
			m.click("Resume")
			m.seeIn(".transfer", "Failed", "notes.txt", "Replace them")
			m.holds(out, "notes.txt", "new work")
			m.click("Replace them")
			m.liftLimit() // which is the same run to the user
			m.see("Your receipt is on record")
		},
		"new work during the download": func(m mishaps) {
			out := treetest.Write(m.t, m.t.TempDir(), treetest.Files{"reel/notes.txt": "mine"})
			m.visit("inbox", m.version("", treetest.Files{"reel/notes.txt": "the sender's", "reel/a.mov": large("b")}))
			m.receive("Receive all", out, slowly)
			m.click("Replace them")
			m.seeIn(".transfer[data-state=running]", " of 6")
			treetest.Write(m.t, out, treetest.Files{"reel/notes.txt": "more"})
			m.liftLimit()
			m.seeIn(".transfer", "Failed", "notes.txt: has changed since it was named")
			m.holds(out, "notes.txt", "more")
		},
		"new work after a second question": func(m mishaps) {
			out := treetest.Write(m.t, m.t.TempDir(), treetest.Files{"reel/f1.txt": "mine"})
			m.visit("inbox", m.version("", treetest.Files{"reel/f1.txt": "one", "reel/f2.txt": "two"}))
			m.receive("Receive all", out, "")
			m.see("Replace them")
			treetest.Write(m.t, out, treetest.Files{"reel/f2.txt": "mine too"})
			m.click("Replace them")
			m.seeIn(".transfer .problem", "f1.txt", "f2.txt")
			treetest.Write(m.t, out, treetest.Files{"reel/f1.txt": "new work"})
			ct.Check(m.t, os.Remove(filepath.Join(out, "reel", "f2.txt")))
			m.click("Resume")
			m.until(`document.querySelector(".transfer .problem")?.innerText.includes("f2.txt") === false`)
			m.holds(out, "f1.txt", "new work")
		},
		"more files than a row names": func(m mishaps) {
			out := treetest.Write(m.t, m.t.TempDir(), frames(120, "mine"))
			m.visit("inbox", m.version("", frames(120, "frame")))
			m.receive("Receive all", out, "")
			m.seeIn(".transfer", "and 20 more")
			m.click("Replace them")
			ct.Check(m.t, ct.Want("the files that are listed", strings.Count(m.value("obstacles"), ".dpx"), 120))
			m.shoot("replace-many")
			m.confirm("Replace")
			m.see("Your receipt is on record")
		},
	})
}

func TestAnOldRowDoesNotTakeAFolderBack(t *testing.T) {
	// leaveBehind stops an update to version 2, and returns version 3.
	leaveBehind := func(m mishaps, out string) string {
		v1 := m.version("", treetest.Files{"reel/a.mov": large("1"), "reel/notes.txt": "one"})
		m.receiveWhole(v1, out)
		v2 := m.version(v1, treetest.Files{"reel/a.mov": large("2"), "reel/notes.txt": "two"})
		m.startUpdate(v2, slowly)
		m.stop()
		return m.version(v2, treetest.Files{"reel/a.mov": large("3"), "reel/notes.txt": "three", "reel/new.txt": "new"})
	}
	onThePage(t, "bob", map[string]func(mishaps){
		"after an update on the page": func(m mishaps) {
			out := m.t.TempDir()
			m.startUpdate(leaveBehind(m, out), "")
			m.see("Your receipt is on record")
			m.click("Transfers")
			m.seeIn(".transfer", "Version 3", "Done")
			m.seeIn(".transfer", "Version 1", "Done")
			m.lack("Resume")
			m.shoot("rows-of-versions")
		},
		"after an update by the command": func(m mishaps) {
			out := m.t.TempDir()
			ct.Check(m.t, m.bob.Run(m.t.Context(), "receive", leaveBehind(m, out), "--out", out, "--overwrite").Err())
			m.click("Resume")
			m.seeIn(".transfer", "Failed", "this is version 2", "got version 3")
			m.holds(out, "notes.txt", "three")
			m.shoot("left-behind")
			m.click("Go back to this version")
			m.confirm("Go back")
			m.liftLimit()
			m.see("Your receipt is on record")
			m.holds(out, "notes.txt", "two")
		},
	})
}
