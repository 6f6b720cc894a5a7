// Package receiving tests what a recipient signs for and says, among other programs and other people's files.
package receiving

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// stepTimeout bounds what should take a few seconds, on a machine under load.
const stepTimeout = 2 * time.Minute

func TestMain(m *testing.M) { ct.Main(m) }

// A scene is a small network on which alice sends to bob.
type scene struct {
	*cluster.Cluster
	*testing.T
	alice, bob *cluster.User
}

func newScene(t *testing.T) scene {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, TimeScale: 20})
	return scene{c, t, c.User("alice"), c.User("bob")}
}

// play runs a case beside the others, on the same network.
func (s scene) play(name string, try func(s scene)) {
	s.Run(name, func(t *testing.T) {
		t.Parallel()
		try(scene{s.Cluster, t, s.alice, s.bob})
	})
}

// reel writes a folder of that name.
func (s scene) reel(files treetest.Files) string {
	dir := filepath.Join(s.TempDir(), "reel")
	ct.Check(s, os.Mkdir(dir, 0o755))
	return treetest.Write(s.T, dir, files)
}

func (s scene) send(path string) string {
	s.Helper()
	return ct.Must(s.alice.Send(s.Context(), path, "bob", "--again", "--timeout", stepTimeout.String()))(s).Delivery
}

func (s scene) start(user *cluster.User, args ...string) *cluster.Process {
	return user.Start(s.Context(), append([]string{"--timeout", stepTimeout.String()}, args...)...)
}

func (s scene) receive(id, out string, flags ...string) cluster.Result {
	return s.start(s.bob, append([]string{"receive", id, "--out", out}, flags...)...).Wait()
}

// wantSeen wants alice's status to say that of bob.
func (s scene) wantSeen(id, state string, percent int) {
	s.Helper()
	type standing struct {
		State   string
		Percent int
	}
	status := ct.Must(cluster.Last[struct{ Recipients []standing }](s.start(s.alice, "status", id, "--json").Wait()))(s)
	ct.Check(s, ct.Want("how bob stands", status.Recipients[0], standing{state, percent}))
}

func (s scene) awaitReceiving(id string) {
	s.Helper()
	ct.Eventually(s, stepTimeout, func() error {
		return ct.Want("bob's state", ct.Must(s.alice.Status(s.Context(), id))(s).Of(s.bob), "receiving")
	})
}

func (s scene) wantUnsaid(run cluster.Result, phrase string) {
	s.Helper()
	if strings.Contains(run.Stderr, phrase) {
		s.Errorf("it says %q:\n%s", phrase, run.Stderr)
	}
}
