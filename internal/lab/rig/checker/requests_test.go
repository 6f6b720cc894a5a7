package checker

import (
	"testing"

	"baton/internal/lab/rig/history"
)

func TestUploadLinksAreJudged(t *testing.T) {
	ran := func(verb string, code int, result history.Result) history.Command {
		return history.Command{Verb: verb, Code: code, Tree: "source", Results: []history.Result{result}}
	}
	first, second := ran(history.Upload, 0, history.Result{Delivery: "a"}), ran(history.Upload, 0, history.Result{Delivery: "b"})
	refused, revoked, spent := ran(history.Upload, exitNotFound, history.Result{}), ran(history.Retract, 0, history.Result{}), ran(history.Retract, exitOther, history.Result{})
	got, garbled := ran(history.Collect, 0, history.Result{}), ran(history.Collect, 0, history.Result{})
	garbled.Tree = "other"
	for name, c := range map[string]struct {
		runs []history.Command
		want Rule
	}{
		"one of two":               {[]history.Command{first, refused, got}, ""},
		"revoked in time":          {[]history.Command{revoked, refused}, ""},
		"revoked at the handoff":   {[]history.Command{ran(history.Retract, 0, history.Result{Closing: true}), first}, ""},
		"revoked too late":         {[]history.Command{first, spent}, ""},
		"two deliveries":           {[]history.Command{first, second}, Link},
		"spoilt by the race":       {[]history.Command{refused, refused}, Link},
		"sent though revoked":      {[]history.Command{revoked, first}, Link},
		"wrongly said to be spent": {[]history.Command{spent, refused}, Link},
		"other files":              {[]history.Command{first, garbled}, WrongByte},
	} {
		events := []history.Event{{Command: new(ran(history.Request, 0, history.Result{}))}}
		for _, run := range c.runs {
			events = append(events, history.Event{Command: &run})
		}
		var broken Rule
		for _, v := range Check(events, 0).Violations {
			broken += v.Rule
		}
		if broken != c.want {
			t.Errorf("%s breaks %q, want %q", name, broken, c.want)
		}
	}
}
