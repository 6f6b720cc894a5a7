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

const (
	searchedBytes = 16 << 20
	shownWarnings = 8 // few, so that the test's own message stays in sight
)

var warning = regexp.MustCompile(`(?m)^time=\S+ level=(?:WARN|ERROR) msg=("[^"]*"|\S+).*`)

// showWarnings logs the last warning of each kind.
func showWarnings(t testing.TB, c *cluster.Cluster) {
	t.Helper()
	latest := map[string]string{} // by message; a line starts with its time
	for _, node := range c.Nodes() {
		for _, found := range warning.FindAllStringSubmatch(node.LogTail(searchedBytes), -1) {
			latest[found[1]] = max(latest[found[1]], fmt.Sprintf("%.300s (%s)", found[0], node.Name))
		}
	}
	if lines := slices.Sorted(maps.Values(latest)); len(lines) > 0 {
		t.Logf("the log of the nodes ends with these kinds of warning:\n%s", strings.Join(lines[max(0, len(lines)-shownWarnings):], "\n"))
	}
}

func reportPanics(t testing.TB, c *cluster.Cluster) {
	t.Helper()
	for _, node := range c.Nodes() {
		log := "\n" + node.LogTail(searchedBytes)
		for _, sign := range []string{"\npanic: ", "\nfatal error: ", "http: panic serving", "WARNING: DATA RACE"} {
			if at := strings.Index(log, sign); at >= 0 {
				t.Errorf("%s broke:%.4000s", node.Name, log[at:])
			}
		}
	}
}
