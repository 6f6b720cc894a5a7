package page

import (
	"strings"
	"testing"

	"baton/internal/core/identity"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestThePageShowsItsWaitsAndStaysOutOfTheWay(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"a long toast": func(m mishaps) {
			m.click("New delivery")
			m.see("What to send")
			ct.Check(m.t, ct.Want("it holds its text, and lies above Send", eval[bool](m.tab, `import("/dom.js").then(({ toast }) => {
				scrollTo(0, 1e6);
				toast("`+strings.Repeat("Reel", 250)+`");
				const shown = document.querySelector(".toast"), send = document.querySelector("form.page .buttons .primary");
				return shown.scrollWidth <= shown.clientWidth && shown.getBoundingClientRect().bottom <= send.getBoundingClientRect().top;
			})`), true))
		},
		"a team with a blank name": func(m mishaps) {
			m.click("New delivery")
			m.click("Add a team")
			m.fill("team", " ")
			m.click("Add the team")
			m.seeIn("dialog", "Give the team a name")
		},
		"a contact who is no member": func(m mishaps) {
			id := identity.NewKey().ID().String()
			m.click("Contacts")
			m.fill("name", "Frank")
			m.paste("id", id)
			m.click("Add contact")
			m.see("Frank")
			m.click("New delivery")
			m.paste("place", m.folder(treetest.Files{"reel/a.txt": "a"}))
			m.click("Frank")
			m.click("Send")
			m.seeIn(".problem", "Frank")
			m.lack(id)
		},
		"answers that take long": func(m mishaps) {
			m.sendFromPage("Reel 1", func() { m.click("bob") })
			m.click("Reel 1")
			m.seeIn("tr", "bob", "Waiting")
			eval[bool](m.tab, `{ const real = fetch; window.fetch = (to, how) => (/evidence|revoke/.test(to) ? new Promise(() => {}) : real(to, how)); true }`)
			m.click("Proof")
			m.seeIn("button[aria-busy]", "Proof")
			m.click("Revoke bob")
			m.click("Revoke")
			m.count("dialog [aria-busy]", 1)
			ct.Check(m.t, ct.Want("how opaque Close and Revoke are", eval[string](m.tab,
				`[...document.querySelectorAll("dialog .buttons button")].map((el) => getComputedStyle(el).opacity).join()`), "1,0.5"))
		},
		"the link of a cancelled delivery": func(m mishaps) {
			id := m.sendFromPage("Reel 2", func() { m.fill("links", "North") })
			m.see("Get the link")
			m.edit("cancel", id)
			m.seeIn(".transfer", "Cancelled")
			m.lack("Get the link")
		},
	})
}
