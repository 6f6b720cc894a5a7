package checker

import (
	"testing"
	"time"

	"baton/internal/lab/rig/history"
)

func TestDataStaysForTheGrace(t *testing.T) {
	releasedAfter := func(keep time.Duration) func(story) {
		return func(s story) {
			s["job"].Job.Keep = keep
			s.result("proof").Released, s.result("verify").Released = true, true
		}
	}
	fetchAgain := func(code int, tree string) func(story) {
		return func(s story) {
			s["job"].Job.Keep = time.Hour
			s.run("again", 80, history.Command{Verb: history.Receive, User: "bo", Again: true, Code: code, Tree: tree, Results: []history.Result{{Delivery: "d"}}})
		}
	}
	revokedWith := func(keep time.Duration) func(story) {
		return func(s story) {
			releasedAfter(keep)(s)
			s.run("revoke", 41, history.Command{Verb: history.Revoke, User: "ana", Target: "bo", Results: record("in_custody", "receiving")})
			for _, name := range []string{"late", "proof", "verify"} {
				s.result(name).Recipients[0].Revoked = true
			}
		}
	}
	wantCaught(t, map[string]plant{
		"released after it": {releasedAfter(20 * time.Second), nil},
		"released in it":    {releasedAfter(30 * time.Second), []Rule{Grace, Stale}},
		"fetched again":     {fetchAgain(0, "tree"), nil},
		"gone when asked":   {fetchAgain(4, ""), []Rule{ExitCode, Grace}},
		"released by a revoked recipient's receipt": {revokedWith(10 * time.Second), []Rule{Grace}},
		"revoked when the release was due":          {revokedWith(0), nil},
	})
}

func TestEditsAreInEffect(t *testing.T) {
	expire := func(set history.Command, shown func(*history.Result)) func(story) {
		return func(s story) {
			set.Verb, set.User, set.Results = history.Expire, "ana", record("delivered", "complete")
			s.run("expire", 52, set)
			shown(s.result("proof"))
		}
	}
	keep, expires := history.Command{Keep: time.Hour}, history.Command{Expires: time.Hour}
	wantCaught(t, map[string]plant{
		"the new grace":  {expire(keep, func(r *history.Result) { r.KeepSeconds = 3600 }), nil},
		"the old grace":  {expire(keep, func(r *history.Result) { r.KeepSeconds = 60 }), []Rule{Edit}},
		"the new expiry": {expire(expires, func(r *history.Result) { r.Expires = date(3655) }), nil},
		"the old expiry": {expire(expires, func(r *history.Result) { r.Expires = date(3603) }), []Rule{Edit}},
		"no expiry":      {expire(expires, func(*history.Result) {}), []Rule{Edit}},
		"a revoke that a receipt hides": {func(s story) {
			s.run("revoke", 41, history.Command{Verb: history.Revoke, User: "ana", Target: "bo", Results: record("in_custody", "receiving")})
		}, []Rule{Edit, Standing}},
		"a revoke after the release": {func(s story) {
			s.run("revoke", 52, history.Command{Verb: history.Revoke, User: "ana", Target: "bo", Results: record("delivered", "complete")})
			s.result("revoke").Released, s.result("proof").Released, s.result("verify").Released = true, true, true
		}, []Rule{Edit, Standing}},
		"a widen that is not there": {func(s story) {
			s.run("widen", 52, history.Command{Verb: history.Widen, User: "ana", Widens: history.Holders{Regions: []string{"asia"}}, Results: record("delivered", "complete")})
		}, []Rule{Edit}},
		"an add that is not there": {func(s story) {
			s.run("add", 52, history.Command{Verb: history.Add, User: "ana", Target: "cy", Results: record("delivered", "complete")})
		}, []Rule{Edit, Lost, Stale}},
	})
}

// An expire runs from second 12 to 17, and a send is repeated before, beside or after it.
func TestARepeatedSendGoesOnAndUndoesNoEdit(t *testing.T) {
	const refusal = "delivery d has the same files for the same people, but was sent with --keep 1d"
	repeat := func(second int, way, problem string, keepShown float64) func(story) {
		return func(s story) {
			s.run("expire", 12, history.Command{Verb: history.Expire, User: "ana", Keep: time.Hour, Results: []history.Result{{Delivery: "d"}}})
			for _, read := range []string{"halfway", "during", "late", "proof", "verify"} {
				s.result(read).KeepSeconds = keepShown
			}
			send := history.Command{Verb: history.Send, Way: way, User: "ana", Code: 1, Stderr: problem}
			if problem == "" {
				send.Code, send.Results = 0, s["send"].Command.Results
			}
			s.run("repeat", second, send)
		}
	}
	wantCaught(t, map[string]plant{
		"taken before":            {repeat(6, history.ByPage, "", 3600), nil},
		"refused before":          {repeat(6, history.ByPage, refusal, 3600), []Rule{ExitCode}},
		"taken beside":            {repeat(14, history.ByPage, "", 3600), nil},
		"refused beside":          {repeat(14, history.ByPage, refusal, 3600), []Rule{ExitCode}},
		"taken, and undoing it":   {repeat(14, history.ByPage, "", 0), []Rule{Edit}},
		"taken after":             {repeat(18, history.ByPage, "", 3600), nil},
		"taken after, undoing it": {repeat(18, history.ByPage, "", 0), []Rule{Edit}},
		"refused after":           {repeat(18, history.ByPage, refusal, 3600), []Rule{ExitCode}},
		"the command goes on":     {repeat(18, history.ByCommand, "", 3600), nil},
		"the command is refused":  {repeat(18, history.ByCommand, refusal, 3600), []Rule{ExitCode}},
	})
}

func TestAnEditMayGiveUpOnlyInASplitVote(t *testing.T) {
	widen := func(second int, why, struck string) func(story) {
		return func(s story) {
			s.run("widen", second, history.Command{Verb: history.Widen, User: "ana", Code: exitLater, Stderr: why})
			s["fault"] = &history.Event{Start: at(second), End: at(second + 1), Fault: &history.Fault{Nodes: []string{struck}}}
		}
	}
	const split = "the record nodes are split"
	wantCaught(t, map[string]plant{
		"beside the release":     {widen(46, split, "record-0"), nil},
		"before any is due":      {widen(10, split, "record-0"), []Rule{ExitCode}},
		"in its last rerun":      {func(s story) { widen(46, split, "record-0")(s); s["widen"].Command.Rerun = true }, []Rule{ExitCode}},
		"with every node up":     {widen(46, split, "relay-0"), []Rule{ExitCode}},
		"for want of any answer": {widen(46, "no quorum", "record-0"), []Rule{ExitCode}},
	})
}
