package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"baton/internal/lab/rig/history"
)

// keepersLag is how old the verdict of `status` or `inbox` may be, as they ask only the keepers.
const keepersLag = 2 * time.Minute

// settling is how long after a fault on a relay a user's own question may still miss it.
const settling = 15 * time.Second

// receivable are the verdicts which say that a delivery can be received.
var receivable = []string{"safe", "short", "endangered"}

// evidence returns when what c says of copies must have been true.
func (c command) evidence() span {
	if c.asksHolders() {
		return c.span
	}
	return span{c.start.Add(-keepersLag), c.end}
}

func (c command) asksHolders() bool { return c.Verb == history.Custody || c.Verb == history.Send }

// checkVerdicts judges what commands, the page, the Go package and hooks say of d's copies.
func (c *checker) checkVerdicts(d *delivery) {
	answers := slices.Clone(d.reads)
	for _, run := range slices.Concat(d.runs(history.Custody, ""), d.runs(history.Verdict, ""), d.verdictsTold()) {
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
		if why := cmp.Or(c.refutes(d, r, verdict), c.flatters(d, r.command, verdict), c.slanders(d, r.command, verdict)); why != "" {
			c.broke(Verdict, "%s calls %.12s %s, though %s", r.command, d.id, verdict, why)
			return
		}
	}
}

func (c *checker) refutes(d *delivery, r read, verdict string) string {
	since := r.evidence().start
	switch {
	case verdict == "uploading" && d.handedOff().Before(r.start):
		return "it was handed off"
	case verdict == "released" && r.end.Before(d.releasable()):
		return "no release was due"
	case slices.Contains(receivable, verdict) && slices.ContainsFunc(c.faults, func(f fault) bool { return f.Ruins == d.id && f.end.Before(since) }):
		return "every copy was damaged"
	case verdict != "safe":
		return ""
	case r.Verb == history.Custody && r.MinCopies < d.Copies:
		return "it found a lot short"
	}
	i := slices.IndexFunc(c.censuses, func(now census) bool { return now.start.After(r.end) })
	if i < 0 || d.ruined || !c.censuses[i].end.Before(d.releasable()) {
		return ""
	}
	c.Counts["verdicts of "+r.Verb+": safe, and checked on the disks"]++
	now := c.censuses[i]
	losers := c.losers(since, now.end)
	for lot := range d.shape().lots {
		if now.copies(d, lot, losers, "")+len(losers) < d.Copies {
			return "the disks had too few sound copies of a lot at " + clock(now.start)
		}
	}
	return ""
}

// flatters says why the disks were worse than a verdict, even if all that they ever had meanwhile counts.
func (c *checker) flatters(d *delivery, asked command, verdict string) string {
	if !slices.Contains(receivable, verdict) || !c.canCount(d) {
		return ""
	}
	c.Counts["verdicts held against the most that the disks had: "+verdict]++
	switch most := c.mostHolders(d, asked.evidence()); {
	case verdict == "safe" && most.fewest() < d.Copies, verdict == "short" && most.fewest() < min(2, d.Copies):
		return fmt.Sprintf("a lot had %d copies at most", most.fewest())
	case !most.readable(d.shape()):
		return "a stripe had too few lots to be read"
	}
	return ""
}

// slanders says why the disks were better than a verdict, even if only relays that had no fault count.
func (c *checker) slanders(d *delivery, asked command, verdict string) string {
	if !slices.Contains([]string{"short", "endangered", "lost", "unknown"}, verdict) || !c.canCount(d) ||
		d.ruined || !d.handedOff().Before(asked.start) || !asked.end.Before(d.releasable()) {
		return ""
	}
	// What struck before the send began, its roll call has seen through.
	s := asked.evidence()
	if asked.asksHolders() {
		s.start = s.start.Add(-settling)
	}
	s.start = later(s.start, began(d.sends))
	// That the asker can't reach a relay is no evidence of a loss. It does excuse a lower count.
	faults := slices.DeleteFunc(c.faultsIn(s), func(f fault) bool { return f.OnlyUsers && verdict == "lost" })
	if c.upset(faults) || len(faults) > 0 && (verdict == "unknown" || !asked.asksHolders()) {
		return ""
	}
	c.Counts["verdicts held against the least that the disks had: "+verdict]++
	switch sure := c.sureHolders(d, span{later(s.start, d.handedOff()), s.end}, faults); {
	case verdict == "unknown":
		return "no fault kept anyone from answering"
	case verdict == "lost" && sure.readable(d.shape()):
		return "relays that were up and sound had enough of every stripe"
	case verdict == "endangered" && sure.fewest() >= min(2, d.Copies):
		return fmt.Sprintf("relays that were up and sound had %d copies of every lot", sure.fewest())
	case verdict == "short" && sure.whole(d.shape(), d.Copies, c.relays):
		return "relays that were up and sound had every copy"
	}
	return ""
}

func (c *checker) faultsIn(s span) []fault {
	return slices.DeleteFunc(slices.Clone(c.faults), func(f fault) bool { return len(f.Nodes) == 0 || f.end.Before(s.start) || f.start.After(s.end) })
}

// upset reports whether faults can have hidden relays that they did not strike.
func (c *checker) upset(faults []fault) bool {
	records := map[string]bool{}
	for _, f := range faults {
		for _, node := range slices.DeleteFunc(slices.Clone(f.Nodes), isRelay) {
			records[node] = true
		}
	}
	return len(records) > c.spare || slices.ContainsFunc(faults, func(f fault) bool { return f.Splits })
}
