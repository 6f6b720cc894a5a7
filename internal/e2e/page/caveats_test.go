package page

import (
	"os"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestASendersPageLeavesNothingUnsaid(t *testing.T) {
	withCorrector(t, map[string]func(corrector){
		"one copy": func(m corrector) {
			id := m.sendFromPage("Reel 1", func() { m.click("bob"); m.fill("copies", "1") })
			m.seeIn(".transfer", "safe to go offline", "no second copy")
			m.visit("sent", id)
			m.seeIn(".standing", "Safe", "no second copy")
		},
		"a team's member who is revoked before she has the key": func(m corrector) {
			id := m.first("--to-any", "North=carol,dave,erin")
			m.edit("revoke", id, "--to", "erin")
			m.seeIn(".recipients tr", "North", "erin is revoked")
			table := string(ct.Must(os.ReadFile(m.download("CSV", "delivery-"+id[:12]+".csv")))(m.t))
			ct.Check(m.t, ct.Want("the table has her", strings.Contains(table, m.c.User("erin").ID+",North,revoked"), true))
			m.shoot("revoked-member")
			m.click("Add people again to North")
			m.confirm("Add")
			m.seeIn(".recipients tr", "Team of carol, dave, erin")
			ct.Must(m.c.User("erin").Receive(m.t.Context(), id, m.t.TempDir()))(m.t)
		},
		"a replaced version that is cancelled": func(m corrector) {
			film, _ := ct.Package(m.t, 0, 10e6, 1)
			first := m.first(film, "--name", "Lender")
			m.correct(func() {})
			m.edit("cancel", first)
			m.visit("sent", first)
			m.seeIn("header", "Replaced and cancelled")
			m.seeIn(".standing", "It was cancelled, and the relays delete it once no later version needs it")
			m.click("Sent")
			m.seeIn("tr small", "Version 2 · ")
			m.lack(" · version")
			m.shoot("sent-versions")
		},
		"delete at once": func(m corrector) {
			ct.Must(m.bob.Receive(m.t.Context(), m.first("--keep", "0"), m.t.TempDir()))(m.t)
			m.seeIn(".standing", "All have signed, so the relays")
			m.lack("as soon as the last recipient signs")
		},
		"names that differ in case": func(m corrector) {
			m.click("Contacts")
			m.fill("name", "Bob")
			m.paste("id", m.alice.ID)
			m.click("Add contact")
			m.seeIn("dialog", "Your contact bob has another id")
			m.confirm("Close")
			m.lack("Bob")
		},
		"a delivery by the user's own upload link": func(m corrector) {
			m.click("Request files")
			m.fill("name", "North")
			m.fill("max", "1MB")
			m.click("Make the link")
			ct.Check(m.t, m.newHouse().Run(m.t.Context(), "send", m.source, "--request", m.takeLink("North")).Err())
			m.visit("inbox", ct.Must(m.alice.Inbox(m.t.Context()))(m.t)[0].Delivery)
			m.until(`document.querySelector(".recipients td")?.innerText.trim() === "You"`)
		},
		"an error that comes during a click": func(m corrector) {
			m.click("New delivery")
			m.paste("place", m.source+"-missing")
			at := eval[[2]float64](m.tab, `{ const r = document.querySelector("[data-name=bob]").getBoundingClientRect(); performance.clearResourceTimings(); [r.x + r.width/2, r.y + r.height/2] }`)
			// The page stops waiting for a release after two seconds, which a busy machine may need for it.
			eval[bool](m.tab, `{ const real = setTimeout; window.setTimeout = (work, ms) => ms !== 2000 && real(work, ms); true }`)
			m.do("press", chromedp.MouseEvent(input.DispatchMouseEventTypeMousePressed, at[0], at[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
			m.until(`performance.getEntriesByType("resource").some((r) => r.name.endsWith("/preview"))`)
			m.do("release", chromedp.MouseEvent(input.DispatchMouseEventTypeMouseReleased, at[0], at[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
			m.see("no such file")
			ct.Check(m.t, ct.Want("the ticked contacts", m.ticked(), "bob"))
			m.refuses("Not sent")
		},
	})
}

func TestADeputyFindsATitleWithoutTheContact(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){"by a search, or by asking": func(m mishaps) {
		carol := m.c.User("carol")
		ct.Check(m.t, carol.Run(m.t.Context(), "contact", "remove", "alice").Err())
		m.edit("deputy", "add", "carol")
		send := func(title string) {
			ct.Must(m.alice.Send(m.t.Context(), m.folder(treetest.Files{"reel/a.txt": title}), "bob", "--title", title))(m.t)
			m.click("Contacts")
			m.click("Sent")
			m.see("alice named you a deputy, and is not among them")
			m.lack(title)
		}
		m.open(ct.StartUI(m.t, carol).Link(m.t))
		send("Final mix")
		m.shoot("deputy-titles")
		m.fill("Search", "Final")
		m.seeIn("tr", "Final mix")
		send("Trailer")
		m.click("Read the titles")
		m.seeIn("tr", "Trailer")
	}})
}
