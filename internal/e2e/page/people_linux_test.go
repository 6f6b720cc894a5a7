package page

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A person works with one of baton's interfaces. A message is the text to forward that holds a link.
type person interface {
	// These are the studio's.
	send(path string, houses []string) (messages map[string]string)
	replace(delivery, house string) (message string)
	request(house string) (message string)
	receive(delivery, out string)

	// These are a house's. It signs for what it has just looked at.
	look(message string)
	sign(message, out string)
	isRefused(message, why string)
	sendBack(message, path string)
	leave()
}

// seenInALook are the sender, the title, the note, the size and the folder.
var seenInALook = []string{"alice", reelTitle, reelNote, " MB", "master"}

// A typist uses the commands.
type typist struct {
	t    *testing.T
	user *cluster.User
}

func (p typist) send(path string, houses []string) map[string]string {
	args, messages := []string{"send", path, "--title", reelTitle, "--note", reelNote}, map[string]string{}
	for _, house := range houses {
		args = append(args, "--to-link", house)
	}
	for _, link := range result[baton.Handoff](p.t, p.user, args...).Links {
		messages[link.Name] = link.Message
	}
	return messages
}

func (p typist) replace(delivery, house string) string {
	p.run("revoke", delivery, "--to", house)
	return result[struct{ Links []baton.Link }](p.t, p.user, "add", delivery, "--to-link", house).Links[0].Message
}

func (p typist) request(house string) string {
	return result[baton.Request](p.t, p.user, "request", house, "--max", "2GB").Message
}

func (p typist) look(message string) {
	shown := p.run("show", p.saved(message))
	for _, want := range seenInALook {
		if !strings.Contains(shown, want) {
			p.t.Fatalf("a look does not show %q:\n%s", want, shown)
		}
	}
}

func (p typist) isRefused(message, why string) {
	ct.Fails(p.t, p.user.Run(p.t.Context(), patiently("show", p.saved(message))...), 3, why)
}

func (p typist) receive(delivery, out string)  { p.run("receive", delivery, "--out", out) }
func (p typist) sign(message, out string)      { p.run("receive", p.saved(message), "--out", out) }
func (p typist) sendBack(message, path string) { p.run("send", path, "--request", p.saved(message)) }
func (typist) leave()                          {}

func (p typist) run(args ...string) string {
	p.t.Helper()
	done := p.user.Run(p.t.Context(), patiently(args...)...)
	ct.Check(p.t, done.Err())
	return done.Stdout
}

// saved returns the name of a mail with the message, in a new working directory.
func (p typist) saved(message string) string {
	p.user.Dir = p.t.TempDir()
	ct.Check(p.t, os.WriteFile(filepath.Join(p.user.Dir, "mail.txt"), []byte("Hello,\n\n"+message+"\n\nThanks"), 0o600))
	return "mail.txt"
}

// A clicker uses the page. All share one tab, so each starts the program anew when it is their turn.
type clicker struct {
	*tab
	user *cluster.User
	ui   *ct.UI
}

func (p *clicker) arrive() {
	p.leave()
	p.ui = ct.StartUI(p.t, p.user)
	p.open(p.ui.Link(p.t))
}

func (p *clicker) leave() {
	if p.ui != nil {
		p.ui.Kill()
	}
}

// copyMessage returns what the open dialog's button puts on the clipboard.
func (p *clicker) copyMessage(house string) string {
	eval[bool](p.tab, `window.copied = ""; navigator.clipboard.writeText = async (text) => { copied = text }; true`)
	p.click("Copy the message for " + house)
	p.until("copied")
	return eval[string](p.tab, "copied")
}

func (p *clicker) send(path string, houses []string) map[string]string {
	p.arrive()
	p.click("New delivery")
	p.paste("place", path)
	p.fill("title", reelTitle)
	p.fill("note", reelNote)
	p.paste("links", strings.Join(houses, "\n"))
	p.see("6 files")
	p.click("Send")
	p.see("It is safe to go offline")
	p.click(fmt.Sprintf("Get the %d links", len(houses)))
	messages := map[string]string{}
	for _, house := range houses {
		messages[house] = p.copyMessage(house)
	}
	return messages
}

func (p *clicker) replace(_, house string) string {
	p.arrive()
	p.click("Sent")
	p.click(reelTitle)
	p.click("Revoke " + house)
	p.confirm("Revoke")
	p.click("Reissue " + house)
	p.confirm("Issue")
	return p.copyMessage(house)
}

func (p *clicker) request(house string) string {
	p.arrive()
	p.click("Request files")
	p.fill("name", house)
	p.fill("max", "2GB")
	p.click("Make the link")
	return p.copyMessage(house)
}

func (p *clicker) receive(delivery, out string) {
	p.arrive()
	p.click("Delivery " + delivery[:12])
	p.click("Receive all")
	p.paste("place", out)
	p.confirm("Receive")
	p.see("Your receipt is on record")
}

func (p *clicker) pasteMessage(message string) {
	p.paste("link", message)
	p.click("Look")
}

func (p *clicker) look(message string) {
	p.arrive()
	p.pasteMessage(message)
	p.see("You are only looking")
	p.see(seenInALook...)
}

func (p *clicker) sign(_, out string) {
	p.paste("place", out)
	p.click("Receive")
	p.see("Your receipt is on record")
}

func (p *clicker) isRefused(message, why string) {
	p.arrive()
	p.click("Receive by link")
	p.pasteMessage(message)
	p.seeIn(".problem", why)
}

func (p *clicker) sendBack(message, path string) {
	p.arrive()
	p.click("Send by link")
	p.pasteMessage(message)
	p.paste("place", path)
	p.fill("title", "Reel 1, graded")
	p.see("3 files")
	p.click("Send the files")
	p.see("It is safe to go offline")
}
