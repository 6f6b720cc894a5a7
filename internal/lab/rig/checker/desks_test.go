package checker

import (
	"slices"
	"testing"
	"time"

	h "baton/internal/lab/rig/history"
)

type deskStory map[h.Step]*h.Command

// soundDesk is a story in which the removal has stopped the deputy's last edit.
func soundDesk() deskStory {
	status := func() []h.Result {
		return []h.Result{{Recipients: []h.Recipient{{ID: "late", HasVersion: 2}, {ID: "early", HasVersion: 2}, {ID: "newcomer", HasVersion: 2}}}}
	}
	return deskStory{
		h.SendMaster: {Tree: "first"}, h.FetchMaster: {User: "early", Tree: "first"},
		h.SendCorrection: {Tree: "second"}, h.Update: {User: "early", Tree: "second"},
		h.AddNewcomer: {User: "deputy", Target: "newcomer"}, h.RevokeLate: {User: "deputy", Target: "late", Code: exitNotFound},
		h.Dismiss: {User: "sender"}, h.LookAfterDismissal: {Results: status()}, h.CancelTooLate: {Code: exitNotFound},
		h.FetchLeaked: {Code: exitNotFound}, h.FetchNewcomer: {User: "newcomer", Tree: "second"}, h.FetchLate: {User: "late", Tree: "second"},
		h.LookLast: {Results: status()},
		h.ReadLog: {Results: []h.Result{
			{Event: "added", By: "deputy", Whom: "newcomer"}, {Event: "deputy_removed", By: "sender", Whom: "deputy"},
			{Event: "signed", By: "early"}, {Event: "signed", By: "newcomer"}, {Event: "signed", By: "late"},
		}},
	}
}

func TestDesksAreJudged(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(deskStory)
		want  Rule
	}{
		"sound":                    {func(deskStory) {}, ""},
		"a stale update":           {func(s deskStory) { s[h.Update].Tree = "first" }, WrongByte},
		"a revoked heir":           {func(s deskStory) { s[h.FetchLeaked].Tree = "second" }, Revoked},
		"a refused newcomer":       {func(s deskStory) { s[h.FetchNewcomer].Code = exitNotFound }, ExitCode},
		"a refusal with no cause":  {func(s deskStory) { s[h.FetchLate].Code = exitNotFound }, Lost},
		"a wrong version":          {func(s deskStory) { s[h.LookLast].Results[0].Recipients[1].HasVersion = 1 }, Standing},
		"an edit after a removal":  {func(s deskStory) { s[h.LookLast].Results[0].Recipients[0].Revoked = true }, Deputy},
		"a cancel after a removal": {func(s deskStory) { s[h.CancelTooLate].Code = 0 }, Deputy},
		"an edit with no effect":   {func(s deskStory) { s[h.RevokeLate].Code = 0 }, Edit},
		"a wrong name in the log":  {func(s deskStory) { s[h.ReadLog].Results[0].By = "sender" }, Record},
		"no end":                   {func(s deskStory) { delete(s, h.ReadLog) }, Hang},
	} {
		story := soundDesk()
		c.spoil(story)
		var events []h.Event
		for step, cmd := range story {
			if cmd.Desk, cmd.Step = "desk", step; cmd.Results == nil {
				cmd.Results = []h.Result{{}}
			}
			events = append(events, h.Event{Start: time.Unix(1, 0), End: time.Unix(2, 0), Command: cmd})
		}
		broken := Check(events, 0).Violations
		if (c.want != "" || len(broken) > 0) && !slices.ContainsFunc(broken, func(v Violation) bool { return v.Rule == c.want }) {
			t.Errorf("%s breaks %v, want %q", name, broken, c.want)
		}
	}
}

func TestOnlyTheRightRefusalIsExcusedAtADesk(t *testing.T) {
	const released, other = "delivery 1a is expired, and its data is released", "the home is damaged"
	at := func(second int64, cmd h.Command) command {
		cmd.Desk = "desk"
		return command{span{time.Unix(second, 0), time.Unix(second+1, 0)}, &cmd}
	}
	for _, c := range []struct {
		step, cause  h.Step
		verb, stderr string
		code         int
		excused      bool
	}{
		{h.EndMaster, h.EndMaster, h.Expire, released, exitOther, true},
		{h.EndMaster, h.EndMaster, h.Expire, other, exitOther, false},
		{h.EndMaster, h.EndMaster, h.Expire, isNoDeputy, exitOther, false},
		{h.EndMaster, h.EndMaster, h.Cancel, released, exitOther, false},
		{h.Dismiss, h.RevokeLate, "deputy", isUndecided, exitOther, true},
		{h.Dismiss, h.RevokeLate, "deputy", other, exitOther, false},
		{h.RevokeLate, h.Dismiss, h.Revoke, isNoDeputy, exitOther, true},
		{h.RevokeLate, h.Dismiss, h.Revoke, "", exitNotFound, true},
		{h.RevokeLate, h.Dismiss, h.Revoke, other, exitOther, false},
		{h.RevokeLate, h.Dismiss, h.Revoke, released, exitOther, false},
	} {
		refused := at(10, h.Command{Step: c.step, Verb: c.verb, Code: c.code, Stderr: c.stderr})
		for _, second := range []int64{5, 15} {
			judge := &checker{commands: []command{at(second, h.Command{Step: c.cause}), refused}}
			if got := judge.allowedAtDesk(refused); got != (c.excused && second < 10) {
				t.Errorf("%+v, with its cause at second %d: excused is %v", c, second, got)
			}
		}
	}
}
