package page

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
	"baton/internal/lab/rig/history"
)

func TestAHouseLooksBeforeItSigns(t *testing.T) {
	t.Parallel()
	d := &desk{tab: openBrowser(t)}
	d.c = ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}})
	d.alice, d.top = d.c.User("alice"), treetest.Write(t, t.TempDir(), treetest.Files{"job/reel/a.mxf": "picture", "job/notes.txt": "notes"})
	d.open(ct.StartUI(t, d.alice).Link(t))
	message, passphrase := d.sendLocked()
	d.reissueLapsed(passphrase)

	out := treetest.Write(t, t.TempDir(), treetest.Files{"job/notes.txt": "my own notes"})
	d.open(ct.StartUI(t, d.stranger()).Link(t))
	d.paste("link", "Alice wrote:\n> "+strings.ReplaceAll(message, "\n", "\n> "))
	d.click("Look")
	d.see("needs a passphrase")
	d.fill("passphrase", passphrase+"x")
	d.click("Look")
	d.see("passphrase is wrong")
	d.fill("passphrase", passphrase)
	d.click("Look")
	d.see(deskTitle, "Embargo "+markup, "admitted them as “alice”", "12 B in 2 files", "The link lapses", "notes.txt")
	d.click("Open reel")
	d.see("a.mxf")
	d.shoot("look")
	d.paste("place", filepath.Join(out, "job", "notes.txt", "in"))
	d.click("Receive")
	d.see("use it on another computer")
	d.paste("place", out)
	d.click("Receive")
	d.see("The link is not used up", "decide about those files")
	ct.Check(t, ct.Want("the link is used", strings.Contains(d.alice.JSON(t.Context(), "status", d.delivery).Stdout, `"owner"`), false))
	d.click("anyway")
	d.click("Receive")
	d.click("Replace them")
	d.see("Your receipt is on record")
	d.seeIn(".transfer", deskTitle)

	d.open(ct.StartUI(t, d.stranger()).Link(t))
	d.paste("link", message)
	d.click("Look")
	d.fill("passphrase", passphrase)
	d.click("Look")
	d.see("already used", "tell the sender")
	d.lack(deskTitle)
}

func (d *desk) sendLocked() (message, passphrase string) {
	d.click("New delivery")
	d.paste("place", filepath.Join(d.top, "job"))
	d.fill("title", deskTitle)
	d.fill("note", "Embargo "+markup)
	d.fill("others", "Bob Müller <"+d.c.User("bob").ID+">")
	d.fill("links", "North Post")
	eval[string](d.tab, field("link_expires")+`.value = "259200"`)
	d.fill("link_passphrase", "letmein")
	d.click("Send")
	d.see("too easy to guess")
	d.click("Make one")
	d.until(field("link_passphrase") + `.value !== "letmein"`)
	passphrase = d.value("link_passphrase")
	d.shoot("link-terms")
	d.click("Send")
	d.click("Get the link")
	d.see(passphrase, "until")
	d.shoot("locked-link")
	eval[bool](d.tab, `navigator.clipboard.writeText = async (text) => { window.copied = text }, true`)
	d.click("Copy the message for North Post")
	d.until(`window.copied?.includes("baton receive")`)
	message = eval[string](d.tab, "window.copied")
	d.confirm("Close")
	d.delivery = ct.Must(d.alice.Sent(d.t.Context()))(d.t)[0].Delivery
	for _, list := range ct.Must(filepath.Glob(filepath.Join(d.alice.Home, "work", "*", "*", "*")))(d.t) {
		kept, _ := os.ReadFile(list) // some are folders
		ct.Check(d.t, ct.Want("the passphrase is in "+list, strings.Contains(string(kept), passphrase), false))
	}
	return message, passphrase
}

func (d *desk) reissueLapsed(passphrase string) {
	lapsed := ct.Must(cluster.Last[history.Result](d.alice.JSON(d.t.Context(), "add", d.delivery, "--to-link", "South", "--link-expires", "1s")))(d.t).Links[0].Link
	d.click(deskTitle)
	d.seeIn("tr", "South", "Link lapsed")
	d.seeIn(".standing", "One link has lapsed")
	d.click("Reissue South")
	d.confirm("Issue")
	fresh := d.value("The link for South")
	d.confirm("Close")
	ct.Check(d.t, ct.Want("the new link is the old one", fresh == lapsed, false))
	d.click("Links") // the page has forgotten the passphrase by now
	ct.Check(d.t, ct.Want("the link without a passphrase", d.value("The link for South"), fresh))
	d.fill("passphrase", passphrase)
	d.click("Show")
	d.value("The link for North Post")
	d.confirm("Close")
}
