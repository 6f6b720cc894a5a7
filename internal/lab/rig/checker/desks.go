package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/lab/rig/history"
)

// A desk has the last run of each of its steps.
type desk map[history.Step]command

func (d desk) did(step history.Step) bool { return d[step].Command != nil && d[step].Code == 0 }

func (d desk) result(step history.Step) (first history.Result) {
	if d.did(step) && len(d[step].Results) > 0 {
		return d[step].Results[0]
	}
	return first
}

// line returns what the status of a step says of a house.
func (d desk) line(step history.Step, house string) (none history.Recipient) {
	for _, line := range d.result(step).Recipients {
		if line.ID == house {
			return line
		}
	}
	return none
}

// Exit code 1 stands for any failure, so these refusals are known by their words.
const (
	isNoDeputy  = "you are no longer a deputy of its sender"
	isUndecided = "one that she had begun"
)

var hasEnded = []string{"its data is released", "its data stays only for a later version", "the delivery has ended", "the delivery is ending"}

func (cmd command) refusedWith(reasons ...string) bool {
	return cmd.Code == exitOther && slices.ContainsFunc(reasons, func(reason string) bool { return strings.Contains(cmd.Stderr, reason) })
}

// begunBefore reports whether a step of cmd's desk had begun before a time.
func (c *checker) begunBefore(cmd command, step history.Step, at time.Time) bool {
	return slices.ContainsFunc(c.commands, func(other command) bool {
		return other.Desk == cmd.Desk && other.Step == step && other.start.Before(at)
	})
}

// allowedAtDesk leaves it to [checker.checkDesk] whether a refusal had a cause.
func (c *checker) allowedAtDesk(cmd command) bool {
	struck := slices.ContainsFunc(c.faultsIn(cmd.span), func(f fault) bool { return !isRelay(f.Nodes[0]) })
	split := cmd.Code == exitLater && struck && strings.Contains(cmd.Stderr, "the record nodes are split")
	switch cmd.Step {
	case history.SendCorrection: // which races with a release
		return split
	case history.Dismiss:
		return split || cmd.refusedWith(isUndecided) && c.begunBefore(cmd, history.RevokeLate, cmd.end)
	case history.EndMaster: // the run that was killed may have ended it, which only a cancel takes for a success
		return split || cmd.Verb == history.Expire && cmd.refusedWith(hasEnded...) && c.begunBefore(cmd, history.EndMaster, cmd.start)
	case history.RevokeLate: // the removal may come before her read, or before her vote
		return split || (cmd.Code == exitNotFound || cmd.refusedWith(isNoDeputy)) && c.begunBefore(cmd, history.Dismiss, cmd.end)
	case history.CancelTooLate, history.FetchLeaked, history.FetchLate:
		return cmd.Code == exitNotFound
	}
	return cmd.Code == exitLater && (cmd.mayGiveUp() || cmd.Step == history.ReadLog && c.hindered(cmd))
}

func (c *checker) checkDesks() {
	desks := map[string]desk{}
	for _, cmd := range c.commands {
		if cmd.Desk == "" {
			continue
		} else if desks[cmd.Desk] == nil {
			desks[cmd.Desk] = desk{}
		}
		desks[cmd.Desk][cmd.Step] = cmd
	}
	for name, d := range desks {
		if !d.did(history.ReadLog) {
			c.broke(Hang, "the story of %s never came to its end", name)
			continue
		}
		if c.Counts[Corrected]++; d.result(history.SendCorrection).BorrowsFrom != "" {
			c.Counts["corrections that borrow"]++
		}
		c.checkDesk(d)
		c.checkDismissal(d)
		c.checkLog(d)
	}
}

// checkDesk wants each house to have the bytes and the version that are its due.
func (c *checker) checkDesk(d desk) {
	for fetch, send := range map[history.Step]history.Step{
		history.FetchMaster: history.SendMaster, history.Update: history.SendCorrection,
		history.FetchNewcomer: history.SendCorrection, history.FetchLate: history.SendCorrection,
	} {
		if d.did(fetch) && d[fetch].Tree != d[send].Tree {
			c.broke(WrongByte, "%s got other files than were sent", d[fetch])
		}
		if has := d.line(history.LookLast, d[fetch].User).HasVersion; send == history.SendCorrection && d.did(fetch) != (has == 2) {
			c.broke(Standing, "%s exited with %d, and its house is said to have version %d", d[fetch], d[fetch].Code, has)
		}
	}
	if leaked := d[history.FetchLeaked]; leaked.Code == 0 || leaked.Tree != "" {
		c.broke(Revoked, "%s got the correction of a master from which it was revoked", leaked)
	}
	switch late := d[history.FetchLate]; {
	case !d.line(history.LookLast, late.User).Revoked:
		if late.Code != 0 {
			c.broke(Lost, "%s was refused, and is not revoked: %s", late, late.Stderr)
		}
	case late.Code == 0 || late.Tree != "":
		c.broke(Revoked, "%s got a correction from which it was revoked", late)
	}
}

// checkDismissal wants the deputy's last edit to be in effect before her removal has ended, or never.
func (c *checker) checkDismissal(d desk) {
	raced := d[history.RevokeLate]
	then, last := d.line(history.LookAfterDismissal, raced.Target).Revoked, d.line(history.LookLast, raced.Target).Revoked
	switch {
	case d[history.Dismiss].Code == exitOther:
		c.broke(Deputy, "%s still fails after the sender's decision", d[history.Dismiss])
	case then != last:
		c.broke(Deputy, "the effect of %s changed after %s", raced, d[history.Dismiss])
	case raced.Code == 0 && !last:
		c.broke(Edit, "%s had no effect", raced)
	case !last:
		c.Counts["deputies' edits stopped by their removal"]++
	}
	if d.did(history.CancelTooLate) || d.result(history.LookLast).State == "cancelled" {
		c.broke(Deputy, "%s was not refused", d[history.CancelTooLate])
	}
}

// checkLog wants exactly the deputy's edits, her removal and the receipts in the correction's log.
func (c *checker) checkLog(d desk) {
	deputy := d[history.AddNewcomer].User
	deed := func(event, by, whom string) string { return fmt.Sprintf("%s by %.10s of %.10s", event, by, whom) }
	want := []string{deed("added", deputy, d[history.AddNewcomer].Target), deed("deputy_removed", d[history.Dismiss].User, deputy)}
	if late := d[history.RevokeLate].Target; d.line(history.LookLast, late).Revoked {
		want = append(want, deed("revoked", deputy, late))
	}
	for _, fetch := range []history.Step{history.Update, history.FetchNewcomer, history.FetchLate} {
		if d.did(fetch) {
			want = append(want, deed("signed", d[fetch].User, ""))
		}
	}
	var got []string
	for _, line := range d[history.ReadLog].Results {
		if line.By == deputy || line.Event == "signed" || line.Event == "deputy_removed" {
			got = append(got, deed(line.Event, line.By, line.Whom))
		}
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		c.broke(Record, "%s lists %q, where %q happened", d[history.ReadLog], got, want)
	}
}
