// Package views tests that every command, file and event says the same of a delivery, and that it is true.
package views

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

const stepTimeout = 2 * time.Minute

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
	ct.AwaitClosed(t, path) // or a script could not be run
	return path
}

// hook returns a script, and the events that it has been told of.
func hook(t *testing.T) (script string, told func() string) {
	t.Helper()
	script = file(t, "hook.sh", "#!/bin/sh\n"+`echo "$BATON_EVENT" >> "$0.log"`)
	return script, func() string {
		log, _ := os.ReadFile(script + ".log")
		return strings.Join(strings.Fields(string(log)), " ")
	}
}
