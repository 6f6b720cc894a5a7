package page

import (
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// sendAs hands off a reel that holds text.
func (m mishaps) sendAs(text string, flags ...string) (id string, _ baton.Handoff) {
	sent := ct.Must(cluster.Last[baton.Handoff](m.alice.JSON(m.t.Context(), append([]string{"send", m.folder(treetest.Files{"reel/a.txt": text})}, flags...)...)))(m.t)
	return sent.Delivery.String(), sent
}

func (m mishaps) take(house *cluster.User, what string) {
	ct.Check(m.t, house.Run(m.t.Context(), "receive", what, "--out", m.t.TempDir()).Err())
}

// seeWhoHas checks the card of versions, on the page of each version.
func (m mishaps) seeWhoHas(want string, versions ...string) {
	for _, id := range versions {
		m.visit("sent", id)
		m.see(id)
		m.until(`[...document.querySelectorAll(".versions tbody td:last-child")].map((td) => td.innerText).join("; ") === ` + quote(want))
	}
}

func TestThePageTellsTheKeysBehindOneNameApart(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"a stranger who is revoked in the first version": func(m mishaps) {
			v1, sent := m.sendAs("one", "--to", "bob", "--to-link", "East Lab")
			m.take(m.newHouse(), sent.Links[0].Secret)
			m.visit("sent", v1)
			m.click("Revoke East Lab")
			m.confirm("Revoke")
			m.click("Reissue East Lab")
			m.click("Issue")
			m.takeLink("East Lab")
			v2, sent := m.sendAs("two", "--replaces", v1)
			m.seeWhoHas("East Lab (revoked); Nobody", v1, v2)
			m.take(m.newHouse(), sent.Links[0].Secret)
			m.seeWhoHas("East Lab (revoked); East Lab", v1, v2)
		},
		"a stranger who is revoked in the second": func(m mishaps) {
			v1, sent := m.sendAs("one", "--to", "bob", "--to-link", "Q Lab", "--link-expires", "7d")
			stranger, house := m.newHouse(), m.newHouse()
			m.take(stranger, sent.Links[0].Secret)
			v2, _ := m.sendAs("two", "--replaces", v1)
			m.visit("sent", v2)
			m.seeIn(".recipients tr", "Q Lab", "By an earlier version's link", "Make a contact")
			m.click("Revoke Q Lab")
			m.seeIn("dialog", "Q Lab has not collected the key")
			m.confirm("Revoke")
			m.click("Reissue Q Lab")
			m.click("Issue")
			link := m.takeLink("Q Lab")
			m.seeIn(".recipients tr", "Q Lab", "Link, lapses on") // as the first link would have
			m.take(house, link)
			v3, _ := m.sendAs("three", "--replaces", v2)
			m.take(house, v3)
			m.seeWhoHas("Q Lab (revoked); Nobody; Q Lab", v1, v3, v2)
			m.click("Show history")
			m.seeIn(".history tr", "Revoked: Q Lab")
			m.shoot("who-has")
		},
		"a link's owner who has signed for a later version": func(m mishaps) {
			v1, sent := m.sendAs("one", "--to", "bob", "--to-link", "North Post")
			house := m.newHouse()
			m.take(house, sent.Links[0].Secret)
			v2, _ := m.sendAs("two", "--replaces", v1)
			m.take(house, v2)
			m.visit("sent", v2)
			m.click("Revoke North Post")
			m.seeIn("dialog", "North Post has collected the key")
			m.confirm("Revoke")
			m.click("Show history")
			m.seeIn(".history tr", "North Post", "Signed the receipt")
		},
	})
}
