package checker

import (
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/rig/history"
)

func TestOnlyFaultsExcuseAMissingAnswer(t *testing.T) {
	on := func(nodes ...string) history.Fault { return history.Fault{Nodes: nodes} }
	liar := history.Fault{Nodes: []string{"record-0"}, Liar: "a:1"}
	for name, test := range map[string]struct {
		fault  history.Fault
		until  int // the query runs from 50 to 55
		asked  string
		silent bool
	}{
		"no quorum":                       {on("record-0", "record-1"), 51, "", false},
		"the quorum was back before":      {on("record-0", "record-1"), 49, "", true},
		"one record node is out":          {on("record-0"), 60, "", true},
		"it may be the one that is asked": {on("record-0"), 60, "a:1", false},
		"only relays are out":             {on("relay-0", "relay-1"), 60, "a:1", true},
		"the network is split":            {history.Fault{Nodes: []string{"relay-0"}, Splits: true}, 60, "", false},
		"a liar is asked":                 {liar, 60, "a:1", false},
		"another node lies":               {liar, 60, "b:1", true},
	} {
		s := goodStory()
		s["setting"] = &history.Event{Setting: &history.Setting{Spare: 1}}
		s["fault"] = &history.Event{Start: at(45), End: at(test.until), Fault: &test.fault}
		s.run("late", 50, history.Command{Verb: history.Status, User: "ana", Target: test.asked, Code: exitLater})
		if got := s.broken(0); slices.Equal(got, []Rule{Silent}) != test.silent || !test.silent && got != nil {
			t.Errorf("%s: broke %v", name, got)
		}
	}
}

func TestARuinedDeliveryTimesOutOnlyForAHolderThatIsGone(t *testing.T) {
	const named = "baton: no progress for 1m: tried x at a:1 (can't be reached)"
	for name, test := range map[string]struct {
		gone    string
		receive history.Command
		want    []Rule
	}{
		"it names the holder":    {"a:1", history.Command{Code: exitLater, Stderr: named}, nil},
		"it names it last":       {"a:1", history.Command{Code: exitLater, Stderr: "baton: no progress for 1m: such as x at a:1\n"}, nil},
		"it names another last":  {"a:1", history.Command{Code: exitLater, Stderr: "baton: no progress for 1m: such as x at a:12\n"}, []Rule{ExitCode}},
		"it names another":       {"a:12", history.Command{Code: exitLater, Stderr: named}, []Rule{ExitCode}},
		"nobody is gone":         {"", history.Command{Code: exitLater, Stderr: named}, []Rule{ExitCode}},
		"the error names nobody": {"a:1", history.Command{Code: exitLater, Stderr: "x at a:1 (busy)\nbaton: no progress for 1m"}, []Rule{ExitCode}},
		"it leaves a file":       {"a:1", history.Command{Code: exitLater, Stderr: named, Tree: "half"}, []Rule{ExitCode, WrongByte}},
		"it ignores its timeout": {"a:1", history.Command{Code: 2, Stderr: named, Signal: history.Overdue}, []Rule{Hang}},
	} {
		s := goodStory()
		s.loseDelivery()
		s["ruin"] = &history.Event{Start: at(35), End: at(35), Fault: &history.Fault{Ruins: "d", Gone: strings.Fields(test.gone)}}
		test.receive.Verb, test.receive.User = history.Receive, "bo"
		s.run("receive", 40, test.receive)
		s["receive"].End = at(130)
		if got := s.broken(0); !slices.Equal(got, test.want) {
			t.Errorf("%s: broke %v, want %v", name, got, test.want)
		}
	}
}

func TestOnlyAnOutageGivesAQueryTheRelaysTimeBesides(t *testing.T) {
	takes := func(seconds int, verb, way string, down ...string) func(story) {
		return func(s story) {
			s["setting"] = &history.Event{Setting: &history.Setting{Spare: 1}}
			s["fault"] = &history.Event{Start: at(79), End: at(90), Fault: &history.Fault{Nodes: down}}
			s.run("slow", 80, history.Command{Verb: verb, Way: way, User: "ana", Interim: true, Results: []history.Result{{Delivery: "d"}}})
			s["slow"].End = at(80 + seconds)
		}
	}
	wantCaught(t, map[string]plant{
		"a program's verdict after an outage": {takes(20, history.Verdict, history.ByPackage, "record-0", "record-1"), nil},
		"and far later":                       {takes(25, history.Verdict, history.ByPackage, "record-0", "record-1"), []Rule{Hang}},
		"beside a quorum":                     {takes(20, history.Verdict, history.ByPackage, "record-0"), []Rule{Hang}},
		"the page has one deadline":           {takes(20, history.Verdict, history.ByPage, "record-0", "record-1"), []Rule{Hang}},
		"a command has one deadline":          {takes(20, history.Custody, history.ByCommand, "record-0", "record-1"), []Rule{Hang}},
	})
}
