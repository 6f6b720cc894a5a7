package checker

import (
	"fmt"
	"slices"

	"baton/internal/lab/rig/history"
)

// A truth says whether something held at every moment of a question, and whether at any.
type truth struct{ surely, maybe bool }

func (t truth) allows(said bool) bool { return said && t.maybe || !said && !t.surely }

// standing says whether who was a recipient during s, and whether it had signed as one.
// The signature of one who is revoked is nobody's that the sender waits for.
func (d *delivery) standing(who string, s span) (named, signed truth) {
	adds, revokes, signing := d.runs(history.Add, who), d.runs(history.Revoke, who), d.finishing(who)
	named = truth{succeeded(adds).Before(s.start), began(adds).Before(s.end)}
	if slices.Contains(d.To, who) {
		named = truth{d.handedOff().Before(s.start), true}
	}
	named.surely = named.surely && !began(revokes).Before(s.end)
	named.maybe = named.maybe && !succeeded(revokes).Before(s.start)
	return named, truth{named.surely && succeeded(signing).Before(s.start), named.maybe && began(signing).Before(s.end)}
}

// everyone returns all whom the sender has named, or tried to.
func (d *delivery) everyone() []string {
	all := slices.Clone(d.To)
	for _, add := range d.runs(history.Add, "") {
		if !slices.Contains(all, add.Target) {
			all = append(all, add.Target)
		}
	}
	return all
}

// checkStandings wants each of the sender's views to show who has signed as the history has it.
// One wrong rule shows in many views, so only the first few are reported.
func (c *checker) checkStandings(d *delivery) {
	const reported = 3
	most := len(c.Violations) + reported
	defer func() { c.Violations = c.Violations[:min(most, len(c.Violations))] }()
	for _, r := range d.reads {
		if r.User == d.From {
			c.checkRows(d, r.command, "", r.Recipients)
			c.checkCount(d, r)
		}
	}
	for _, report := range d.runs(history.Report, "") {
		if report.Code == 0 {
			c.Counts["CSVs read"]++
			c.checkTakers(d, report)
			c.checkRows(d, report, " in its CSV", d.byHouse(history.Result{Recipients: report.Table}).Recipients)
		}
	}
}

func (c *checker) checkRows(d *delivery, asked command, where string, rows []history.Recipient) {
	for _, who := range d.everyone() {
		shown := slices.ContainsFunc(rows, func(row history.Recipient) bool { return row.ID == who && readsAsSigned(row) })
		if _, signed := d.standing(who, asked.span); !signed.allows(shown) {
			c.broke(Standing, "%s is wrong%s about whether %.10s counts as having signed: %+v", asked, where, who, rows)
		}
	}
}

func readsAsSigned(row history.Recipient) bool {
	if row.Standing != "" {
		return row.Standing == "complete"
	}
	return row.State == "complete" && !row.Revoked
}

// checkTakers wants a CSV to name each member of a team who had signed before it, while the record was open.
func (c *checker) checkTakers(d *delivery, report command) {
	for _, run := range c.commands {
		member := run.Delivery == d.id && run.Verb == history.Receive && run.Key == "" && d.houseOf(run.User) != ""
		if member && run.Code == 0 && run.end.Before(earlier(report.start, d.releasable())) &&
			!slices.ContainsFunc(report.Table, func(row history.Recipient) bool { return row.ID == run.User }) {
			c.broke(Standing, "%s leaves %.10s, who took the files for a team, out of its CSV", report, run.User)
		}
	}
}

// checkCount judges the page's "2 of 3 have signed".
func (c *checker) checkCount(d *delivery, r read) {
	if r.Signed == nil || r.Named == nil {
		return
	}
	c.Counts["counts of signatures on the page"]++
	var named, signed bounds
	for _, who := range d.everyone() {
		is, has := d.standing(who, r.span)
		named.add(is)
		signed.add(has)
	}
	if !named.hold(*r.Named) || !signed.hold(*r.Signed) {
		c.broke(Standing, "%s counts %d of %d as signed, where %s of %s had", r.command, *r.Signed, *r.Named, signed, named)
	}
}

type bounds struct{ least, most int }

func (b *bounds) add(t truth) {
	if t.surely {
		b.least++
	}
	if t.maybe {
		b.most++
	}
}

func (b bounds) hold(n int) bool { return b.least <= n && n <= b.most }

func (b bounds) String() string {
	if b.least == b.most {
		return fmt.Sprint(b.least)
	}
	return fmt.Sprintf("%d to %d", b.least, b.most)
}
