package checker

import (
	"testing"

	"baton/internal/lab/rig/history"
)

// withCy makes cy a second recipient, who is revoked at second 30, and lets bo look before that.
func (s story) withCy() {
	s["job"].Job.To = []string{"bo", "cy"}
	for name, e := range s {
		if e.Command != nil && len(e.Command.Results) > 0 && e.Command.Results[0].State != "" {
			cy := history.Recipient{ID: "cy", State: "revoked"}
			if name == "early" || name == "halfway" {
				cy.State = "waiting"
			}
			e.Command.Results[0].Recipients = append(e.Command.Results[0].Recipients, cy)
		}
	}
	s.run("revoke", 32, history.Command{Verb: history.Revoke, User: "ana", Target: "cy", Results: []history.Result{{Delivery: "d"}}})
	s.run("slice", 10, history.Command{Verb: history.Status, User: "bo", Results: record("in_custody", "waiting")})
	s.run("late slice", 56, history.Command{Verb: history.Status, User: "bo", Results: record("delivered", "complete")})
}

func TestSlices(t *testing.T) {
	wantCaught(t, map[string]plant{
		"each sees its own": {story.withCy, nil},
		"one sees another": {func(s story) {
			s.withCy()
			s["slice"].Command.Results = s["early"].Command.Results
		}, []Rule{Privacy}},
		"one's own receipt is gone": {func(s story) {
			s.withCy()
			s["late slice"].Command.Results = record("in_custody", "receiving")
		}, []Rule{Record, Stale}},
		"one takes its own receipt for all": {func(s story) {
			s.withCy()
			s["job"].Job.To = append(s["job"].Job.To, "di")
			for name, e := range s {
				if e.Command != nil && e.Command.User == "ana" && name != "send" && name != "revoke" {
					delete(s, name)
				}
			}
		}, []Rule{Lost, Proof, Record}},
	})
}
