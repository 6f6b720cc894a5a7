package page

import (
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

func TestThePageRevokesATeamOnlyByItsName(t *testing.T) {
	// Lab is Bob in the first version, and Dave in the next.
	revokes := func(itself bool) func(mishaps) {
		return func(m mishaps) {
			id := m.sendFromPage("Reel 1", func() { m.addTeam("Lab", "bob") })
			m.click("Reel 1")
			m.click("Revoke Lab")
			if itself {
				m.click("The team itself")
			}
			m.confirm("Revoke")
			m.seeIn("tr", "Lab", "Revoked")
			next := m.alice.Run(m.t.Context(), "send", "teams_test.go", "--replaces", id, "--to-any", "Lab=dave")
			if itself {
				ct.Fails(m.t, next, 1, "you have revoked Lab")
			} else {
				ct.Check(m.t, next.Err())
			}
		}
	}
	onThePage(t, "alice", map[string]func(mishaps){"its last member": revokes(false), "the team": revokes(true)})
}

func TestAnEditRevokesATeamOnlyIfItDropsIt(t *testing.T) {
	// Lab is Bob and Carol. Carol is revoked while the form is open, and the form drops Bob, or all of Lab.
	for name, itself := range map[string]bool{"its last member": false, "the team": true} {
		t.Run(name, func(t *testing.T) {
			u := newUpload(t)
			u.click("New delivery")
			u.paste("File or folder to send", u.source)
			u.fill("limit", "200kB")
			u.addTeam("Lab", "bob", "carol")
			u.click("dave")
			u.click("Send")
			id := u.stopOnceNamed()
			u.click("Edit")
			u.click("Remove Lab")
			if !itself {
				u.addTeam("Lab", "carol")
			}
			u.run("revoke", id, "--to", "carol")
			u.fill("limit", "1Gbit")
			u.click("Send")
			u.see("It is safe to go offline")
			ct.Fails(t, u.network.User("bob").Run(t.Context(), "receive", id, "--out", t.TempDir()), 3, "revoked")
			next := u.network.User("alice").Run(t.Context(), "send", u.source, "--replaces", id, "--to-any", "Lab=dave")
			if itself {
				ct.Fails(t, next, 1, "you have revoked Lab")
			} else {
				ct.Check(t, next.Err())
			}
		})
	}
}
