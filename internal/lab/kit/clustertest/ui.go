package clustertest

import (
	"bufio"
	"os"
	"os/exec"
	"slices"
	"testing"

	"baton/internal/lab/cluster"
)

// A UI is a running `baton ui`.
type UI struct {
	cmd   *exec.Cmd
	links *bufio.Scanner
}

// StartUI runs user's `baton ui` until the test ends.
func StartUI(t testing.TB, user *cluster.User) *UI {
	t.Helper()
	line := slices.Concat(user.Prefix, []string{user.Binary, "ui"})
	u := &UI{cmd: exec.CommandContext(t.Context(), line[0], line[1:]...)}
	u.cmd.Env = append(os.Environ(), "BATON_HOME="+user.Home, "HOME="+t.TempDir())
	u.cmd.Env = append(u.cmd.Env, user.Env...)
	u.links = bufio.NewScanner(Must(u.cmd.StdoutPipe())(t))
	Check(t, u.cmd.Start())
	t.Cleanup(u.Kill)
	return u
}

// Link returns the next link that the command prints.
func (u *UI) Link(t testing.TB) string {
	t.Helper()
	if !u.links.Scan() {
		t.Fatal("baton ui printed no link")
	}
	return u.links.Text()
}

// PID returns the command's process id.
func (u *UI) PID() int { return u.cmd.Process.Pid }

// Kill ends the command as a crash would.
func (u *UI) Kill() {
	_ = u.cmd.Process.Kill()
	_ = u.cmd.Wait()
}
