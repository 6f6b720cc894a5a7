// Package upgrade has the real program of an earlier release do a network's
// work, and this build take over its folders.
package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
)

// The commits that released each format.
const (
	format1          = "3108eda"
	format2          = "2609d00"
	format2Additions = "da7122e"
	format2Fixes     = "b613c1b"
	format2Versions  = "9f0f77b"
	format2Updates   = "f6dab36"
	format3          = "bb3da490"
)

func TestMain(m *testing.M) {
	defer s3test.StopAll()
	ct.Main(m)
}

var building sync.Mutex

// buildRelease builds baton as it was at commit, once for all tests.
func buildRelease(t *testing.T, commit string) string {
	t.Helper()
	dir := filepath.Join(ct.BuildDir(t), commit)
	program := filepath.Join(dir, "baton")
	building.Lock()
	defer building.Unlock()
	if _, err := os.Stat(program); err == nil {
		return program
	}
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
	ct.Check(t, os.MkdirAll(dir, 0o755))
	run(run("", "git", "rev-parse", "--show-toplevel"), "git", "archive", "--output", filepath.Join(dir, "source.tar"), commit)
	run(dir, "tar", "-xf", "source.tar")
	run(dir, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-w", "-o", program, "./cmd/baton")
	return program
}
