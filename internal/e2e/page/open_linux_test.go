package page

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

func TestThePageOpensInTheDefaultBrowserWithoutAHome(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	ct.Check(t, os.WriteFile(filepath.Join(dir, "xdg-open"), []byte("#!/bin/sh\necho \"$1\" >opened\n"), 0o700))
	ct.AwaitClosed(t, dir)
	cmd := exec.CommandContext(t.Context(), ct.Binary(t), "ui", "--open")
	cmd.Dir, cmd.Env = dir, []string{"PATH=" + dir, "TMPDIR=" + dir, "BATON_HOME=" + filepath.Join(dir, "home")}
	printed := ct.Must(os.Create(filepath.Join(dir, "printed")))(t)
	defer printed.Close()
	cmd.Stdout = printed
	ct.Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
	ct.Eventually(t, stepTimeout, func() error {
		opened, _ := os.ReadFile(filepath.Join(dir, "opened"))
		if !strings.Contains(string(opened), "://") {
			return os.ErrNotExist
		}
		return ct.Want("the address", string(opened), string(ct.Must(os.ReadFile(printed.Name()))(t)))
	})
}
