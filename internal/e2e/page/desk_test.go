package page

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/treetest"
)

// A desk is a studio's sender, with houses that have joined and that have not.
type desk struct {
	*tab
	c        *cluster.Cluster
	alice    *cluster.User
	ui       *ct.UI
	top      string
	delivery string
	received string // by link
}

const deskTitle = "Harbour Lights DCP"

func TestADesksDay(t *testing.T) {
	t.Parallel()
	d := &desk{tab: openBrowser(t)}
	d.c = ct.Start(t, cluster.Options{Relays: 9, TimeScale: 60, Users: []string{"alice", "bob", "carol", "dave", "erin", "frank"}})
	d.alice = d.c.User("alice")
	d.top = treetest.Write(t, t.TempDir(), treetest.Files{"job/picture/reel 1/a.mxf": "picture", "job/sound/mix.wav": "sound", "job/notes.txt": "notes", "job/old.txt": "old"})
	d.ui = ct.StartUI(t, d.alice)
	d.open(d.ui.Link(t))

	d.fillForm()
	link := d.sendAndReissue()
	d.ui.Kill() // the desk goes offline
	guest := d.receiveByLink(link)
	d.ui = ct.StartUI(t, d.alice)
	d.open(d.ui.Link(t))
	d.follow(guest)
	d.widen()
}

