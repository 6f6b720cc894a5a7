package checker

import (
	"slices"
	"testing"
	"time"

	"baton/internal/lab/rig/history"
)

// A story is the history of one delivery from ana to bo, by the names of its events.
type story map[string]*history.Event

func at(second int) time.Time { return time.Unix(1e9+int64(second), 0) }

func (s story) run(name string, second int, c history.Command) {
	c.Job = 1000
	if c.Verb != history.Send {
		c.Delivery = "d"
	}
	s[name] = &history.Event{Start: at(second), End: at(second + 5), Command: &c}
}

func date(second int) string { return at(second).Format(time.RFC3339) }

func record(state, bo string) []history.Result {
	percent := map[string]int{"complete": 100, "receiving": 50}[bo]
	return []history.Result{{
		Delivery: "d", Root: "root", From: "ana", Bytes: 1000, Copies: 3, State: state, HandedOff: date(3),
		Recipients: []history.Recipient{{ID: "bo", State: bo, Percent: percent, Collected: percent > 0, Time: date(44)}},
	}}
}

func (s story) census(name string, second int) {
	census := new(history.Census)
	for _, node := range []string{"relay-0", "relay-1", "relay-2"} {
		census.Disks = append(census.Disks, history.Disk{Node: node, Capacity: 10, Bytes: 10, Lots: map[string]map[int]uint32{"d": {0: 7}}})
	}
	s[name] = &history.Event{Start: at(second), End: at(second), Census: census}
}

// dropSurplus adds a fourth holder, whose copy is gone at the second census.
func (s story) dropSurplus(capacity int64, volunteer string) {
	disk := history.Disk{Node: "relay-3", Volunteer: volunteer, Capacity: capacity}
	s["second census"].Census.Disks = append(s["second census"].Census.Disks, disk)
	disk.Lots = map[string]map[int]uint32{"d": {0: 7}}
	s["census"].Census.Disks = append(s["census"].Census.Disks, disk)
}

func goodStory() story {
	s := story{
		"job":    {Job: &history.Job{Bytes: 1000, Tree: "tree", From: "ana", To: []string{"bo"}, Copies: 3}},
		"kept":   {Kept: &history.Kept{User: "bo", Delivery: "d", Tree: "tree"}},
		"search": {Search: &history.Search{Node: "relay-0"}},
	}
	s.run("send", 0, history.Command{Verb: history.Send, User: "ana", Results: []history.Result{{Delivery: "d", Root: "root", Bytes: 1000}}})
	s.census("census", 6)
	s.census("second census", 7)
	s.run("custody", 7, history.Command{Verb: history.Custody, User: "ana", Results: []history.Result{{Delivery: "d", MinCopies: 3}}})
	s.run("early", 10, history.Command{Verb: history.Status, User: "ana", Results: record("in_custody", "waiting")})
	s.run("killed", 20, history.Command{Verb: history.Receive, User: "bo", Signal: history.Killed, Code: -1})
	s.run("halfway", 26, history.Command{Verb: history.Status, User: "ana", Results: record("in_custody", "receiving")})
	s.run("receive", 40, history.Command{Verb: history.Receive, User: "bo", Tree: "tree", Results: []history.Result{{Delivery: "d", Root: "root"}}})
	s.run("during", 42, history.Command{Verb: history.Status, User: "ana", Results: record("in_custody", "receiving")})
	s.run("late", 50, history.Command{Verb: history.Status, User: "ana", Results: record("delivered", "complete")})
	s.run("proof", 60, history.Command{Verb: history.Proof, User: "ana", Results: record("delivered", "complete")})
	s.run("verify", 70, history.Command{Verb: history.Verify, User: "ana", Results: record("delivered", "complete"), Stripes: 1, Lots: 1})
	s.run("forged", 70, history.Command{Verb: history.Verify, User: "ana", Forged: true, Code: 4, Stripes: 1, Lots: 1})
	return s
}

func (s story) loseDelivery() {
	s["receive"].Command.Code, s["receive"].Command.Tree = 4, ""
	for _, name := range []string{"late", "proof", "verify"} {
		s[name].Command.Results = record("in_custody", "receiving")
	}
}

