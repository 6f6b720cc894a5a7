// Package strangers checks that a few hostile members can't destroy, block or
// rewrite the deliveries of the others.
package strangers

import (
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

func TestMain(m *testing.M) { ct.Main(m) }

// actor returns what can be said with a user's key.
func actor(t *testing.T, u *cluster.User) *front.Actor {
	t.Helper()
	a := ct.Must(front.AsUser(u.Home))(t)
	t.Cleanup(a.Close)
	return a
}

// invited joins a new user, whose invite is made with flags.
func invited(t *testing.T, c *cluster.Cluster, name string, flags ...string) *cluster.User {
	t.Helper()
	run := c.Operator().Run(t.Context(), append([]string{"network", "invite", "--dir", c.Dir, "--user", name}, flags...)...)
	ct.Check(t, run.Err())
	u := &cluster.User{Binary: c.Binary, Home: filepath.Join(c.Dir, "users", name)}
	ct.Check(t, u.Run(t.Context(), "join", strings.TrimSpace(run.Stdout)).Err())
	return u
}
