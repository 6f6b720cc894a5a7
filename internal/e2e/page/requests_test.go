package page

import (
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestAHouseSendsWorkBackFromThePage(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){
		"with no account": func(m mishaps) {
			m.click("Request files")
			request := func(name string) string {
				m.fill("name", name)
				m.fill("max", "1kB")
				m.click("Make the link")
				return m.takeLink(name)
			}
			revoked, link := request("South"), request("North")
			m.click("Revoke link for South")
			m.confirm("Revoke")
			m.seeIn("tr", "South", "Revoked")
			m.shoot("requests")
			alices := eval[string](m.tab, "location.origin")

			m.open(ct.StartUI(m.t, m.newHouse()).Link(m.t))
			m.paste("link", revoked)
			m.click("Look")
			m.seeIn(".problem", "revoked")
			m.paste("link", "Dear North, "+link+" Thanks")
			m.click("Look")
			m.see("Send to", "What to send")
			m.paste("place", m.folder(treetest.Files{"reel/a.wav": strings.Repeat("x", 1001)}))
			m.fill("title", "Mix")
			m.see("1 file")
			m.click("Send the files")
			m.seeIn(".problem", "too large")
			m.shoot("upload-link")
			m.paste("place", m.folder(treetest.Files{"reel/a.wav": "x", "reel/b.wav": "y"}))
			m.fill("note", "Final")
			m.see("2 files")
			m.click("Send the files")
			m.see("It is safe to go offline")
			ct.Check(m.t, ct.Want("the deliveries", len(ct.Must(m.alice.Inbox(m.t.Context()))(m.t)), 1))

			m.open(alices)
			m.seeIn("tr", "By your link for North")
			m.click("Delivery " + ct.Must(m.alice.Inbox(m.t.Context()))(m.t)[0].Delivery[:12])
			m.click("Cancel delivery")
			m.confirm("Cancel the delivery")
			m.see("The maker of its upload link has cancelled it")
		},
	})
}

func TestThePageSaysWhatIsWrongWithAnUploadLink(t *testing.T) {
	request := func(m mishaps, name, most string) {
		m.click("Request files")
		m.fill("name", name)
		m.fill("max", most)
		m.click("Make the link")
	}
	onThePage(t, "alice", map[string]func(mishaps){
		"larger than the quota": func(m mishaps) {
			maker, invite := m.newHouse(), m.c.Operator().Run(m.t.Context(), "network", "invite", "--dir", m.c.Dir, "--user", "maker", "--quota", "10MB")
			ct.Check(m.t, maker.Run(m.t.Context(), "join", strings.TrimSpace(invite.Stdout)).Err())
			m.open(ct.StartUI(m.t, maker).Link(m.t))
			request(m, "East", "2TB")
			m.takeLink("East")
			m.seeIn(".notice", "nothing larger can come by the link")
		},
		"made already": func(m mishaps) {
			request(m, "West", "1MB")
			m.takeLink("West")
			request(m, "West", "2MB")
			m.seeIn(".problem", "made already", "revoke")
		},
		"revoked during the upload": func(m mishaps) {
			request(m, "North", "1GB")
			link := m.takeLink("North")
			source, _ := ct.Package(m.t, 0, 20e6, 1)
			m.open(ct.StartUI(m.t, m.newHouse()).Link(m.t))
			m.paste("link", link)
			m.click("Look")
			m.paste("place", source)
			m.fill("limit", "100kB")
			m.see("1 file")
			m.click("Send the files")
			m.until(`document.querySelector(".transfer progress")?.value > 0`)
			ct.Eventually(m.t, stepTimeout, func() error { // bytes may move before the record nodes confirm the offer
				return ct.Want("the deliveries", len(ct.Must(m.alice.Inbox(m.t.Context()))(m.t)), 1)
			})
			m.edit("request", "--revoke", "North")
			m.seeIn(".transfer", "Ended", "Its link was revoked")
		},
	})
}
