// Package page tests `baton ui` in a real browser, and `baton report`, against
// clusters of real processes.
package page

import (
	"bufio"
	"os"
	"os/exec"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A ui is a running `baton ui`.
type ui struct {
	cmd   *exec.Cmd
	links *bufio.Scanner
}

func startUI(t testing.TB, user *cluster.User) *ui {
	t.Helper()
	u := &ui{cmd: exec.Command(user.Binary, "ui")}
	u.cmd.Env = append(os.Environ(), "BATON_HOME="+user.Home, "HOME="+t.TempDir())
	u.links = bufio.NewScanner(ct.Must(u.cmd.StdoutPipe())(t))
	ct.Check(t, u.cmd.Start())
	t.Cleanup(u.kill)
	return u
}

// link returns the next link that the command prints.
func (u *ui) link(t testing.TB) string {
	t.Helper()
	if !u.links.Scan() {
		t.Fatal("baton ui printed no link")
	}
	return u.links.Text()
}

func (u *ui) kill() {
	_ = u.cmd.Process.Kill()
	_ = u.cmd.Wait()
}
