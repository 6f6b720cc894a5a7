// Package clustertest gives tests clusters, of real processes or in fake time. It builds
// baton once, keeps the machine from being swamped, and cleans up.
package clustertest

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"baton/internal/cli/dev"
	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/unitfilter"
)

const (
	// nodesPerCore lets three default clusters share two cores. Most tests spend
	// most of their time waiting on a timer or a rate limit.
	nodesPerCore = 20
	fewestNodes  = 8  // in a test's cluster
	mostNodes    = 80 // in one package, of which several run at once
	// timeout bounds what should take a few seconds, on a machine under load.
	timeout = 2 * time.Minute
)

var (
	budget = int64(min(nodesPerCore*runtime.GOMAXPROCS(0), mostNodes))
	room   = semaphore.NewWeighted(budget)

	buildDir string
	build    = sync.OnceValues(func() (string, error) {
		if binary := os.Getenv("BATON_TEST_BINARY"); binary != "" {
			return filepath.Abs(binary)
		}
		return buildProgram("baton")
	})
	buildLab = sync.OnceValues(func() (string, error) { return buildProgram("batonlab") })
	confine  = sync.OnceValues(func() ([]string, error) { return unitfilter.Prefix(buildDir) })

	quick sync.Map // the names of the tests that called [Quick]
)

// buildProgram puts one of the module's programs in buildDir. Unlike `go build`, `go run`
// keeps what it links in the build cache, so only the first package waits for that.
func buildProgram(program string) (string, error) {
	file := filepath.Join(buildDir, program)
	if out, err := exec.CommandContext(context.Background(), "go", "run", "-exec", "cp", "baton/cmd/"+program, file).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", program, err, out)
	}
	return file, nil
}

// Main is the body of TestMain in a package that uses this one.
func Main(m *testing.M) {
	// By default no more tests run at once than there are cores. An explicit
	// -parallel is parsed later, and wins.
	err := flag.Set("test.parallel", fmt.Sprint(budget/fewestNodes))
	if err != nil {
		panic(err)
	}
	if buildDir, err = os.MkdirTemp("", "baton-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDir)
	m.Run()
}

// Quick puts a test and its subtests in the quick run. Any other test that starts
// real processes is only in the [long] one.
func Quick(t testing.TB) { quick.Store(t.Name(), true) }

func skipUnlessDue(t testing.TB) {
	t.Helper()
	if buildDir == "" {
		t.Fatal("TestMain must call clustertest.Main")
	}
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, is := quick.Load(name); is {
			return
		}
	}
	long.Only(t)
}

// Binary returns the baton program: $BATON_TEST_BINARY, or else a fresh build.
func Binary(t testing.TB) string {
	t.Helper()
	skipUnlessDue(t)
	return Must(build())(t)
}

// BuildDir returns a folder for further programs, which lasts until all tests have ended.
func BuildDir(t testing.TB) string {
	t.Helper()
	skipUnlessDue(t)
	return buildDir
}

// Lab returns a fresh build of batonlab.
func Lab(t testing.TB) string {
	t.Helper()
	skipUnlessDue(t)
	return Must(buildLab())(t)
}

// Reserve waits until the machine has room for that many nodes, and holds it
// until the test ends. A test calls it at most once, itself or through [Start].
func Reserve(t testing.TB, nodes int) {
	t.Helper()
	skipUnlessDue(t)
	weight := min(int64(nodes), budget)
	Check(t, room.Acquire(t.Context(), weight))
	t.Cleanup(func() { room.Release(weight) })
}

// NeedUnitFilter skips a test where [Start] can't filter the nodes' system calls, or fails it if CI is "true".
func NeedUnitFilter(t testing.TB) {
	t.Helper()
	skipUnlessDue(t)
	_, err := confine()
	Need(t, err)
}

// NeedPrograms skips a test unless these programs are installed, or fails it if CI is "true".
func NeedPrograms(t testing.TB, programs ...string) {
	t.Helper()
	skipUnlessDue(t)
	for _, program := range programs {
		_, err := exec.LookPath(program)
		Need(t, err)
	}
}

// Need skips a test if err says that the machine lacks something, or fails it if CI is "true".
func Need(t testing.TB, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
}

