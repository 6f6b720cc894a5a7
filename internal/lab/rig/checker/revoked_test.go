package checker

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/lab/rig/history"
)

// bo and cy have signed. After a read of "delivered" cy is revoked, and it must stay so.
func TestARevocationReopensNothingBesideAGoodSigner(t *testing.T) {
	for _, after := range []string{"delivered", "in_custody"} {
		s := goodStory()
		s["job"].Job.To = []string{"bo", "cy"}
		for name, e := range s {
			if e.Command != nil && len(e.Command.Results) > 0 && e.Command.Results[0].State != "" {
				cy := history.Recipient{ID: "cy", State: "complete", Percent: 100, Collected: true, Time: date(36)}
				if name == "early" || name == "halfway" {
					cy = history.Recipient{ID: "cy", State: "waiting"}
				}
				e.Command.Results[0].Recipients = append(e.Command.Results[0].Recipients, cy)
			}
		}
		s.run("cy", 33, history.Command{Verb: history.Receive, User: "cy", Tree: "tree", Results: []history.Result{{Delivery: "d", Root: "root"}}})
		s.run("revoke", 80, history.Command{Verb: history.Revoke, User: "ana", Target: "cy", Results: []history.Result{{Delivery: "d"}}})
		r := record(after, "complete")
		r[0].Recipients = append(r[0].Recipients, history.Recipient{ID: "cy", State: "complete", Percent: 100, Collected: true, Revoked: true, Time: date(36)})
		s.run("last", 90, history.Command{Verb: history.Status, User: "ana", Results: r})
		if broken := fmt.Sprint(s.broken(0)); strings.Contains(broken, "record") != (after != "delivered") {
			t.Errorf("a last read of %s breaks %s", after, broken)
		}
	}
}
