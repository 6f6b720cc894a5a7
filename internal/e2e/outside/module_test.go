// Package outside tests baton as those get it who have no checkout: as a Go package in another module, and installed.
package outside

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/long"
)

func TestMain(m *testing.M) { ct.Main(m) }

func checkout(t *testing.T) string { return ct.Must(filepath.Abs("../../.."))(t) }

// run returns what a program prints, and ends the test if it fails.
func run(t *testing.T, dir string, env []string, program string, args ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), env...), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s%s", program, args, err, out, &stderr)
	}
	return string(out)
}

func TestAnotherModuleRunsTheExamples(t *testing.T) {
	long.Only(t)
	t.Parallel()
	root, module, desk := checkout(t), t.TempDir(), t.TempDir()
	for _, file := range []string{"go.mod", "go.sum", "example_test.go", "internal/e2e/outside/testdata/pipeline_test.go"} {
		ct.Check(t, os.WriteFile(filepath.Join(module, filepath.Base(file)), ct.Must(os.ReadFile(filepath.Join(root, file)))(t), 0o644))
	}
	run(t, module, nil, "go", "mod", "edit", "-module=example.org/pipeline", "-require=baton@v0.0.0", "-replace=baton="+root)
	run(t, module, []string{"GOPROXY=off", "GOWORK=off"}, "go", "test", "-c", "-o", "pipeline")

	c := ct.Start(t, cluster.Options{Relays: 4, Users: []string{"alice", "bob"}})
	reel, manifest := ct.Package(t, 5, 3_000_000, 1)
	ct.Check(t, os.Symlink(c.Dir, filepath.Join(desk, "net")))
	ct.Check(t, os.Rename(reel, filepath.Join(desk, "Reel 1")))
	ct.Check(t, os.WriteFile(filepath.Join(desk, "notes.txt"), []byte("for the grade"), 0o644))

	const want = `it is safe to go offline; pass on the link for North Post
there is no such delivery
Final grade is safe, and 0 of 2 have signed
alice sends 6 files
signed for Final
Final grade from alice has 2 entries
Final is delivered to 2 houses
PASS
`
	if got := run(t, desk, nil, filepath.Join(module, "pipeline")); got != want {
		t.Errorf("it printed\n%s\nwant\n%s", got, want)
	}
	ct.Check(t, manifest.Check(filepath.Join(desk, "downloads/Final/Reel 1")))
}
