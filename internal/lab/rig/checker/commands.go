package checker

import (
	"slices"
	"strings"
	"time"

	"baton/internal/lab/rig/history"
)

// Exit codes, from docs/scripting.md.
const (
	exitOther       = 1
	exitUsage       = 2
	exitNotFound    = 3
	exitIntegrity   = 4
	exitLater       = 75
	exitInterrupted = 130
	exitSignal      = -1
)

// queryLimit is the time within which a plain query gives up by itself.
const queryLimit = 15 * time.Second

func (c command) isQuery() bool {
	return slices.Contains([]string{history.Status, history.Inbox, history.Custody, history.Proof, history.Report, history.Verdict}, c.Verb)
}

// relaysTimeout is how long a verdict waits for relays that are silent.
const relaysTimeout = 9 * time.Second

// limit returns how long a query may take. A program has its own timeout for each step, and asks the relays in one
// that follows whatever time the record nodes have taken to come back.
func (c *checker) limit(query command) time.Duration {
	asksRelays := query.Verb == history.Custody || query.Verb == history.Verdict || query.Verb == history.Status
	if query.Way == history.ByPackage && asksRelays && c.hindered(query) {
		return queryLimit + relaysTimeout
	}
	return queryLimit
}

// mayGiveUp reports whether c stops by itself while the record nodes don't answer.
// The page reads a delivery's record before it takes on the receive.
func (c command) mayGiveUp() bool {
	return c.isQuery() || c.Verb == history.Receive && c.Way == history.ByPage
}

func (c *checker) checkCommands() {
	for _, cmd := range c.commands {
		c.Counts["commands"]++
		if cmd.Signal != "" && cmd.Code != 0 {
			c.Counts["commands cut short"]++
		}
		if cmd.Way != history.ByCommand {
			c.Counts["commands by "+cmd.Way+": "+cmd.Verb]++
		}
		switch took := cmd.end.Sub(cmd.start); {
		case cmd.Rerun && cmd.Signal == "" && cmd.Code != exitLater:
			c.broke(Grudge, "%s exited with %d, where its last run had waited in vain", cmd, cmd.Code)
		case cmd.isQuery() && took > c.limit(cmd), cmd.Signal == history.Overdue && took > queryLimit:
			c.broke(Hang, "%s: %.600s", cmd, cmd.Stderr)
		case cmd.Code == 0 && len(cmd.Results) == 0 && cmd.Verb != history.Inbox:
			c.broke(ExitCode, "%s exited with 0 and gave no result", cmd)
		case !c.allowed(cmd):
			c.broke(ExitCode, "%s exited with %d: %s", cmd, cmd.Code, strings.TrimSpace(cmd.Stderr))
		}
	}
	for _, j := range c.jobs {
		if succeeded(j.sends).Equal(never) {
			c.Counts["sends that gave up"]++
			if !c.overloaded {
				c.broke(Hang, "job %d of %.10s was never handed off", j.Bytes, j.From)
			}
		}
	}
}

func (c *checker) allowed(cmd command) bool {
	d := c.deliveries[cmd.Delivery]
	switch {
	case cmd.Code == 0, cmd.Signal == history.Overdue, cmd.Verb == history.Verify: // checkProof judges the last
		return true
	case cmd.Code == exitSignal:
		return cmd.Signal != ""
	case cmd.Code == exitInterrupted:
		return cmd.Signal == history.Interrupted
	case cmd.Desk != "":
		return c.allowedAtDesk(cmd)
	case cmd.aboutRequest():
		return cmd.allowedForRequest()
	case cmd.Code == exitLater && d != nil && c.splitsVote(d, cmd):
		return true
	case cmd.Code == exitLater:
		// Only queries, which checkAnswers judges, and commands with --timeout give up.
		return cmd.mayGiveUp() || cmd.Verb == history.Send && c.overloaded || cmd.Verb == history.Receive && d != nil && d.awaitsGone(cmd)
	case cmd.Code == exitUsage:
		return c.absent(cmd)
	case d == nil:
		return false
	case (cmd.Code == exitNotFound || cmd.Code == exitOther && cmd.Way == history.ByPage) && d.tooLate(cmd): // a failed row has no code
		return true
	case cmd.Verb == history.Receive:
		return d.excused(cmd.User, cmd.end) && slices.Contains([]int{exitOther, exitNotFound, exitIntegrity}, cmd.Code)
	case cmd.Verb == history.Status && cmd.Code == exitIntegrity: // the node that was asked is caught lying
		return slices.ContainsFunc(c.faults, func(f fault) bool { return f.Liar != "" && f.Liar == cmd.Target && cmd.start.Before(f.end) })
	case cmd.Verb == history.Status:
		return cmd.Code == exitNotFound && began(d.runs(history.Revoke, cmd.User)).Before(cmd.end)
	case cmd.Verb == history.Wait:
		return cmd.Code == exitNotFound && began(d.runs(history.Cancel, "")).Before(cmd.end)
	case cmd.Verb == history.Widen:
		return cmd.Code == exitOther && d.releasable().Before(cmd.end)
	case cmd.Verb == history.Add, cmd.Verb == history.Revoke, cmd.Verb == history.Cancel:
		return cmd.Code == exitOther && d.releasableWithout(cmd.Target).Before(cmd.end)
	}
	return false
}

