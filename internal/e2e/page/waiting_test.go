package page

import (
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// holdCounts makes each count of the files wait until the page runs endCounts(), as a slow source would.
func (m mishaps) holdCounts() {
	eval[bool](m.tab, `{
		const real = fetch, held = new Promise((resolve) => (window.endCounts = resolve));
		window.sends = 0;
		window.fetch = async (to, how) => (sends += to.endsWith("/send"), to.endsWith("/preview") && await held, real(to, how));
		true
	}`)
}

func TestAClickOnSendIsForTheFormAsItStood(t *testing.T) {
	waits := func(m mishaps) {
		m.click("New delivery")
		m.holdCounts()
		m.paste("place", m.folder(treetest.Files{"reel/a.txt": "a"}))
		m.click("bob")
		m.click("Send")
		m.count("form[aria-busy]", 1)
	}
	staysUnsent := func(m mishaps) {
		eval[bool](m.tab, `endCounts(), true`)
		m.paste("place", m.folder(treetest.Files{"reel/b.txt": "b", "reel/c.txt": "c"}))
		m.fill("title", "Another")
		m.see("2 files")
		m.count("form:not([aria-busy])", 1)
		ct.Check(m.t, ct.Want("the sends", eval[int](m.tab, "sends"), 0))
	}
	onThePage(t, "alice", map[string]func(mishaps){
		"Start over": func(m mishaps) {
			waits(m)
			m.click("Start over")
			staysUnsent(m)
		},
		"another recipient": func(m mishaps) {
			waits(m)
			m.click("carol")
			m.see("the form has changed since you chose Send")
			staysUnsent(m)
			m.click("Send")
			m.see("It is safe to go offline")
		},
		"a warning that was not shown yet": func(m mishaps) {
			m.click("New delivery")
			m.holdCounts()
			m.paste("place", m.folder(treetest.Files{"reel/a.txt": "a", "reel/Budget.xlsx": "sums"}))
			m.click("bob")
			m.fill("exclude", "budget.xls")
			m.click("Send")
			eval[bool](m.tab, `endCounts(), true`)
			m.see("budget.xls", "Not sent")
			ct.Check(m.t, ct.Want("the sends", eval[int](m.tab, "sends"), 0))
		},
	})
}
