// Package console lets a test type command lines at a network in fake time.
//
// A line begins with who runs it: a user, "operator", or a node, on whose machine it then runs.
// Any other name is a newcomer with an empty home. In the rest of the line, "./name" is a path in
// the test's folder, "$net" is the network's folder, and "$relay-0" is that node's.
// A line may be given in parts, and is split at every space.
package console

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A Console is a network, and a folder in which its users work.
type Console struct {
	*cluster.Cluster
	*testing.T
	folder string
}

// Play runs test on a new network in fake time, beside other tests.
func Play(t *testing.T, options cluster.Options, test func(Console)) {
	t.Helper()
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) { test(Console{ct.Start(t, options), t, t.TempDir()}) })
}

// Case runs test on the same network, in a new folder. Fake time allows no subtests, so it only logs the name.
func (c Console) Case(name string, test func(Console)) {
	c.Helper()
	c.Log("case:", name)
	test(Console{c.Cluster, c.T, c.TempDir()})
}

// Path returns the path of a name in the test's folder, or of one that begins with "$net" or a node.
func (c Console) Path(name string) string {
	if rest, is := strings.CutPrefix(name, "$"); is {
		return filepath.Join(c.Dir, strings.TrimPrefix(rest, "net"))
	}
	return filepath.Join(c.folder, name)
}

// Glob returns the paths in the test's folder that match pattern.
func (c Console) Glob(pattern string) []string { return ct.Must(filepath.Glob(c.Path(pattern)))(c) }

// Write makes a file of random bytes in the test's folder.
func (c Console) Write(name string, bytes int) {
	c.Helper()
	data := make([]byte, bytes)
	ct.Must(rand.Read(data))(c)
	ct.Check(c, os.MkdirAll(filepath.Dir(c.Path(name)), 0o700))
	ct.Check(c, os.WriteFile(c.Path(name), data, 0o600))
	ct.AwaitClosed(c, c.Path(name))
}

// Read returns a file of the test's folder.
func (c Console) Read(name string) string {
	c.Helper()
	return string(ct.Must(os.ReadFile(c.Path(name)))(c))
}

// Who returns whoever runs the lines that begin with name.
func (c Console) Who(name string) *cluster.User {
	if name == "operator" {
		return c.Operator()
	}
	if _, err := os.Stat(filepath.Join(c.Dir, "users", name)); err == nil {
		return c.User(name)
	}
	user := &cluster.User{Binary: c.Binary, Home: c.Path("homes/" + name)}
	if node := c.Node(name); node != nil {
		user.Host = node.Host
	}
	return user
}

// Start runs a line in the background. The test's end kills it.
func (c Console) Start(line ...string) *cluster.Process {
	words := strings.Fields(strings.Join(line, " "))
	for i, word := range words {
		if strings.HasPrefix(word, "./") || strings.HasPrefix(word, "$") {
			words[i] = c.Path(word)
		}
	}
	running := c.Who(words[0]).Start(c.Context(), words[1:]...)
	c.Cleanup(func() { running.Kill() })
	return running
}

// Finish returns a command's result. It ends the test if the command runs on for longer than limit.
func (c Console) Finish(running *cluster.Process, limit time.Duration) cluster.Result {
	c.Helper()
	select {
	case <-running.Done():
	case <-time.After(limit):
		c.Fatalf("a command still ran after %s: %v", limit, running.Kill().Err())
	}
	return running.Wait()
}

// Try runs a line that may fail, and must end within ten minutes.
func (c Console) Try(line ...string) cluster.Result {
	c.Helper()
	return c.Finish(c.Start(line...), 10*time.Minute)
}

// Do runs a line that must succeed, and returns its standard output.
func (c Console) Do(line ...string) string {
	c.Helper()
	run := c.Try(line...)
	ct.Check(c, run.Err())
	return strings.TrimSpace(run.Stdout)
}

// Last runs a line with --json, and returns its result. It must succeed.
func Last[T any](c Console, line ...string) T {
	c.Helper()
	return ct.Must(cluster.Last[T](c.Try(strings.Join(line, " "), "--json")))(c)
}

