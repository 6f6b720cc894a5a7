package receiving

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestOnceMissesNothingThatIsTakenBackAsItRuns(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob"}})
	alice, bob := c.User("alice"), c.User("bob")
	path, _ := ct.Package(t, 0, 30e6, 1)
	sent := ct.Must(cluster.Last[struct{ Delivery string }](alice.JSON(t.Context(), "send", path, "--to", "bob")))(t)
	watch := bob.Start(t.Context(), "watch", "--from", "alice", "--out", t.TempDir(), "--once", "--limit", "100kB", "--json")
	ct.Eventually(t, time.Minute, func() error {
		return ct.Want("the state", ct.Must(alice.Status(t.Context(), sent.Delivery))(t).Of(bob), "receiving")
	})
	ct.Check(t, alice.Run(t.Context(), "cancel", sent.Delivery).Err())
	ended := watch.Wait()
	ct.Check(t, ended.Err())
	ct.Check(t, ct.Want("the end is told", strings.Contains(ended.Stdout, `"event":"ended"`), true))
}

func TestOnceTellsOfAnEndAsItRunsAndFailsOnlyThen(t *testing.T) {
	s := newScene(t)
	out := t.TempDir()
	once := func() *cluster.Process {
		return s.start(s.bob, "watch", "--from", "alice", "--out", out, "--once", "--limit", "100kB", "--json")
	}
	ct.Check(t, once().Wait().Err())
	path, _ := ct.Package(t, 0, 30e6, 1)
	id := s.send(path)
	ct.Check(t, s.receive(id, t.TempDir()).Err())
	watch := once()
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("it has begun", len(ct.Must(filepath.Glob(filepath.Join(out, "*", "*")))(t)) > 0, true)
	})
	ct.Check(t, s.start(s.alice, "cancel", id).Wait().Err())
	ended := watch.Wait()
	ct.Fails(t, ended, 3, "elsewhere")
	ct.Check(t, ct.Want("the end is told", strings.Contains(ended.Stdout, `"event":"ended"`), true))
	ct.Check(t, once().Wait().Err())
}
