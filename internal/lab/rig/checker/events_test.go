package checker

import (
	"testing"

	"baton/internal/lab/rig/history"
)

func TestHooksHearWhatIsSoAndAllOfIt(t *testing.T) {
	tell := func(s story, kind, who string, second int) {
		s[kind] = &history.Event{Start: at(second), End: at(second), Told: &history.Told{Kind: kind, ID: kind, Delivery: "d", Recipient: history.Recipient{ID: who}}}
	}
	followed := func(spoil func(story)) func(story) {
		return watched(func(s story) {
			s.run("wait", 6, history.Command{Verb: history.Wait, User: "ana", Results: record("delivered", "complete")})
			s["wait"].End = at(50)
			tell(s, "signed", "bo", 46)
			tell(s, "delivered", "", 47)
			spoil(s)
		})
	}
	wantCaught(t, map[string]plant{
		"all is told":           {followed(func(story) {}), nil},
		"signed too early":      {followed(func(s story) { tell(s, "signed", "bo", 30) }), []Rule{Event}},
		"delivered too early":   {followed(func(s story) { tell(s, "delivered", "", 30) }), []Rule{Event}},
		"cancelled by nobody":   {followed(func(s story) { tell(s, "cancelled", "", 30) }), []Rule{Event}},
		"received with no file": {followed(func(s story) { tell(s, "received", "", 46) }), []Rule{Event}},
		"two events, one id":    {followed(func(s story) { s["signed"].Told.ID = "delivered" }), []Rule{Event}},
		"lost, and sound":       {followed(func(s story) { tell(s, "lost", "", 30) }), []Rule{Verdict}},
		"a signature is missed": {followed(func(s story) { delete(s, "signed") }), []Rule{Untold}},
		"a recovery is missed":  {followed(func(s story) { s["untold"] = &history.Event{Untold: &history.Untold{Delivery: "d"}} }), []Rule{Untold}},
	})
}
