//go:build unix

package e2e

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

func TestUnreadableSourceFailsBeforeAnyUpload(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3})
	dir := ct.Must(os.MkdirTemp("", "baton-unreadable-"))(t)
	defer os.RemoveAll(dir)
	ct.Check(t, os.CopyFS(filepath.Join(dir, "home"), os.DirFS(c.User("alice").Home)))
	ct.Check(t, exec.Command("cp", c.Binary, filepath.Join(dir, "baton")).Run())
	ct.Check(t, sample.Tree(filepath.Join(dir, "reel"), 100, 100_000, 10))
	ct.Check(t, os.WriteFile(filepath.Join(dir, "reel", "locked-frame"), []byte("frame"), 0))
	ct.Check(t, os.Mkdir(filepath.Join(dir, "reel", "locked-folder"), 0))

	send := exec.CommandContext(t.Context(), "./baton", "send", "reel", "--to", "bob")
	send.Dir, send.Env = dir, []string{"BATON_HOME=home"}
	if os.Geteuid() == 0 { // root can read anything, so the command runs without its rights
		const unprivileged = 65534
		send.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivileged, Gid: unprivileged}}
		ct.Check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			return os.Chown(path, unprivileged, unprivileged)
		}))
	}
	said, err := send.CombinedOutput()
	if send.ProcessState.ExitCode() != 5 || !strings.Contains(string(said), "locked-frame") || !strings.Contains(string(said), "locked-folder") {
		t.Errorf("want exit code 5 and both paths, got %v:\n%s", err, said)
	}
	ct.Check(t, ct.Want("the number of deliveries", len(ct.Must(c.User("alice").Sent(t.Context()))(t)), 0))
}
