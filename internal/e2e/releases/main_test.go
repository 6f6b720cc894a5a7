// Package releases tests when a delivery's data is deleted, and when it must not be, in fake time.
package releases

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A stage is a network on which Alice sends.
type stage struct {
	*cluster.Cluster
	t     *testing.T
	alice *cluster.User
}

func newStage(t *testing.T, timeScale int) stage {
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}, TimeScale: timeScale})
	return stage{c, t, c.User("alice")}
}

// send makes a new delivery, and returns its id.
func (s stage) send(flags ...string) (string, sample.Manifest) {
	s.t.Helper()
	path, manifest := ct.Package(s.t, 0, 1000, 1)
	return ct.Must(cluster.Last[cluster.Transfer](s.alice.JSON(s.t.Context(), append([]string{"send", path}, flags...)...)))(s.t).Delivery, manifest
}

// edit runs a command of Alice's, which must succeed.
func (s stage) edit(args ...string) {
	s.t.Helper()
	ct.Check(s.t, s.alice.Run(s.t.Context(), args...).Err())
}

func (s stage) withdraw(name string) {
	s.t.Helper()
	ct.Check(s.t, s.Operator().Run(s.t.Context(), "network", "withdraw", "--dir", s.Dir, name).Err())
}

func (s stage) status(id string) cluster.Status {
	s.t.Helper()
	return ct.Must(s.alice.Status(s.t.Context(), id))(s.t)
}

func (s stage) lots() (n int) {
	for _, relay := range s.Relays() {
		n += len(relay.Files("*.lot"))
	}
	return n
}
