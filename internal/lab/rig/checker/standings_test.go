package checker

import (
	"testing"

	"baton/internal/lab/rig/history"
)

func TestNoViewCountsARevokedSigner(t *testing.T) {
	revoked := func(view func(story)) func(story) {
		return func(s story) {
			s.run("revoke", 52, history.Command{Verb: history.Revoke, User: "ana", Target: "bo", Results: record("delivered", "complete")})
			for _, name := range []string{"revoke", "proof", "verify"} {
				s.result(name).Recipients[0].Revoked = true
			}
			view(s)
		}
	}
	table := func(state string) func(story) {
		return func(s story) {
			s.run("report", 60, history.Command{Verb: history.Report, User: "ana", Results: []history.Result{{Delivery: "d"}}, Table: []history.Recipient{{ID: "bo", State: state}}})
		}
	}
	count := func(signed, named int) func(story) {
		return func(s story) { s.result("proof").Signed, s.result("proof").Named = &signed, &named }
	}
	wantCaught(t, map[string]plant{
		"the CSV of a signer":     {table("complete"), nil},
		"the CSV hides a signer":  {table("waiting"), []Rule{Standing}},
		"the CSV says revoked":    {revoked(table("revoked")), nil},
		"the CSV says complete":   {revoked(table("complete")), []Rule{Standing}},
		"one of one":              {count(1, 1), nil},
		"none of none":            {revoked(count(0, 0)), nil},
		"one of one, and revoked": {revoked(count(1, 1)), []Rule{Standing}},
		"a standing that is wrong": {revoked(func(s story) {
			s.result("proof").Recipients[0].Standing = "complete"
			s.result("verify").Recipients[0].Standing = "complete"
		}), []Rule{Standing}},
	})
}