func (s story) broken(skew time.Duration) (rules []Rule) {
	var events []history.Event
	for _, e := range s {
		events = append(events, *e)
	}
	for _, violation := range Check(events, skew).Violations {
		rules = append(rules, violation.Rule)
	}
	slices.Sort(rules)
	return slices.Compact(rules)
}

// A plant spoils the good story, and names the rules that this breaks.
type plant struct {
	spoil func(story)
	want  []Rule
}

func wantCaught(t *testing.T, plants map[string]plant) {
	t.Helper()
	for name, test := range plants {
		s := goodStory()
		test.spoil(s)
		if got := s.broken(0); !slices.Equal(got, test.want) {
			t.Errorf("%s: broke %v, want %v", name, got, test.want)
		}
	}
}

func (s story) result(name string) *history.Result { return &s[name].Command.Results[0] }

func TestEachRuleCanFail(t *testing.T) {
	loss := &history.Event{Start: at(5), End: at(6), Fault: &history.Fault{Nodes: []string{"relay-0"}, Loses: true}}
	drain := &history.Event{Start: at(5), End: at(7), Fault: &history.Fault{Nodes: []string{"relay-3"}, Drained: true}}
	lose := func(s story, census string, relay int) { delete(s[census].Census.Disks[relay].Lots, "d") }
	wantCaught(t, map[string]plant{
		"nothing wrong":                {func(story) {}, nil},
		"a copy was never synced":      {func(s story) { lose(s, "census", 0); lose(s, "second census", 0) }, []Rule{Copies}},
		"a copy differs":               {func(s story) { s["census"].Census.Disks[0].Lots["d"][0]++; delete(s, "second census") }, []Rule{Copies}},
		"a copy went with its disk":    {func(s story) { lose(s, "second census", 0); s["loss"] = loss }, nil},
		"another relay dropped it":     {func(s story) { lose(s, "second census", 1); s["loss"] = loss }, []Rule{Copies, Dropped}},
		"a full relay dropped surplus": {func(s story) { s.dropSurplus(10, "") }, nil},
		"a roomy one did":              {func(s story) { s.dropSurplus(1e9, "") }, []Rule{Dropped}},
		"it counted its own volunteer": {func(s story) { s.dropSurplus(10, "relay-0") }, []Rule{Dropped}},
		"a drained relay was wiped":    {func(s story) { s.dropSurplus(1e9, ""); s["drain"] = drain }, nil},
		"its drain had ended early": {func(s story) {
			s.dropSurplus(1e9, "relay-0")
			s["drain"] = drain
			lose(s, "census", 0)
			lose(s, "second census", 0)
		}, []Rule{Copies}},
		"no repair":                    {func(s story) { s["custody"].Command.Results[0].MinCopies = 2 }, []Rule{Unrepaired}},
		"one volunteer has two copies": {func(s story) { s["census"].Census.Disks[1].Volunteer = "relay-0" }, []Rule{Copies}},
		"custody never answers":        {func(s story) { s["custody"].Command.Code, s["custody"].Command.Results = 75, nil }, []Rule{Unrepaired}},
		"nobody asks after a kept one": {func(s story) { s["job"].Job.Keep = time.Hour; delete(s, "custody") }, []Rule{Unrepaired}},
		"past the capacity":            {func(s story) { s["census"].Census.Disks[0].Bytes++ }, []Rule{Capacity}},
		"wrong bytes":                  {func(s story) { s["receive"].Command.Tree = "other" }, []Rule{WrongByte}},
		"half a package is named":      {func(s story) { s["killed"].Command.Tree = "half" }, []Rule{WrongByte}},
		"the package is not synced":    {func(s story) { s["kept"].Kept.Tree = "" }, []Rule{WrongByte}},
		"stale after complete":         {func(s story) { s["late"].Command.Results = record("in_custody", "receiving") }, []Rule{Stale, Standing}},
		"a cancel in the grace": {func(s story) {
			s.run("cancel", 56, history.Command{Verb: history.Cancel, User: "ana", Results: record("delivered", "complete")})
		}, nil},
		"cancelled once it was delivered": {func(s story) {
			s.run("cancel", 80, history.Command{Verb: history.Cancel, User: "ana", Results: record("cancelled", "complete")})
		}, []Rule{Record}},
		"reopened by an add that came later": {func(s story) {
			s.run("cancel", 80, history.Command{Verb: history.Cancel, User: "ana", Results: record("cancelled", "complete")})
			s.run("add", 90, history.Command{Verb: history.Add, User: "ana", Target: "bo", Code: 1})
		}, []Rule{Record}},
		"progress goes back":       {func(s story) { s["during"].Command.Results[0].Recipients[0].Percent = 5 }, []Rule{Stale}},
		"complete with no package": {func(s story) { s["halfway"].Command.Results = record("delivered", "complete") }, []Rule{Record, Stale, Timestamp, Standing}},
		"released early":           {func(s story) { s["early"].Command.Results[0].Released = true }, []Rule{Record, Stale}},
		"another root":             {func(s story) { s["late"].Command.Results[0].Root = "other" }, []Rule{Record}},
		"missing from the inbox":   {func(s story) { s.run("inbox", 10, history.Command{Verb: history.Inbox, User: "bo"}) }, []Rule{Stale}},
		"the proof fails":          {func(s story) { s["verify"].Command.Code, s["verify"].Command.Results = 4, nil }, []Rule{Proof}},
		"a forgery passes": {func(s story) {
			s["forged"].Command.Code, s["forged"].Command.Results = 0, record("in_custody", "waiting")
		}, []Rule{Proof}},
		"a key on a disk":   {func(s story) { s["search"].Search.Found = []string{"a key"} }, []Rule{Leak}},
		"a crash by itself": {func(s story) { s["killed"].Command.Signal = "" }, []Rule{ExitCode}},
		"a slow query":      {func(s story) { s["late"].End = at(70) }, []Rule{Hang}},
		"a wait that a rerun ends": {func(s story) {
			s["killed"].Start, s["killed"].Command.Signal, s["receive"].Command.Rerun = at(7), history.Overdue, true
		}, []Rule{Grudge, Hang}},
		"a node panics":  {func(s story) { s["exit"] = &history.Event{Exit: &history.Exit{Code: 2, DiskFull: true}} }, []Rule{Crash}},
		"never received": {story.loseDelivery, []Rule{ExitCode, Lost}},
		"lost after a cancel that failed": {func(s story) {
			s.loseDelivery()
			s.run("cancel", 35, history.Command{Verb: history.Cancel, User: "ana", Code: 1})
		}, []Rule{ExitCode, Lost}},
		"lost after a revoke that failed": {func(s story) {
			s.loseDelivery()
			s.run("revoke", 35, history.Command{Verb: history.Revoke, User: "ana", Target: "bo", Code: 1})
		}, []Rule{ExitCode, Lost}},
		"not received after a revoke": {func(s story) {
			s.loseDelivery()
			s.run("revoke", 35, history.Command{Verb: history.Revoke, User: "ana", Target: "bo", Results: record("delivered", "revoked")})
			for _, name := range []string{"revoke", "during", "late", "proof", "verify"} {
				s[name].Command.Results = record("in_custody", "receiving")
				s[name].Command.Results[0].Recipients[0].State = "revoked"
			}
		}, nil},
		"received though revoked": {func(s story) {
			s.run("revoke", 12, history.Command{Verb: history.Revoke, User: "ana", Target: "bo", Results: record("delivered", "revoked")})
			delete(s, "halfway")
			delete(s, "during")
		}, []Rule{Edit, Revoked, Standing}},
	})
}

func TestSkewExcusesOnlyWhatClocksCanExplain(t *testing.T) {
	s := goodStory()
	s["late"].Command.Results = record("in_custody", "receiving") // 5 s after the receive ended
	if got := s.broken(4 * time.Second); !slices.Equal(got, []Rule{Stale, Standing}) {
		t.Errorf("within 4 s: broke %v", got)
	}
	if got := s.broken(6 * time.Second); got != nil {
		t.Errorf("within 6 s: broke %v", got)
	}
}
