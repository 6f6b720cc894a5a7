// Package studio tests, through the command line, the work of a post-production
// house: crews, unattended ingest, keys, hash lists and awkward folders.
package studio

import (
	"os"
	"path/filepath"
	"slices"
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

// A scene is a small network and its users.
type scene struct {
	*cluster.Cluster
	t                 *testing.T
	alice, bob, carol *cluster.User
}

func newScene(t *testing.T) scene {
	t.Parallel()
	return startScene(t, cluster.Options{Relays: 3, Records: 4, TimeScale: 60})
}

func startScene(t *testing.T, options cluster.Options) scene {
	options.Users = []string{"alice", "bob", "carol"}
	c := ct.Start(t, options)
	return scene{c, t, c.User("alice"), c.User("bob"), c.User("carol")}
}

func (s scene) try(user *cluster.User, args ...string) cluster.Result {
	return user.Run(s.t.Context(), append([]string{"--timeout", stepTimeout.String()}, args...)...)
}

// run ends the test unless the command succeeds, and its output has all of want.
func (s scene) run(user *cluster.User, args []string, want ...string) cluster.Result {
	s.t.Helper()
	run := s.try(user, args...)
	ct.Check(s.t, run.Err())
	for _, phrase := range want {
		if !strings.Contains(run.Stdout+run.Stderr, phrase) {
			s.t.Fatalf("baton %q does not say %q:\n%s%s", args, phrase, run.Stdout, run.Stderr)
		}
	}
	return run
}

func line(args ...string) []string { return args }

// send has alice send to bob. The relays keep the data after he signs.
func (s scene) send(path string, flags ...string) cluster.Transfer {
	s.t.Helper()
	return ct.Must(s.alice.Send(s.t.Context(), path, "bob", append([]string{"--keep", "1h", "--timeout", stepTimeout.String()}, flags...)...))(s.t)
}

// folder writes a folder called reel.
func (s scene) folder(files treetest.Files) string {
	dir := filepath.Join(s.t.TempDir(), "reel")
	ct.Check(s.t, os.Mkdir(dir, 0o755))
	return treetest.Write(s.t, dir, files)
}

func (s scene) file(name, content string) string {
	path := filepath.Join(s.t.TempDir(), name)
	ct.Check(s.t, os.WriteFile(path, []byte(content), 0o700))
	ct.AwaitClosed(s.t, path) // or a script could not be run
	return path
}

func (s scene) wantState(delivery string, user *cluster.User, state string) {
	s.t.Helper()
	ct.Check(s.t, ct.Want("the recipient's state", ct.Must(s.alice.Status(s.t.Context(), delivery))(s.t).Of(user), state))
}

func (s scene) wantNothingSent() {
	s.t.Helper()
	ct.Check(s.t, ct.Want("the number of deliveries", len(ct.Must(s.alice.Sent(s.t.Context()))(s.t)), 0))
}

// with returns user with more variables.
func with(user *cluster.User, env ...string) *cluster.User {
	changed := *user
	changed.Env = slices.Concat(user.Env, env)
	return &changed
}

// under returns user with a resource limit, as the shell's ulimit takes it.
func under(user *cluster.User, limit string) *cluster.User {
	changed := *user
	changed.Prefix = []string{"sh", "-c", "ulimit " + limit + ` && exec "$0" "$@"`}
	return &changed
}

// sized returns large if $BATON_TEST_LARGE is set.
func sized[T any](small, large T) T {
	if os.Getenv("BATON_TEST_LARGE") != "" {
		return large
	}
	return small
}
