// Package upgrade has the real program of an earlier release do a network's
// work, and this build take over its folders.
package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

// format1 is the last commit that wrote format 1.
const format1 = "3108eda"

func TestMain(m *testing.M) { ct.Main(m) }

// buildRelease builds baton as it was at commit.
func buildRelease(t *testing.T, commit string) string {
	t.Helper()
	ct.Binary(t) // it skips a long test in the quick run
	run := func(dir string, line ...string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), line[0], line[1:]...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", line, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		if os.Getenv("CI") == "true" {
			t.Fatalf("commit %s is missing (%v): CI needs a full clone", commit, err)
		}
		t.Skipf("it needs git, and a clone that has commit %s", commit)
	}
	dir := t.TempDir()
	run(run("", "git", "rev-parse", "--show-toplevel"), "git", "archive", "--output", filepath.Join(dir, "source.tar"), commit)
	run(dir, "tar", "-xf", "source.tar")
	run(dir, "go", "build", "-buildvcs=false", "-o", "baton", "./cmd/baton")
	return filepath.Join(dir, "baton")
}
