package checker

import (
	"testing"

	"baton/internal/lab/rig/history"
)

// bo and cy have signed. After a read of "delivered" some are revoked, and a last read follows.
func TestOnlyRevokingTheLastGoodSignerReopens(t *testing.T) {
	signer := func(who string) history.Recipient {
		return history.Recipient{ID: who, State: "complete", Percent: 100, Collected: true, Time: date(36)}
	}
	then := func(reader, state string, revoked ...string) func(story) {
		return func(s story) {
			s["job"].Job.To = []string{"bo", "cy"}
			for name, e := range s {
				if e.Command != nil && len(e.Command.Results) > 0 && e.Command.Results[0].State != "" {
					cy := signer("cy")
					if name == "early" || name == "halfway" {
						cy = history.Recipient{ID: "cy", State: "waiting"}
					}
					e.Command.Results[0].Recipients = append(e.Command.Results[0].Recipients, cy)
				}
			}
			s.run("cy", 33, history.Command{Verb: history.Receive, User: "cy", Tree: "tree", Results: []history.Result{{Delivery: "d", Root: "root"}}})
			r := record(state, "complete")
			r[0].Recipients = append(r[0].Recipients, signer("cy"))
			for _, who := range revoked {
				s.run("revoke "+who, 80, history.Command{Verb: history.Revoke, User: "ana", Target: who, Results: []history.Result{{Delivery: "d"}}})
				for i, line := range r[0].Recipients {
					r[0].Recipients[i].Revoked = line.Revoked || line.ID == who
				}
			}
			if reader == "cy" {
				r[0].Recipients = r[0].Recipients[1:]
			}
			s.run("last", 90, history.Command{Verb: history.Status, User: reader, Results: r})
		}
	}
	withHouse := func(spoil func(story)) func(story) {
		return func(s story) {
			spoil(s)
			s["job"].Job.Houses = map[string][]string{"cy": {"guest"}}
		}
	}
	wantCaught(t, map[string]plant{
		"it stays delivered":            {then("ana", "delivered", "cy"), nil},
		"it reopens beside a signer":    {then("ana", "in_custody", "cy"), []Rule{Record}},
		"it does so for the revoked":    {then("cy", "in_custody", "cy"), []Rule{Record}},
		"it does so for a revoked link": {withHouse(then("ana", "in_custody", "cy")), []Rule{Record}},
		"both are revoked":              {then("ana", "in_custody", "bo", "cy"), nil},
	})
}
