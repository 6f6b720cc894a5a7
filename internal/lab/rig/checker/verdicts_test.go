package checker

import (
	"testing"

	"baton/internal/lab/rig/history"
)

func TestNoVerdictIsFalselySafe(t *testing.T) {
	// relay-0 loses its copy at second lost. The verdict is given from second 10 to 15.
	safeAround := func(lost int) func(story) {
		return func(s story) {
			s.run("asked", 10, history.Command{Verb: history.Custody, User: "ana", Interim: true, Results: []history.Result{{Delivery: "d", MinCopies: 3, Verdict: "safe"}}})
			s["loss"] = &history.Event{Start: at(lost), End: at(lost), Fault: &history.Fault{Nodes: []string{"relay-0"}, Loses: true}}
			s.census("third census", 18)
			delete(s["third census"].Census.Disks[0].Lots, "d")
		}
	}
	ruinAt := func(s story, second int) {
		s["ruin"] = &history.Event{Start: at(second), End: at(second), Fault: &history.Fault{Ruins: "d"}}
	}
	wantCaught(t, map[string]plant{
		"safe before a loss":           {safeAround(16), nil},
		"safe after a loss":            {safeAround(8), []Rule{Verdict}},
		"safe with a flipped bit":      {func(s story) { safeAround(8)(s); s["third census"].Census.Disks[0].Lots["d"] = map[int]uint32{0: 8} }, []Rule{Verdict}},
		"safe with a lot short":        {func(s story) { s.result("custody").Verdict, s.result("custody").MinCopies = "safe", 2 }, []Rule{Unrepaired, Verdict}},
		"released before its end":      {func(s story) { s.result("custody").Verdict = "released" }, []Rule{Verdict}},
		"uploading after handoff":      {func(s story) { s.result("custody").Verdict = "uploading" }, []Rule{Verdict}},
		"safe with every copy damaged": {func(s story) { s.result("custody").Verdict = "safe"; ruinAt(s, 6) }, []Rule{Verdict}},
		"the keepers are behind":       {func(s story) { s.result("early").Custody = "safe"; ruinAt(s, 6) }, nil},
		"the keepers are far behind":   {func(s story) { s.result("early").Custody = "safe"; ruinAt(s, -120) }, []Rule{Verdict}},
		"short in passing":             {func(s story) { s["custody"].Command.Interim, s.result("custody").MinCopies = true, 2 }, nil},
	})
}
