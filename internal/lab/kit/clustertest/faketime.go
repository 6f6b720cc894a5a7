package clustertest

import (
	"context"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"baton"
	"baton/internal/cli"
	"baton/internal/cli/dev"
	"baton/internal/cli/program"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/memnet"
	"baton/internal/system/disk"
)

// fakeStart is when a test in fake time begins: a Monday morning, and later than any file's real time.
var fakeStart = time.Date(2040, time.March, 5, 9, 0, 0, 0, time.UTC)

var inFakeTime sync.Map // the names of the tests that are inside [InFakeTime]

// InFakeTime runs test on a clock that advances only while everything waits, so that neither a
// busy machine nor a slow disk changes what happens when. [Start] then gives it a cluster that is
// [cluster.InProcess], and time.Sleep(time.Hour) costs only the work that the nodes do in that hour.
//
// The test may open no real socket and start no program that waits for the cluster, or time stands
// still. Call t.Parallel, t.Run and [Quick] outside.
func InFakeTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	Reserve(t, nodesPerCore) // it keeps about one core busy
	debug.SetGCPercent(400)  // the collector otherwise takes a seventh of such a test's time
	memnet.InFakeTime(t, func(t *testing.T) {
		inFakeTime.Store(t.Name(), true)
		t.Cleanup(func() { inFakeTime.Delete(t.Name()) })
		time.Sleep(time.Until(fakeStart))
		defer func() { t.Logf("%s of fake time have passed", time.Since(fakeStart).Round(time.Second)) }()
		test(t)
	})
}

func isInFakeTime(t testing.TB) bool {
	_, is := inFakeTime.Load(t.Name())
	return is
}

// Lease is for how long a download's last report of progress holds the data, with true timers.
const Lease = 45 * time.Minute

// AwaitRelease waits until user sees that a delivery is released. A download
// puts that off for a [Lease], so the test must run in fake time.
func AwaitRelease(t testing.TB, user *cluster.User, delivery string) {
	t.Helper()
	Check(t, Want("whether the test runs in fake time", isInFakeTime(t), true))
	Eventually(t, Lease+time.Minute, func() error { return Want("released", Must(user.Status(t.Context(), delivery))(t).Released, true) })
}

// memoryFolder returns a folder in memory if there is one with room for many clusters, or else "".
// Fake time waits for each sync in turn, and on a disk those take a third of a test's time.
func memoryFolder() string {
	const folder, leastBytes = "/dev/shm", 32 << 30
	if free, err := disk.Free(folder); err != nil || free < leastBytes {
		return ""
	}
	return folder
}

// MemoryDir is [testing.T.TempDir] in memory, if there is room. Use it in real time to receive a package with a
// symlink. That syncs the whole file system, which takes minutes while other tests write to it.
func MemoryDir(t testing.TB) string {
	t.Helper()
	dir := Must(os.MkdirTemp(memoryFolder(), "baton-files-"))(t)
	t.Cleanup(func() { Check(t, os.RemoveAll(dir)) })
	return dir
}

// Client opens user's home with the public package, until the test ends.
// Give its calls [cluster.User.Context] if they are to come from the user's machine.
func Client(t testing.TB, user *cluster.User) *baton.Client {
	t.Helper()
	client := Must(baton.Open(user.Home))(t)
	t.Cleanup(client.Close)
	return client
}

func init() {
	cluster.RunInProcess = func(ctx context.Context, command cluster.Command) int {
		if command.Runner != nil {
			ctx = dev.WithRunner(ctx, command.Runner)
		}
		root := cli.Root()
		root.SetArgs(append([]string{}, command.Args...)) // for nil, cobra would take this process's
		root.SetIn(strings.NewReader(""))
		root.SetOut(command.Stdout)
		root.SetErr(command.Stderr)
		return program.Embed(home.WithDir(ctx, command.Home), root)
	}
}