// awaitsGone reports whether a receive of a ruined delivery left nothing, and named in its
// error a holder that has gone for good. It can't tell that from a pause, so it may time out.
func (d *delivery) awaitsGone(receive command) bool {
	_, failure, _ := strings.Cut(receive.Stderr, "baton: no progress for ")
	return receive.Tree == "" && slices.ContainsFunc(d.gone, func(addr string) bool {
		return strings.Contains(failure, " at "+addr+" ") || strings.Contains(failure, " at "+addr+"\n")
	})
}

// splitsVote reports whether an edit says that it met the release in a split vote, and can have: the
// release may have been due, and a record node had a fault. docs/design/record.md gives that exit code 75.
func (c *checker) splitsVote(d *delivery, edit command) bool {
	struck := slices.ContainsFunc(c.faultsIn(edit.span), func(f fault) bool { return !isRelay(f.Nodes[0]) })
	due := d.releasable()
	if edit.Target != "" || edit.Verb == history.Cancel {
		due = d.releasableWithout(edit.Target)
	}
	return slices.Contains([]string{history.Add, history.Revoke, history.Cancel, history.Expire, history.Widen}, edit.Verb) &&
		strings.Contains(edit.Stderr, "the record nodes are split") && struck && !edit.Rerun && due.Before(edit.end)
}

// releasableWithout is releasable as it was before who was added or revoked.
func (d *delivery) releasableWithout(who string) time.Time {
	before := *d
	before.commands = slices.DeleteFunc(slices.Clone(d.commands), func(c command) bool { return c.Verb != history.Receive && c.Target == who })
	return before.releasable()
}

// checkDelivered is promises 1 and 5: what was handed off arrives.
func (c *checker) checkDelivered(d *delivery) {
	if d.handedOff().Equal(never) {
		return
	}
	c.Counts[HandedOff]++
	var received bool
	for _, who := range d.promised() {
		runs := d.runs(history.Receive, who)
		if !succeeded(runs).Equal(never) {
			received = true
			c.Counts["receipts"]++
			if succeeded(d.runs(history.Revoke, who)).Before(began(runs)) {
				c.broke(Revoked, "%.10s was revoked before it asked for %.12s, and got it", who, d.id)
			}
		} else if asked := len(runs) > 0 || !slices.Contains(d.Absent, who); asked && !d.excused(who, never) {
			c.broke(Lost, "%.12s (job %d) was handed off, and %.10s did not get it in %d runs", d.id, d.Bytes, who, len(runs))
		}
	}
	if received {
		c.Counts[Delivered]++
		if d.shape().stripes > 1 {
			c.Counts[Striped]++
		}
	}
}

// checkTrees is promise 2: the final name holds the source or nothing.
func (c *checker) checkTrees(d *delivery) {
	for _, run := range d.runs(history.Receive, "") {
		switch {
		case run.Tree != d.Tree && (run.Tree != "" || run.Code == 0):
			c.broke(WrongByte, "%s exited with %d and left %q, where the source is %q", run, run.Code, run.Tree, d.Tree)
		case run.Code == exitIntegrity && run.Tree != "":
			c.broke(WrongByte, "%s reported bad data, and gave it the final name", run)
		case d.ruined && run.Code == exitLater:
			c.Counts["receives of a ruined delivery that timed out"]++
		case d.ruined && run.Code > 0 && run.Signal == "":
			c.Counts["receives that reported a ruined delivery"]++
		}
	}
	for _, kept := range d.kept {
		if kept.Tree != d.Tree {
			c.broke(WrongByte, "after a power cut, %.10s has %q of %.12s, where the source is %q", kept.User, kept.Tree, d.id, d.Tree)
		}
	}
}

// checkProof wants a proof of every handed-off delivery that verifies and says what was saved.
func (c *checker) checkProof(d *delivery) {
	var proved bool
	saved := slices.IndexFunc(d.reads, func(r read) bool { return r.Verb == history.Proof && r.User == d.From })
	for _, run := range d.runs(history.Verify, "") {
		same := saved >= 0 && len(run.Results) == 1 && sameRecord(d.byHouse(run.Results[0]), d.reads[saved].Result)
		switch {
		case run.Forged && run.Code == 0 && !same:
			c.broke(Proof, "%s accepted an altered proof that says something else", run)
		case run.Forged && run.Code != 0 && run.Code != exitIntegrity:
			c.broke(Proof, "%s of an altered proof exited with %d: %s", run, run.Code, run.Stderr)
		case !run.Forged && same:
			proved = true
			c.Counts["proofs verified"]++
		}
	}
	if !proved && !d.handedOff().Equal(never) {
		c.broke(Proof, "%.12s has no proof that verifies as it was saved", d.id)
	}
}

func sameRecord(a, b history.Result) bool {
	return a.Delivery == b.Delivery && a.Root == b.Root && a.State == b.State && a.Released == b.Released &&
		a.HandedOff == b.HandedOff && slices.Equal(a.Recipients, b.Recipients)
}

// A shape is how a delivery is cut.
type shape struct{ stripes, lots, parity int }

// shape returns what d's proof showed, or zeros.
func (d *delivery) shape() shape {
	for _, run := range d.runs(history.Verify, "") {
		return shape{run.Stripes, run.Lots, run.Parity}
	}
	return shape{}
}
