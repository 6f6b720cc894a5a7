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
