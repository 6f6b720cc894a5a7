package page

import (
	"strings"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
)

func TestThePageGuardsLinks(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"a message and a passphrase": func(m mishaps) {
			m.sendFromPage("Reel 1", func() {
				m.fill("links", "North")
				m.fill("link_expires", "If not used within 3")
				m.click("link_passphrase")
				m.shoot("link-terms")
			})
			m.click("Get the link")
			passphrase := m.value("The passphrase for North")
			m.click("The message for North")
			m.shoot("locked-link")
			eval[bool](m.tab, `navigator.clipboard.writeText = async (text) => { window.copied = text }, true`)
			m.click("Copy the message for North")
			m.until(`window.copied?.includes("Use it before")`)
			message := eval[string](m.tab, "window.copied")

			m.open(ct.StartUI(m.t, m.newHouse()).Link(m.t))
			m.paste("link", message)
			m.click("Look")
			m.seeIn(".problem", "needs a passphrase")
			m.paste("passphrase", "a guess")
			m.click("Look")
			m.seeIn(".problem", "not this link's passphrase")
			m.paste("passphrase", strings.ToUpper(passphrase))
			m.click("Look")
			m.see("You are only looking", "Reel 1", "The link lapses")
			m.paste("place", m.t.TempDir())
			m.click("Receive")
			m.see("Received")
		},
		"a link that has lapsed": func(m mishaps) {
			id := m.sendFromPage("Reel 2", func() { m.click("bob") })
			m.click("Reel 2")
			m.see("Awaiting receipts")
			ct.Check(m.t, m.alice.Run(m.t.Context(), "add", id, "--to-link", "South", "--link-expires", "1s").Err())
			m.seeIn("tr", "South", "Link lapsed")
			m.seeIn(".standing", "One link has lapsed")
			m.shoot("lapsed-link")
			m.click("Reissue South")
			m.fill("link_expires", "If not used within 3") // or the new link would lapse in a second too
			m.click("link_passphrase")
			m.confirm("Issue")
			m.value("The passphrase for South")
			m.confirm("Close")
			m.seeIn("tr", "South", "Link not used")
			m.seeIn("tr", "South", "Revoked")
		},
	})
}

func TestAnEditKeepsTheTermsOfLinks(t *testing.T) {
	u := newUpload(t)
	u.click("New delivery")
	u.fill("links", "North")
	u.fill("link_expires", "If not used within 3")
	u.click("link_passphrase")
	begun := u.stopMidway()
	u.click("Edit")
	u.see("Edit a send")
	u.click("link_passphrase")
	u.finishEdit()
	u.seeIn("dialog", "Throw the upload away?", "a link keeps the time and the passphrase")
	u.confirm("Close")
	u.click("link_passphrase")
	u.paste("links", "North\nSouth")
	u.click("Send")
	u.see("It is safe to go offline")

	links := ct.Must(ct.Client(t, u.alice).Links(t.Context(), begun))(t)
	ct.Check(t, ct.Want("the number of links", len(links), 2))
	for _, link := range links {
		if left := time.Until(link.Lapses); link.Passphrase == "" || left < 71*time.Hour || left > 73*time.Hour {
			t.Errorf("%v has a passphrase of %d characters, and lapses in %v", link, len(link.Passphrase), left)
		}
	}
}