// Lines is [Last] for a command that prints a list.
func Lines[T any](c Console, line ...string) []T {
	c.Helper()
	return ct.Must(cluster.Lines[T](c.Try(strings.Join(line, " "), "--json")))(c)
}

// Send has alice write a file and send it, and returns the id of the delivery, which is safe.
func (c Console) Send(name string, bytes int, flags ...string) string {
	c.Helper()
	c.Write(name, bytes)
	sent := Last[struct {
		Delivery string
		Safe     bool
	}](c, "alice send ./"+name, "--timeout 60s", strings.Join(flags, " "))
	Equal(c, "whether the delivery is safe", sent.Safe, true)
	return sent.Delivery
}

// Receives has a user receive a delivery into a new folder, and ends the test unless it is the file of that name.
func (c Console) Receives(who, delivery, name string) {
	c.Helper()
	got := Last[cluster.Transfer](c, who, "receive", delivery, "--timeout 30s --out ./"+rand.Text())
	Equal(c, "whether "+who+" got "+name, string(ct.Must(os.ReadFile(got.Path))(c)) == c.Read(name), true)
}

// Status returns what `baton status` tells a user.
func (c Console) Status(who, delivery string) baton.Status {
	c.Helper()
	return Last[baton.Status](c, who, "status", delivery)
}

// Custody returns what `baton custody` tells a user.
func (c Console) Custody(who, delivery string) baton.Custody {
	c.Helper()
	return Last[baton.Custody](c, who, "custody", delivery)
}

// A Network is a part of the result of `baton network status`.
type Network struct {
	Epoch     int
	RecordsUp int `json:"records_up"`
	RelaysUp  int `json:"relays_up"`
	Lost      int `json:"lost_deliveries"`
	Unknown   int `json:"unknown_deliveries"`
}

// Network returns what the operator sees.
func (c Console) Network() Network {
	c.Helper()
	return Last[Network](c, "operator network status --dir $net")
}

// AwaitRecords waits until every record node serves in an epoch.
func (c Console) AwaitRecords(epoch int) {
	c.Helper()
	c.Await("every record node serves", time.Minute, func() bool {
		seen, err := cluster.Last[Network](c.Try("operator network status --dir $record-0 --json"))
		return err == nil && seen.Epoch == epoch && seen.RecordsUp == len(c.Records())
	})
}

// Await ends the test unless something comes to hold within limit.
func (c Console) Await(what string, limit time.Duration, holds func() bool) {
	c.Helper()
	ct.Eventually(c, limit, func() error { return ct.Want("whether "+what, holds(), true) })
}

// Kill ends nodes as a crash would.
func (c Console) Kill(nodes ...*cluster.Node) {
	c.Helper()
	for _, node := range nodes {
		ct.Check(c, node.Kill())
	}
}

// Shut asks nodes to stop, and waits until they have.
func (c Console) Shut(nodes ...*cluster.Node) {
	c.Helper()
	for _, node := range nodes {
		ct.Check(c, node.Signal(os.Interrupt))
		c.Await(node.Name+" has stopped", time.Minute, func() bool { return !node.Alive() })
	}
}

// Restart starts nodes, and first kills those that run.
func (c Console) Restart(nodes ...*cluster.Node) {
	c.Helper()
	for _, node := range nodes {
		ct.Check(c, node.Restart(c.Context()))
	}
}

// Set kills a relay, changes its settings, and starts it again.
func (c Console) Set(relay *cluster.Node, flags ...string) {
	c.Helper()
	c.Kill(relay)
	c.Do("operator relay set --dir", relay.Dir, strings.Join(flags, " "))
	c.Restart(relay)
}

// Says ends the test unless text has the phrase.
func (c Console) Says(text, phrase string) {
	c.Helper()
	if !strings.Contains(text, phrase) {
		c.Fatalf("want %q in:\n%s", phrase, text)
	}
}

// Omits ends the test if text has the phrase.
func (c Console) Omits(text, phrase string) {
	c.Helper()
	if strings.Contains(text, phrase) {
		c.Fatalf("want no %q in:\n%s", phrase, text)
	}
}

// Equal ends the test unless got is want.
func Equal[T comparable](c Console, what string, got, want T) {
	c.Helper()
	ct.Check(c, ct.Want(what, got, want))
}
