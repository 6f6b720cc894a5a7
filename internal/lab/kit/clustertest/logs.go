package clustertest

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
)

// shownWarnings is few, so that the test's own message stays in sight.
const shownWarnings = 8

var warning = regexp.MustCompile(`(?m)^time=\S+ level=(?:WARN|ERROR) msg=("[^"]*"|\S+).*`)

func reportLogs(t testing.TB, c *cluster.Cluster) {
	t.Helper()
	latest := map[string]string{} // by message; a line starts with its time
	for _, node := range c.Nodes() {
		log := "\n" + node.LogTail(16<<20)
		for _, sign := range []string{"\npanic: ", "\nfatal error: ", "http: panic serving", "WARNING: DATA RACE"} {
			if at := strings.Index(log, sign); at >= 0 {
				t.Errorf("%s broke:%.4000s", node.Name, log[at:])
			}
		}
		if t.Failed() {
			for _, found := range warning.FindAllStringSubmatch(log, -1) {
				latest[found[1]] = max(latest[found[1]], fmt.Sprintf("%.300s (%s)", found[0], node.Name))
			}
		}
	}
	if lines := slices.Sorted(maps.Values(latest)); len(lines) > 0 {
		t.Logf("the log of the nodes ends with these kinds of warning:\n%s", strings.Join(lines[max(0, len(lines)-shownWarnings):], "\n"))
	}
}
