package checker

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/lab/rig/history"
)

// keepersLag is how old the verdict of `status` or `inbox` may be, as they ask only the keepers.
const keepersLag = 2 * time.Minute

// checkVerdicts judges what `custody`, `status` and `inbox` say of d's copies.
func (c *checker) checkVerdicts(d *delivery) {
	answers := slices.Clone(d.reads)
	for _, run := range d.runs(history.Custody, "") {
		for _, line := range run.Results {
			answers = append(answers, read{run, line})
		}
	}
	for _, r := range answers {
		verdict := cmp.Or(r.Verdict, r.Custody)
		if verdict == "" {
			continue
		}
		c.Counts["verdicts of "+r.Verb+": "+verdict]++
		if why := c.refutes(d, r, verdict); why != "" {
			c.broke(Verdict, "%s calls %.12s %s, though %s", r.command, d.id, verdict, why)
			return
		}
	}
}

func (c *checker) refutes(d *delivery, r read, verdict string) string {
	since := r.start
	if r.Verb != history.Custody {
		since = since.Add(-keepersLag)
	}
	switch {
	case verdict == "uploading" && d.handedOff().Before(r.start):
		return "it was handed off"
	case verdict == "released" && r.end.Before(d.releasable()):
		return "no release was due"
	case verdict != "safe":
		return ""
	case r.Verb == history.Custody && r.MinCopies < d.Copies:
		return "it found a lot short"
	case slices.ContainsFunc(c.faults, func(f fault) bool { return f.Ruins == d.id && f.end.Before(since) }):
		return "every copy was damaged"
	}
	i := slices.IndexFunc(c.censuses, func(now census) bool { return now.start.After(r.end) })
	if i < 0 || d.ruined || !c.censuses[i].end.Before(d.releasable()) {
		return ""
	}
	// An audit is a spot check, so here a copy counts even if it has a flipped bit.
	c.Counts["verdicts of "+r.Verb+": safe, and checked on the disks"]++
	now := c.censuses[i]
	losers := c.losers(since, now.end)
	for lot := range d.shape().lots {
		holders := map[string]bool{}
		for _, disk := range now.Disks {
			if disk.Lots[d.id][lot] != 0 || slices.Contains(losers, disk.Node) {
				holders[volunteer(disk)] = true
			}
		}
		if len(holders) < d.Copies {
			return "the disks had too few copies of a lot at " + clock(now.start)
		}
	}
	return ""
}
