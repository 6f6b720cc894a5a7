package checker

import (
	"slices"
	"testing"

	"baton/internal/lab/rig/history"
)

// withVersions adds a second version, which borrows lot 0 of the first.
func (s story) withVersions() story {
	run := func(name string, second int, version int64, c history.Command) {
		c.Version = version
		s[name] = &history.Event{Start: at(second), End: at(second + 1), Command: &c}
	}
	for bytes, id := range map[int64]string{1: "v1", 2: "v2"} {
		s[id] = &history.Event{Start: at(0), Edition: &history.Edition{Bytes: bytes, Earlier: bytes - 1, Tree: id, From: "ana", To: []string{"bo"}, Copies: 3}}
	}
	run("send v1", 0, 1, history.Command{Verb: history.Send, Results: []history.Result{{Delivery: "v1", Bytes: 1}}})
	run("send v2", 2, 2, history.Command{Verb: history.Send, Results: []history.Result{{Delivery: "v2", Bytes: 2, Replaces: "v1"}}})
	s["needs"] = &history.Event{Start: at(4), Needs: &history.Needs{Version: 2, Lots: map[string][]int{"v1": {0}, "v2": {0}}}}
	run("status v1", 9, 1, history.Command{Verb: history.Status, Results: []history.Result{{Delivery: "v1", ReplacedBy: "v2"}}})
	run("update", 10, 2, history.Command{Verb: history.Receive, User: "bo", Updates: true, Spared: true, Tree: "v2", Results: []history.Result{{Delivery: "v2"}}})
	for _, name := range []string{"census", "second census"} {
		for _, disk := range s[name].Census.Disks {
			disk.Lots["v1"], disk.Lots["v2"] = map[int]uint32{0: 1}, map[int]uint32{0: 2}
		}
	}
	return s
}

func TestTheRulesForVersions(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(story)
		want  []Rule
	}{
		"nothing is wrong":    {func(story) {}, nil},
		"a mix of versions":   {func(s story) { s["update"].Command.Tree = "mixed" }, []Rule{WrongByte}},
		"the user's file":     {func(s story) { s["update"].Command.Spared = false }, []Rule{Versions}},
		"not marked":          {func(s story) { s["status v1"].Command.Results[0].ReplacedBy = "" }, []Rule{Versions}},
		"a borrowed lot goes": {func(s story) { delete(s["second census"].Census.Disks[0].Lots, "v1") }, []Rule{Copies}},
		"it does not arrive":  {func(s story) { s["update"].Command.Code, s["update"].Command.Tree = 4, "" }, []Rule{ExitCode, Lost}},
		"safe with one copy": {func(s story) {
			for _, id := range []string{"v1", "v2"} {
				s["held "+id] = &history.Event{Start: at(1), End: at(1), Holding: &history.Holding{Node: "relay-0", Delivery: id, Lots: []int{0}}}
			}
			for _, node := range []string{"relay-0", "relay-1", "relay-2"} {
				s["held by "+node] = &history.Event{Start: at(1), End: at(1), Holding: &history.Holding{Node: node, Delivery: "d", Lots: []int{0}}}
			}
		}, []Rule{Handoff}},
	} {
		s := goodStory().withVersions()
		if test.spoil(s); !slices.Equal(s.broken(0), test.want) {
			t.Errorf("%s: %v are broken, want %v", name, s.broken(0), test.want)
		}
	}
}