func (d *desk) fillForm() {
	d.click("New delivery")
	d.paste("place", filepath.Join(d.top, "job", "typo"))
	d.click("Browse…")
	at := d.click("picture")
	d.see("Choose “picture”")
	d.do("finish a double click", chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
	d.confirm("Choose “picture”")
	ct.Check(d.t, ct.Want("the path", d.value("place"), filepath.Join(d.top, "job", "picture")))
	d.see("1 file, 7 B")
	d.click("Browse…")
	d.click("job")
	d.see("old.txt")
	d.fill("Filter", "sou")
	d.see("Choose “sound”")
	d.click("Tick sound")
	d.fill("Filter", "")
	d.click("Tick picture")
	d.click("notes.txt")
	d.shoot("browse-several")
	d.confirm("Choose 3 items")
	d.see("3 files, 17 B")
	d.fill("name", "Harbour")
	d.fill("title", deskTitle+"\n")

	d.click("bob")
	d.do("press Enter on the tick box", chromedp.KeyEvent("\r"))
	d.fill("links", "North Post\n"+markup)
	for team, members := range ct.InOrder(map[string][2]string{"Sound House": {"carol", "dave"}, "Late House": {"erin", "frank"}}) {
		d.click("Add a team")
		d.fill("team", team)
		d.click(members[0])
		d.click(members[1])
		d.confirm("Add the team")
	}
	d.click("europe")
	d.click("americas")
	d.click("Contacts")
	d.see("Your id")
	d.click("New delivery")
	d.see("3 files, 17 B", "Sound House")
	ct.Check(d.t, ct.Want("the title", d.value("title"), deskTitle))
	ct.Check(d.t, ct.Want("what Enter has sent", len(ct.Must(d.alice.Sent(d.t.Context()))(d.t)), 0))
	d.shoot("desk-form")
}

func (d *desk) sendAndReissue() (link string) {
	d.click("Send")
	d.click("Get the 2 links")
	first := d.value("The link for North Post")
	d.shoot("links")
	eval[bool](d.tab, `navigator.clipboard.writeText = async (text) => { window.copied = text }, true`)
	d.click("Copy the link for North Post")
	d.until("window.copied === " + quote(first))
	d.confirm("Close")
	d.delivery = ct.Must(d.alice.Sent(d.t.Context()))(d.t)[0].Delivery

	d.click(deskTitle)
	d.seeIn(".facts", "in americas, europe", "0 of 5")
	d.seeIn(".files", "notes.txt")
	d.seeIn(".regions", "americas", "europe")
	d.lack("asia")
	d.see("2 links are not used yet")
	d.click("Revoke North Post")
	d.confirm("Revoke")
	d.click("Reissue North Post")
	d.confirm("Issue")
	link = d.value("The link for North Post")
	ct.Check(d.t, ct.Want("the new link is the old one", link == first, false))
	d.confirm("Close")
	ct.Fails(d.t, d.stranger().Run(d.t.Context(), "receive", first, "--out", d.t.TempDir()), 3, "revoked")
	d.wantUnkept(link, d.alice)
	return link
}

func (d *desk) stranger() *cluster.User {
	return &cluster.User{Binary: d.alice.Binary, Home: filepath.Join(d.t.TempDir(), "home")}
}

// wantUnkept looks for a link in what the browser has asked for or stored, and in the list of transfers.
func (d *desk) wantUnkept(link string, user *cluster.User) {
	d.t.Helper()
	kept := eval[string](d.tab, `JSON.stringify([location.href, performance.getEntries().map((e) => e.name), localStorage, sessionStorage])`)
	for _, list := range ct.Must(filepath.Glob(filepath.Join(user.Home, "*", "ui", "transfers", "list.*")))(d.t) {
		kept += string(ct.Must(os.ReadFile(list))(d.t))
	}
	ct.Check(d.t, ct.Want("the list was read", strings.Contains(kept, `"heading"`), true))
	ct.Check(d.t, ct.Want("the link is kept", strings.Contains(kept, link[len(link)-40:]), false))
}

func (d *desk) receiveByLink(link string) (id string) {
	house, out := d.stranger(), d.t.TempDir()
	d.open(ct.StartUI(d.t, house).Link(d.t))
	d.see("You need no account")
	d.paste("link", link[:len(link)-9])
	d.shoot("by-link")
	d.click("Look")
	d.count(".problem", 1)
	d.lack(link[:40])
	d.paste("link", "Hello,\nthe link is "+link+".\nYours")
	d.click("Look")
	d.see("You are only looking", deskTitle, "admitted them as", "notes.txt")
	d.shoot("by-link-look")
	ct.Check(d.t, d.stranger().Run(d.t.Context(), "show", link).Err()) // so it is still unused
	d.paste("place", out)
	d.click("Browse…")
	d.click("New folder")
	d.fill("folder", "From the studio")
	d.confirm("Create")
	d.confirm("Choose “From the studio”")
	d.click("Receive")
	d.see("Your receipt is on record", "Nothing from you: you have signed")
	d.seeIn(".transfer", deskTitle)
	d.lack("New delivery")
	d.shoot("by-link-done")
	d.received = filepath.Join(out, "From the studio", "Harbour")
	for _, name := range []string{"picture", "sound", "notes.txt"} {
		ct.Check(d.t, ct.Must(sample.Describe(filepath.Join(d.top, "job", name)))(d.t).Check(filepath.Join(d.received, name)))
	}
	d.wantUnkept(link, house)
	d.click("Contacts")
	d.see("Your id")
	return eval[string](d.tab, `document.querySelector(".own").textContent`)
}

func (d *desk) follow(guest string) {
	for _, name := range []string{"bob", "carol"} {
		ct.Must(d.c.User(name).Receive(d.t.Context(), d.delivery, d.t.TempDir()))(d.t)
	}
	d.click("Sent")
	d.see("3 of 5 signed")
	d.click(deskTitle)
	d.seeIn("tr", "North Post", "used by "+guest, "Signed")
	d.seeIn("tr", "Sound House", "carol signed")
	d.seeIn(".standing", "Safe", "Late House", markup, "One link is not used yet")
	d.count("img", 1) // the logo
	d.shoot("desk")
	d.click("Revoke Late House")
	d.confirm("Revoke")
	d.seeIn("tr", "Late House", "Revoked")
	for _, member := range []string{"erin", "frank"} {
		ct.Fails(d.t, d.c.User(member).Run(d.t.Context(), "receive", d.delivery, "--out", d.t.TempDir()), 3, "")
	}

	proof := d.download("Proof with files", "delivery-"+d.delivery[:12]+".files.proof")
	ct.Check(d.t, d.c.Operator().Run(d.t.Context(), "verify", proof, "--network", d.c.NetworkFile, "--files", d.received).Err())
	d.click("Make a contact of North Post")
	d.seeIn("dialog", guest)
	d.confirm("Add contact")
	d.click("New delivery")
	d.click("North Post")
}

// widen has a send refused for its volunteers, edits it, and then starves its one region.
func (d *desk) widen() {
	d.paste("place", filepath.Join(d.top, "job", "notes.txt"))
	d.fill("title", "Kept in Europe")
	d.click("europe")
	d.fill("volunteers", "nobody")
	d.click("Send")
	d.seeIn(".transfer", "Failed", "run by nobody", "To North Post")
	d.lack("--copies")
	d.shoot("refused")
	d.click("Edit")
	d.fill("volunteers", "")
	d.click("Send")
	d.seeIn(".transfer", "Kept in Europe", "safe to go offline")
	d.lack("Failed\n")
	d.click("Kept in Europe")
	d.seeIn(".custody", "Safe")

	sent := ct.Must(d.alice.Sent(d.t.Context()))(d.t)
	id := sent[slices.IndexFunc(sent, func(s cluster.Status) bool { return s.Delivery != d.delivery })].Delivery
	for _, holder := range ct.Must(d.alice.Custody(d.t.Context(), id))(d.t).Holders[1:] {
		ct.Check(d.t, d.c.Node(holder.ID).Kill())
	}
	d.seeIn(".custody", "Endangered") // with no click
	d.seeIn(".standing", "Endangered", "may be held only in europe")
	d.shoot("endangered")
	d.click("Allow more relays")
	d.click("asia")
	d.shoot("widen")
	d.confirm("Allow")
	d.seeIn(".facts", "in asia, europe")
	d.seeIn(".custody", "Safe", "asia")
}
