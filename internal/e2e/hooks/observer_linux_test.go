package hooks

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A program needs the real clock.
func TestAnObserversTimeoutSparesAWatchsProgramAtWork(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
	path, _ := ct.Package(t, 0, 2, 1)
	ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
	program := filepath.Join(t.TempDir(), "ingest")
	ct.Check(t, os.WriteFile(program, []byte("#!/bin/sh\n[ $BATON_EVENT = received ] || exit 0\nsleep 34; touch \"$0.ended\"\n"), 0o700))
	ct.AwaitClosed(t, program)
	ctx, stop := baton.Observe(t.Context(), baton.Observer{Timeout: 30 * time.Second})
	defer stop()
	ct.Check(t, ct.Client(t, c.User("bob")).Watch(ctx, baton.WatchOptions{From: []string{"alice"}, Out: t.TempDir(), Once: true, Hooks: baton.Hooks{Exec: program}}))
	ct.Must(os.Stat(program + ".ended"))(t)
}
