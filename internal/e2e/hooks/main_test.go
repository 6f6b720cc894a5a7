// Package hooks tests what watches and waits tell their hooks. A hook that is a program needs real
// processes, and the other tests run in fake time.
package hooks

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A desk is a network on which Alice sends, and a folder in which its users work.
type desk struct {
	*cluster.Cluster
	t                 *testing.T
	dir               string
	alice, bob, carol *cluster.User
}

func newDesk(t *testing.T) desk {
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}})
	return desk{c, t, t.TempDir(), c.User("alice"), c.User("bob"), c.User("carol")}
}

func (d desk) path(name string) string { return filepath.Join(d.dir, name) }

// send makes a new delivery of one file, and returns its id.
func (d desk) send(bytes int64, flags ...string) string {
	d.t.Helper()
	path, _ := ct.Package(d.t, 0, bytes, 1)
	return ct.Must(cluster.Last[cluster.Transfer](d.alice.JSON(d.t.Context(), append([]string{"send", path}, flags...)...)))(d.t).Delivery
}

// do runs a command that must succeed.
func (d desk) do(user *cluster.User, args ...string) {
	d.t.Helper()
	ct.Check(d.t, user.Run(d.t.Context(), args...).Err())
}

func (d desk) receive(user *cluster.User, id string) {
	d.t.Helper()
	d.do(user, "receive", id, "--out", d.t.TempDir(), "--timeout", "2m")
}

// watch returns the arguments of a watch for Alice's deliveries.
func (d desk) watch(flags ...string) []string {
	return append([]string{"watch", "--from", "alice", "--out", d.path("in")}, flags...)
}

// script writes a shell script that runs in the desk's folder, and returns its path.
func (d desk) script(name, text string) string {
	d.t.Helper()
	ct.Check(d.t, os.MkdirAll(filepath.Dir(d.path(name)), 0o700))
	// A shell writes it. If this process did, a fork by another test could keep it open for writing, and so from running.
	write := exec.Command("sh", "-c", `cat >"$0" && chmod +x "$0"`, d.path(name))
	write.Stdin = strings.NewReader("#!/bin/sh\ncd '" + d.dir + "'\n" + text + "\n")
	ct.Check(d.t, write.Run())
	return d.path(name)
}

func (d desk) touch(name string) { ct.Check(d.t, os.WriteFile(d.path(name), nil, 0o600)) }

// lines returns those of a file, which may be absent.
func (d desk) lines(name string) (lines []string) {
	text, _ := os.ReadFile(d.path(name))
	for line := range strings.Lines(string(text)) {
		lines = append(lines, strings.TrimSpace(line))
	}
	return lines
}

// await waits until a file has a line.
func (d desk) await(name, line string) {
	d.t.Helper()
	ct.Eventually(d.t, 2*time.Minute, func() error { return has(d.lines(name), line) })
}

func has[T comparable](told []T, want T) error {
	return ct.Want(fmt.Sprintf("whether %v has %v", told, want), slices.Contains(told, want), true)
}

func endsWith[T comparable](told []T, want T) error {
	return ct.Want(fmt.Sprintf("whether %v ends with %v", told, want), len(told) > 0 && told[len(told)-1] == want, true)
}

func count(told []string, event string) int {
	return len(slices.DeleteFunc(slices.Clone(told), func(line string) bool { return line != event }))
}
