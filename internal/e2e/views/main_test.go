// Package views tests that every command, file and event says the same of a delivery, and that it is true.
package views

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A result has the fields of send, add, status and custody that the tests read.
type result struct {
	Delivery, State, Custody, Verdict string
	LostLots                          int `json:"lost_lots"`
	Links                             []struct{ Name, Link string }
}

func run(t *testing.T, user *cluster.User, args ...string) result {
	t.Helper()
	return ct.Must(cluster.Last[result](user.JSON(t.Context(), args...)))(t)
}

func file(t *testing.T, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	ct.Check(t, os.WriteFile(path, []byte(text), 0o700))
	return path
}
