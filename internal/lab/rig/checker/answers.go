package checker

import (
	"slices"
	"strings"
)

// checkAnswers is promise 3 for missing answers. A query keeps trying for 11 s, so
// it may say "try later" only if faults in that time can have kept a quorum from it.
func (c *checker) checkAnswers() {
	if len(c.faults) == 0 {
		c.LeftOut = append(c.LeftOut, "whether each query had to be answered: the history notes no faults")
		return
	}
	for _, cmd := range c.commands {
		if !cmd.mayGiveUp() || c.hindered(cmd) || c.absent(cmd) {
			continue
		}
		if c.Counts["queries that had to be answered"]++; cmd.Code == exitLater {
			c.broke(Silent, "%s got no answer from %q: %s", cmd, cmd.Target, strings.TrimSpace(cmd.Stderr))
		}
	}
}

// hindered reports whether, while cmd ran, faults struck more record nodes than a
// quorum can spare, or may have struck the one that it asked.
func (c *checker) hindered(cmd command) bool {
	struck := map[string]bool{}
	for _, f := range c.faults {
		if f.end.Before(cmd.start) || f.start.After(cmd.end) {
			continue
		}
		records := slices.DeleteFunc(slices.Clone(f.Nodes), isRelay)
		if f.Splits || cmd.Target != "" && len(records) > 0 && (f.Liar == "" || f.Liar == cmd.Target) {
			return true
		}
		for _, node := range records {
			struck[node] = true
		}
	}
	return len(struck) > c.spare
}
