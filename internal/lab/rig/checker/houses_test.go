package checker

import (
	"testing"

	"baton/internal/lab/rig/history"
)

// asHouse has bo act for a house, beside cy, whose receive at second exits with 3.
func (s story) asHouse(link bool, second int) {
	s["job"].Job.To, s["job"].Job.Houses = []string{"house"}, map[string][]string{"house": {"bo", "cy"}}
	s.run("other", second, history.Command{Verb: history.Receive, User: "cy", Code: exitNotFound})
	for _, e := range s {
		if e.Command == nil {
			continue
		}
		if link && e.Command.Verb == history.Receive {
			e.Command.Key = "key of " + e.Command.User
		}
		for _, result := range e.Command.Results {
			for i := range result.Recipients {
				if result.Recipients[i].Name = "house"; link && result.Recipients[i].Collected {
					result.Recipients[i].Owner = "key of bo"
				}
			}
		}
	}
}

func TestLinksAndTeams(t *testing.T) {
	wantCaught(t, map[string]plant{
		"one home wins a link":                {func(s story) { s.asHouse(true, 20) }, nil},
		"a colleague comes after the release": {func(s story) { s.asHouse(false, 50) }, nil},
		"a colleague is refused before it":    {func(s story) { s.asHouse(false, 20) }, []Rule{ExitCode}},
		"both homes win": {func(s story) {
			s.asHouse(true, 40)
			other := s["other"].Command
			other.Code, other.Tree, other.Results = 0, "tree", s["receive"].Command.Results
		}, []Rule{Link}},
		"both homes lose": {func(s story) {
			s.loseDelivery()
			s.asHouse(true, 20)
			s["receive"].Command.Code = exitNotFound
		}, []Rule{ExitCode, Lost}},
		"the sender sees another key": {func(s story) { s.asHouse(true, 20); s.result("late").Recipients[0].Owner = "key of cy" }, []Rule{Link}},
		"the loser reads the record": {func(s story) {
			s.asHouse(true, 20)
			s.run("peek", 50, history.Command{Verb: history.Status, User: "cy", Results: record("delivered", "complete")})
		}, []Rule{Link}},
	})
}
