// Package houses tests links, teams, what each recipient sees, and proofs with files, on real processes.
package houses

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

const stepTimeout = time.Minute

func TestMain(m *testing.M) { ct.Main(m) }

type line struct {
	ID, Name, Member, State, Owner, Time string
	Link                                 bool
	Team                                 []line
}

// A result is that of send, add, status or verify.
type result struct {
	Delivery, State string
	FromMember      string `json:"from_member"`
	Released        bool
	Recipients      []line
	Links           []struct{ Name, Link string }
}

func run(t *testing.T, user *cluster.User, args ...string) result {
	t.Helper()
	return ct.Must(cluster.Last[result](user.JSON(t.Context(), args...)))(t)
}

// of returns the last line with a name.
func (r result) of(name string) line {
	for _, line := range slices.Backward(r.Recipients) {
		if line.Name == name {
			return line
		}
	}
	return line{}
}

// newcomer returns someone who has only the program.
func newcomer(t *testing.T, c *cluster.Cluster) *cluster.User {
	return &cluster.User{Binary: c.Binary, Home: filepath.Join(t.TempDir(), "home")}
}

func idOf(t *testing.T, user *cluster.User) string {
	t.Helper()
	return ct.Must(cluster.Last[line](user.JSON(t.Context(), "id")))(t).ID
}

func lacks(t *testing.T, what, text string, secrets ...string) {
	t.Helper()
	for _, secret := range secrets {
		if strings.Contains(text, secret) {
			t.Errorf("%s shows %.40q", what, secret)
		}
	}
}
