package checker

import (
	"testing"
	"time"

	"baton/internal/lab/rig/history"
)

// signedAt sets the time of bo's receipt in the named reads. It was written from second 40 to 45.
func (s story) signedAt(text string, reads ...string) {
	for _, name := range reads {
		s.result(name).Recipients[0].Time = text
	}
}

// strike adds a fault on one of five record nodes.
func (s story) strike(node string, from, to int, f history.Fault) {
	f.Nodes = []string{node}
	s["setting"] = &history.Event{Setting: &history.Setting{Spare: 1}}
	s[node+date(from)] = &history.Event{Start: at(from), End: at(to), Fault: &f}
}

func TestTimesLieBetweenTheTrueMoments(t *testing.T) {
	behind := history.Fault{Clock: new(-time.Hour)}
	wantCaught(t, map[string]plant{
		"a backdated receipt":       {func(s story) { s.signedAt(date(38), "late") }, []Rule{Timestamp}},
		"dated after it was signed": {func(s story) { s.signedAt(date(48), "late") }, []Rule{Timestamp}},
		"a backdated handoff":       {func(s story) { s.result("early").HandedOff = date(-3) }, []Rule{Timestamp}},
		"a proof without the time":  {func(s story) { s.signedAt("", "proof", "verify") }, []Rule{Timestamp}},
		"verify shows another time": {func(s story) { s.signedAt(date(43), "verify") }, []Rule{Proof}},
		"one wrong clock decides": {func(s story) {
			s.strike("record-0", 30, 31, behind)
			s.signedAt(date(44-3600), "late")
		}, []Rule{Timestamp}},
		"a wrong clock and a liar decide": {func(s story) {
			s.strike("record-0", 30, 31, behind)
			s.strike("record-1", 0, 99, history.Fault{Liar: "there", Loses: true})
			s.signedAt(date(44-3600), "late")
		}, nil},
		"a clock that was put right decides": {func(s story) {
			s.strike("record-0", 30, 31, behind)
			s.strike("record-1", 30, 31, behind)
			s.strike("record-1", 35, 36, history.Fault{Clock: new(time.Duration(0))})
			s.signedAt(date(44-3600), "late")
		}, []Rule{Timestamp}},
		"stamped anew after two lost disks": {func(s story) {
			s.strike("record-0", 46, 47, history.Fault{Loses: true})
			s.strike("record-1", 47, 48, history.Fault{Loses: true})
			s.signedAt(date(48), "late")
		}, nil},
		"later in a later proof": {func(s story) {
			s.run("first proof", 50, history.Command{Verb: history.Proof, User: "bo", Results: record("delivered", "complete")})
			s.signedAt(date(43), "first proof")
		}, []Rule{Timestamp}},
		"earlier in a later proof": {func(s story) {
			s.run("first proof", 50, history.Command{Verb: history.Proof, User: "bo", Results: record("delivered", "complete")})
			s.signedAt(date(45), "first proof")
		}, nil},
	})
}
