// Package admission tests which offers a network takes, and in which order, in fake time.
package admission

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }

var users = []string{"alice", "bob", "carol"}

func file(t *testing.T, bytes int64) string {
	path, _ := ct.Package(t, 0, bytes, 1)
	return path
}

func hasEnded(p *cluster.Process) bool {
	select {
	case <-p.Done():
		return true
	default:
		return false
	}
}

// stillWaits ends the test if a send has ended.
func stillWaits(t *testing.T, send *cluster.Process) {
	t.Helper()
	if hasEnded(send) {
		t.Fatalf("the send does not wait: %v", &cluster.ExitError{Result: send.Wait()})
	}
}

// set changes a setting of a relay, and restarts it.
func set(t *testing.T, c *cluster.Cluster, relay *cluster.Node, flag, value string) {
	t.Helper()
	ct.Check(t, relay.Kill())
	ct.Check(t, c.Operator().Run(t.Context(), "relay", "set", "--dir", relay.Dir, flag, value).Err())
	ct.Check(t, relay.Restart(t.Context()))
}