// Start returns a cluster that lasts until the test ends. It fills in Dir, and Binary if
// that is empty. Where it can, it runs the nodes under the packaged units' filter. The test fails if a node panics, and a failed test
// shows the nodes' last warnings. With $BATON_TEST_KEEP set, it also keeps the
// cluster's files, and so the whole logs.
func Start(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	parent := ""
	if isInFakeTime(t) {
		options.Binary, parent = cluster.InProcess, memoryFolder()
	} else {
		options.Binary = cmp.Or(options.Binary, Binary(t))
		if prefix, err := confine(); err == nil {
			options.Confine = prefix
		}
		Reserve(t, cmp.Or(options.Relays, 8)+cmp.Or(options.Records, 5))
	}
	options.Dir = Must(os.MkdirTemp(parent, "baton-cluster-"))(t)
	t.Cleanup(func() {
		if t.Failed() && os.Getenv("BATON_TEST_KEEP") != "" {
			t.Logf("the cluster's files are kept in %s", options.Dir)
		} else if err := os.RemoveAll(options.Dir); err != nil {
			t.Error(err)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	c := Must(cluster.Start(ctx, options))(t)
	keepPorts(t, c)
	t.Cleanup(func() {
		if t.Failed() {
			showWarnings(t, c) // before the stop causes more
		}
		if err := c.Stop(); err != nil {
			t.Error(err)
		}
		reportPanics(t, c)
	})
	return c
}

// keepPorts keeps other tests' clusters off c's ports, also while all its nodes are down.
func keepPorts(t testing.TB, c *cluster.Cluster) {
	t.Helper()
	for _, node := range c.Nodes() {
		if addr, ok := dev.GuardOf(node.Addr); ok && node.Host == nil {
			if guard, err := new(net.ListenConfig).Listen(t.Context(), "tcp", addr); err == nil { // or a neighbour's is held
				t.Cleanup(func() { _ = guard.Close() })
			}
		}
	}
}

// Check ends the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Must is [Check] for a call with a result: Must(os.ReadFile(path))(t).
func Must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		Check(t, err)
		return value
	}
}

// Fails ends the test unless run exited with code and said all of phrases.
func Fails(t testing.TB, run cluster.Result, code int, phrases ...string) {
	t.Helper()
	if run.Code != code {
		t.Fatalf("want exit code %d, got %v", code, &cluster.ExitError{Result: run})
	}
	for _, phrase := range phrases {
		if !strings.Contains(run.Stderr, phrase) {
			t.Fatalf("want %q in the output of %v", phrase, &cluster.ExitError{Result: run})
		}
	}
}

// Eventually calls try until it returns nil. It ends the test with the last
// error if that takes longer than limit.
func Eventually(t testing.TB, limit time.Duration, try func() error) {
	t.Helper()
	deadline := time.Now().Add(limit)
	longest := 500 * time.Millisecond
	if isInFakeTime(t) { // where hours pass, and only the tries cost anything
		longest = max(longest, limit/120)
	}
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, longest) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", limit, err)
		}
		time.Sleep(pause)
	}
}

// Want returns an error unless got equals want, for [Check] or [Eventually].
func Want[T comparable](what string, got, want T) error {
	if got != want {
		return fmt.Errorf("%s is %v, want %v", what, got, want)
	}
	return nil
}

// Package writes a seeded folder, or a single file if files is 0, and returns
// its path and its manifest.
func Package(t testing.TB, files int, totalBytes int64, seed uint64) (string, sample.Manifest) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "master")
	if files == 0 {
		Check(t, sample.File(path, totalBytes, seed))
	} else {
		Check(t, sample.Tree(path, files, totalBytes, seed))
	}
	AwaitClosed(t, path)
	return path, Must(sample.Describe(path))(t)
}

// Receive has user receive a delivery into a new folder, and ends the test
// unless what arrives matches want.
func Receive(t testing.TB, user *cluster.User, delivery string, want sample.Manifest, flags ...string) cluster.Transfer {
	t.Helper()
	flags = append([]string{"--timeout", timeout.String()}, flags...)
	got := Must(user.Receive(t.Context(), delivery, t.TempDir(), flags...))(t)
	Check(t, want.Check(got.Path))
	return got
}

// Volunteers writes a file for --volunteers, with those of a cluster's relays that have these numbers.
func Volunteers(t testing.TB, numbers ...int) string {
	t.Helper()
	var list []byte
	for _, n := range numbers {
		list = fmt.Appendf(list, "volunteer-%d\n", n)
	}
	path := filepath.Join(t.TempDir(), "volunteers")
	Check(t, os.WriteFile(path, list, 0o600))
	return path
}
