package clustertest

import (
	"io/fs"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"

	"baton/internal/files/source"
	"baton/internal/lab/cluster"
)

// AwaitClosed returns once the files at path, which the test has closed, have no writer. A child that another test
// forks has all our descriptors until it starts its program. That takes milliseconds, but a send that sees a writer
// would meanwhile wait for many seconds of fake time.
func AwaitClosed(t testing.TB, path string) {
	t.Helper()
	const mostLooks = 200_000 // some seconds, after which the writer is no such child
	Check(t, filepath.WalkDir(path, func(file string, entry fs.DirEntry, err error) error {
		for looks := 0; err == nil && entry.Type().IsRegular() && looks < mostLooks && source.HasWriter(file); looks++ {
			runtime.Gosched()
		}
		return err
	}))
}

// HoldStill pauses a node, and returns once its files no longer come and go. In fake time that lasts until the test
// next sleeps or waits.
func HoldStill(t testing.TB, node *cluster.Node) {
	t.Helper()
	Check(t, node.Pause())
	if isInFakeTime(t) {
		synctest.Wait()
		return
	}
	Eventually(t, timeout, func() error { return Want("whether "+node.Name+" has stopped", node.Stopped(), true) })
}
