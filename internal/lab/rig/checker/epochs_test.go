package checker

import (
	"slices"
	"testing"

	"baton/internal/lab/rig/history"
)

func TestEpochsAreJudged(t *testing.T) {
	five := []string{"a", "b", "c", "d", "e"}
	chain := func(hash string, closers ...string) *history.Event {
		return &history.Event{Chain: &history.Chain{Epochs: []history.Epoch{{Hash: "0", Nodes: five, Faulty: 1}, {Hash: hash, Closers: closers}}}}
	}
	asks := func(node string) func(story) {
		return func(s story) {
			s.run("ask", 50, history.Command{Verb: history.Status, User: "ana", Target: node, Code: exitUsage})
		}
	}
	for name, test := range map[string]struct {
		edit func(story)
		want []Rule
	}{
		"all is well":          {func(story) {}, nil},
		"a change hangs":       {func(s story) { s["change"].Change.Done = false }, []Rule{Epoch}},
		"a fork":               {func(s story) { s["other"] = chain("2", "c", "d", "e") }, []Rule{Epoch}},
		"a stranger closes":    {func(s story) { s["other"] = chain("1", "a", "b", "x") }, []Rule{Epoch}},
		"the leaver is asked":  {asks("old:1"), nil},
		"the joiner is denied": {asks("new:1"), []Rule{ExitCode}},
		"a proof of the old epoch": {func(s story) {
			s.run("late", 50, history.Command{Verb: history.Proof, User: "ana", Epoch: new(0), Code: exitLater})
		}, []Rule{Epoch}},
		"an old proof fails": {func(s story) {
			s.run("across", 50, history.Command{Verb: history.Verify, User: "ana", Across: true, Code: exitIntegrity})
		}, []Rule{Proof}},
	} {
		s := goodStory()
		s["change"] = &history.Event{Start: at(41), End: at(45), Change: &history.Change{Number: 1, Leaves: "old:1", Joins: "new:1", Done: true}}
		s["chain"] = chain("1", "a", "b", "c")
		test.edit(s)
		if got := s.broken(0); !slices.Equal(got, test.want) {
			t.Errorf("%s: broke %v, want %v", name, got, test.want)
		}
	}
}
