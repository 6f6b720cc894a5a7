package page

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func readText(t testing.TB, path string) string { return string(ct.Must(os.ReadFile(path))(t)) }

// commands is the [way] of people at terminals, who save each mail as a file.
type commands struct {
	t     *testing.T
	alice *cluster.User
}

func byCommands(t *testing.T, alice *cluster.User) way { return commands{t, alice} }

func (c commands) run(user *cluster.User, args ...string) string {
	c.t.Helper()
	run := user.Run(c.t.Context(), args...)
	ct.Check(c.t, run.Err())
	return run.Stdout
}

func (c commands) saved(message string) string {
	path := filepath.Join(c.t.TempDir(), "mail.txt")
	ct.Check(c.t, os.WriteFile(path, []byte(message), 0o600))
	return path
}

func messagesIn(printed string) map[string]string {
	messages := map[string]string{}
	for _, part := range strings.Split(printed, "--- For ")[1:] {
		house, message, _ := strings.Cut(part, " ---")
		messages[house] = message
	}
	return messages
}

func (c commands) send(source string, houses []string) map[string]string {
	args := []string{"send", source, "--title", reelTitle, "--note", embargo}
	for _, house := range houses {
		args = append(args, "--to-link", house)
	}
	return messagesIn(c.run(c.alice, args...))
}

func (c commands) look(house *cluster.User, message string) {
	c.t.Helper()
	shown := c.run(house, "show", c.saved(message))
	for _, phrase := range []string{"alice", reelTitle, embargo, "40, 8.0 MB", "200 kB  reel/0039.dpx"} {
		ct.Check(c.t, ct.Want(phrase+" is in:\n"+shown, strings.Contains(shown, phrase), true))
	}
}

func (c commands) sign(house *cluster.User, message, out string) {
	c.run(house, "receive", c.saved(message), "--out", out)
}

func (c commands) refused(house *cluster.User, message, why string) {
	ct.Fails(c.t, house.Run(c.t.Context(), "show", c.saved(message)), 3, why)
}

func (c commands) replaceLink(delivery, name string) string {
	c.run(c.alice, "revoke", delivery, "--to", name)
	return messagesIn(c.run(c.alice, "add", delivery, "--to-link", name))[name]
}

func (c commands) sendVersion(source, earlier string) {
	c.run(c.alice, "send", source, "--replaces", earlier)
}

func (c commands) update(house *cluster.User, delivery, out string) string {
	ct.Check(c.t, ct.Want("the titles in the inbox", strings.Count(c.run(house, "inbox"), reelTitle), 2))
	ct.Check(c.t, ct.Want("the embargo is shown", strings.Contains(c.run(house, "show", delivery), embargo), true))
	return c.run(house, "receive", delivery, "--out", out, "--overwrite")
}

func (c commands) unsigned() string { return c.run(c.alice, "sent", "--unsigned") }

func (c commands) report(delivery, house string) (page, table string) {
	stem := filepath.Join(c.t.TempDir(), "report")
	args := []string{"report", delivery, "--out", stem + ".html"}
	if house != "" {
		args = append(args, "--for", house)
	}
	c.run(c.alice, args...)
	return readText(c.t, stem+".html"), readText(c.t, stem+".csv")
}

// pages is the [way] of people who each run `baton ui`. They take turns at one browser.
type pages struct {
	*tab
	alice *cluster.User
	uis   map[*cluster.User]*ct.UI
}

func byPage(t *testing.T, alice *cluster.User) way {
	return pages{openBrowser(t), alice, map[*cluster.User]*ct.UI{}}
}

// as opens a user's page at a place, such as "sent".
func (p pages) as(user *cluster.User, place string) {
	p.t.Helper()
	if p.uis[user] == nil {
		p.uis[user] = ct.StartUI(p.t, user)
	}
	eval[bool](p.tab, `location.protocol === "http:" && (localStorage.removeItem("token"), true)`) // so that each link is spent, and the next is printed
	p.open(p.uis[user].Link(p.t))
	p.until(`document.querySelector("h1")`)
	eval[string](p.tab, "location.hash = "+quote("#/"+place))
}

func (p pages) copyMessages(houses ...string) map[string]string {
	messages := map[string]string{}
	eval[bool](p.tab, `navigator.clipboard.writeText = async (text) => { window.copied = text }, true`)
	for _, house := range houses {
		eval[bool](p.tab, "delete window.copied")
		p.click("Copy the message for " + house)
		p.until("window.copied")
		messages[house] = eval[string](p.tab, "window.copied")
	}
	return messages
}

func (p pages) send(source string, houses []string) map[string]string {
	p.as(p.alice, "send")
	p.paste("place", source)
	p.fill("title", reelTitle)
	p.fill("note", embargo)
	p.fill("links", strings.Join(houses, "\n"))
	p.click("Send")
	p.click("Get the 5 links")
	return p.copyMessages(houses...)
}

func (p pages) pasteLink(house *cluster.User, message string) {
	p.as(house, "link")
	p.paste("link", message)
	p.click("Look")
}

func (p pages) look(house *cluster.User, message string) {
	p.pasteLink(house, message)
	p.see("admitted them as “alice”", reelTitle, embargo, "8 MB in 40 files")
	p.seeIn("tr", "0039.dpx", "200 kB")
}

func (p pages) sign(house *cluster.User, message, out string) {
	p.look(house, message)
	p.paste("place", out)
	p.click("Receive")
	p.see("Your receipt is on record")
}

func (p pages) refused(house *cluster.User, message, why string) {
	p.pasteLink(house, message)
	p.seeIn(".problem", why)
	p.lack(embargo)
}

func (p pages) replaceLink(delivery, name string) string {
	p.as(p.alice, "sent/"+delivery)
	p.click("Revoke " + name)
	p.confirm("Revoke")
	p.click("Reissue " + name)
	p.confirm("Issue")
	return p.copyMessages(name)[name]
}

func (p pages) sendVersion(source, earlier string) {
	p.as(p.alice, "sent/"+earlier)
	p.click("New version")
	p.paste("place", source)
	p.click("Send")
	p.seeIn(".transfer", "by uploading", "It is safe to go offline")
}

func (p pages) update(house *cluster.User, delivery, out string) string {
	p.as(house, "inbox")
	row := `a[href$="` + delivery + `"]`
	p.seeIn(row, reelTitle)
	p.shoot("house-inbox")
	p.click(reelTitle) // the newest comes first
	p.see(embargo, "0040.dpx")
	p.shoot("house-version")
	p.click("Receive all")
	p.paste("place", out)
	p.confirm("Receive")
	p.see("Your receipt is on record")
	return p.text()
}

func (p pages) unsigned() string {
	p.as(p.alice, "sent")
	p.seeIn("tr", reelTitle)
	p.click("unsigned")
	return p.text()
}

func (p pages) report(delivery, house string) (page, table string) {
	p.as(p.alice, "sent/"+delivery)
	stem := "delivery-" + delivery[:12]
	p.see("Evidence")
	if house != "" {
		p.fill("house", "Only "+house)
		stem += "-" + house
	}
	p.shoot("studio" + house)
	return readText(p.t, p.download("Report", stem+".html")), readText(p.t, p.download("CSV", stem+".csv"))
}
