// Package doors tests links for browsers, and the gateways that take WebSockets. Its "browser" is the program, on
// the network that a browser has. Package browser has the tests in real ones.
package doors

import (
	"path/filepath"
	"strings"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }

// browser returns a stranger who can reach nothing but the gateways' web addresses.
func browser(t *testing.T, env ...string) *cluster.User {
	t.Helper()
	return &cluster.User{Binary: ct.Lab(t), Prefix: []string{"sh", "-c", `exec "$0" as-browser "$@"`}, Home: filepath.Join(t.TempDir(), "home"), Env: env}
}

func stranger(t *testing.T, c *cluster.Cluster) *cluster.User {
	t.Helper()
	return &cluster.User{Binary: c.Binary, Home: filepath.Join(t.TempDir(), "home")}
}

func succeed(t *testing.T, user *cluster.User, args ...string) cluster.Result {
	t.Helper()
	run := user.Run(t.Context(), args...)
	ct.Check(t, run.Err())
	return run
}

type issued struct {
	Delivery string
	Links    []baton.Link
	warnings string
}

// issue runs `send` or `add`.
func issue(t *testing.T, user *cluster.User, args ...string) issued {
	t.Helper()
	run := user.JSON(t.Context(), args...)
	result := ct.Must(cluster.Last[issued](run))(t)
	result.warnings = run.Stderr
	return result
}

func (i issued) link(t *testing.T, name string) baton.Link {
	t.Helper()
	for _, link := range i.Links {
		if link.Name == name {
			return link
		}
	}
	t.Fatalf("there is no link for %s among %v", name, i.Links)
	return baton.Link{}
}

// house returns the last line of a status that has the name.
func house(t *testing.T, user *cluster.User, delivery, name string) (last baton.Recipient) {
	t.Helper()
	for _, r := range ct.Must(cluster.Last[struct{ Recipients []baton.Recipient }](user.JSON(t.Context(), "status", delivery)))(t).Recipients {
		if r.Name == name {
			last = r
		}
	}
	return last
}

func says(t *testing.T, what, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%s lacks %q:\n%s", what, phrase, text)
		}
	}
}
