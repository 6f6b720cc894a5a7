//go:build linux

package browser

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

func TestInRealBrowsers(t *testing.T) {
	c := ct.Start(t, cluster.Options{Relays: 5, Users: []string{"alice"}, Page: true})
	for name, start := range ct.InOrder(browsers) {
		t.Run(name, func(t *testing.T) {
			u := user{t, start(t, "")}
			u.downloadsAFile(c)
			if chromium, is := u.driver.(*chromium); is {
				u.savesAFolder(c, chromium)
			}
			u.isSentOnToTheProgram(c)
		})
	}
}

// The first link has a passphrase, and its user shows a wrong file. The second's tab is closed before the file is shown.
func (u user) downloadsAFile(c *cluster.Cluster) {
	const name, size = "Reel 1 (final) é.mov", 5_000_123
	path, other := filepath.Join(u.TempDir(), name), filepath.Join(u.TempDir(), "other.mov")
	ct.Check(u, sample.File(path, size, 1))
	ct.Check(u, sample.File(other, size, 2))
	p := send(u, c, path, []string{"North", "South"}, "--browser", "--link-passphrase", "--title", "Harbour <b>lights</b>", "--note", "Graded on Tuesday.")
	north, south := p.Links[0], p.Links[1]

	u.newTab(north.Link)
	u.see("This link has a passphrase")
	u.shoot("passphrase")
	u.press("wrong\n")
	u.see("not this link's passphrase")
	u.press(north.Passphrase + "\n")
	u.see("Harbour <b>lights</b>", "Graded on Tuesday.", "alice", "5 MB in 1 file", name, "You are only looking")
	u.shoot("file")
	ct.Check(u, ct.Want("the secret in the address bar", ct.Must(u.eval("location.hash"))(u), ""))
	p.wantUnused(u, north)
	u.push("Save")
	u.see("One step is left")
	saved := u.downloaded(name, size)
	u.chooseFile(other)
	u.see("other.mov does not have the bytes that were sent")
	u.shoot("wrong-file")
	ct.Check(u, ct.Want("a receipt", p.signed(u, north), false))
	u.chooseFile(saved)
	u.see("Saved and signed")
	u.shoot("signed")
	ct.Check(u, sameFiles(path, saved))
	if got := p.standing(u, north); got.State != "complete" || !got.Browser {
		u.Fatalf("the sender sees %+v", got)
	}

	open := func() {
		u.newTab(south.Link)
		u.see("This link has a passphrase")
		u.press(south.Passphrase + "\n")
	}
	open()
	u.push("Save")
	u.see("One step is left")
	open()
	u.see("This browser has used the link, and nothing is signed yet", "I have the file already")
	ct.Check(u, ct.Want("a receipt", p.signed(u, south), false))
	u.chooseFile(saved)
	u.see("Saved and signed")
	ct.Check(u, ct.Want("a receipt", p.signed(u, south), true))
}

// A file of the user's has the name and size of one that was sent, which shows only when all else is saved.
func (u user) savesAFolder(c *cluster.Cluster, browser *chromium) {
	path, _ := ct.Package(u, 30, 4e6, 1)
	ct.Check(u, os.WriteFile(filepath.Join(path, "notes.txt"), make([]byte, len(usersWork)), 0o644))
	p, out := send(u, c, path, []string{"East"}, "--browser", "--title", "Frames"), u.TempDir()
	saved := filepath.Join(out, filepath.Base(path))
	notes, frame := filepath.Join(saved, "notes.txt"), filepath.Join(saved, "reel-1", "frame-0000001.dpx")
	ct.Check(u, os.Mkdir(saved, 0o755))
	ct.Check(u, os.WriteFile(notes, usersWork, 0o644))

	u.newTab(p.Links[0].Link)
	u.tabTo("empty")
	u.press("↓↓\n")
	u.see("frame-0000001.dpx")
	u.shoot("folder")
	browser.willPick(out)
	u.push("Save into a folder…")
	u.see("does not have the bytes that were sent", "notes.txt", "never overwrites")
	u.shoot("in-the-way")
	ct.Check(u, ct.Want("the user's file", string(ct.Must(os.ReadFile(notes))(u)), string(usersWork)))
	ct.Check(u, ct.Want("a receipt", p.signed(u, p.Links[0]), false))

	ct.Check(u, os.Remove(notes))
	before := ct.Must(os.Stat(frame))(u)
	u.newTab(p.Links[0].Link)
	u.see("This browser has used the link")
	browser.willPick(out)
	u.push("Save into a folder…")
	u.see("Saved and signed")
	ct.Check(u, ct.Want("whether a whole file was kept", os.SameFile(before, ct.Must(os.Stat(frame))(u)), true))
	ct.Check(u, ct.Want("the entries beside the package", len(ct.Must(os.ReadDir(out))(u)), 1))
	ct.Check(u, ct.Want("a receipt", p.signed(u, p.Links[0]), true))
	ct.Check(u, sameFiles(path, saved))

	p = send(u, c, folderOf(u, "fine.wav", "open me.lnk"), []string{"West"}, "--browser")
	u.newTab(p.Links[0].Link)
	u.see("fine.wav")
	browser.willPick(out)
	u.push("Save into a folder…")
	u.see("reel/open me.lnk: the browser refuses this name", "The link is still unused")
	p.wantUnused(u, p.Links[0])
}

func (u user) isSentOnToTheProgram(c *cluster.Cluster) {
	path := folderOf(u, "a.wav")
	ct.Check(u, os.Symlink("a.wav", filepath.Join(path, "latest")))
	p := send(u, c, path, []string{"North"}, "--browser")
	u.newTab(p.Links[0].Link)
	u.see("A browser can't save 1 item", "reel/latest: a browser can't make a symbolic link", "The link is still unused")
	u.shoot("sent-on")
	p.wantUnused(u, p.Links[0])
}
