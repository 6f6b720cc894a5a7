// Package wine runs Windows builds in tests, under Debian's Wine.
package wine

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

const compiler = "x86_64-w64-mingw32-gcc"

// processPrng is a call that Go's runtime needs, and that Wine 8 lacks.
const processPrng = `#include <windows.h>
BOOLEAN NTAPI SystemFunction036(PVOID, ULONG);
__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE p, SIZE_T n) { return SystemFunction036(p, (ULONG)n); }
`

// A Computer is a fresh Windows that lasts until its test ends.
type Computer struct {
	dir string
	env []string
}

// Start makes a computer, which takes up to 1 GB of temporary space.
func Start(t testing.TB) *Computer {
	t.Helper()
	ct.NeedPrograms(t, "wine", "wineserver", compiler)
	c := &Computer{dir: t.TempDir()}
	c.env = []string{
		"WINEPREFIX=" + c.dir, "WINEDEBUG=-all", "WINEDLLOVERRIDES=mscoree,mshtml,winemenubuilder.exe=",
		"DISPLAY=", "LC_ALL=C.UTF-8", // by which Wine encodes the files' names
	}
	// The server stays between commands, and so do the services that it starts. They keep
	// the output of the first command open, so that must not be a pipe that someone waits for.
	log := ct.Must(os.Create(filepath.Join(c.dir, "boot.log")))(t)
	defer log.Close()
	t.Cleanup(func() {
		_ = c.command(context.Background(), "wineserver", "--kill").Run() // it may never have started
		ct.Check(t, c.command(context.Background(), "wineserver", "--wait").Run())
	})
	for _, cmd := range []*exec.Cmd{c.command(t.Context(), "wineserver", "--persistent"), c.command(t.Context(), "wine", "wineboot", "--init")} {
		cmd.Stdout, cmd.Stderr = log, log
		cmd.Env = append(cmd.Env, "HOME="+c.dir) // or Wine would link its Documents and Downloads to the tester's
		if err := cmd.Run(); err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, ct.Must(os.ReadFile(log.Name()))(t))
		}
	}
	compile := exec.CommandContext(t.Context(), compiler, "-shared", "-xc", "-", "-o", c.Outside(`C:\windows\system32\bcryptprimitives.dll`), "-ladvapi32")
	compile.Stdin = strings.NewReader(processPrng)
	output(t, compile)
	c.writeOverlay(t)
	return c
}

func output(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", cmd, err, out, &stderr)
	}
	return strings.TrimSpace(string(out))
}

func (c *Computer) overlay() string { return filepath.Join(c.dir, "overlay.json") }

// writeOverlay makes builds delete files as Go does on an older Windows, since Wine 8 refuses the newer way.
func (c *Computer) writeOverlay(t testing.TB) {
	original := filepath.Join(output(t, exec.CommandContext(t.Context(), "go", "env", "GOROOT")), "src/internal/syscall/windows/at_windows.go")
	before, after, found := bytes.Cut(ct.Must(os.ReadFile(original))(t), []byte("var TestDeleteatFallback bool"))
	if !found {
		t.Fatal("this version of Go has no TestDeleteatFallback in", original)
	}
	changed := filepath.Join(c.dir, "at_windows.txt")
	ct.Check(t, os.WriteFile(changed, bytes.Join([][]byte{before, after}, []byte("var TestDeleteatFallback = true")), 0o600))
	ct.Check(t, os.WriteFile(c.overlay(), ct.Must(json.Marshal(map[string]map[string]string{"Replace": {original: changed}}))(t), 0o600))
}

func (c *Computer) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = append(os.Environ(), c.env...)
	return cmd
}

// Go runs `go build` or `go test` for the computer, and returns what that prints.
func (c *Computer) Go(t testing.TB, verb string, args ...string) string {
	t.Helper()
	cmd := c.command(t.Context(), "go", append([]string{verb, "-overlay", c.overlay()}, args...)...)
	cmd.Env = append(cmd.Env, "GOOS=windows", "GOARCH=amd64", "CGO_ENABLED=0")
	return output(t, cmd)
}

// Outside returns where this system has a path on the drive C.
func (c *Computer) Outside(path string) string {
	return filepath.Join(c.dir, "drive_c", strings.ReplaceAll(strings.TrimPrefix(path, `C:`), `\`, "/"))
}

// Install builds baton.exe, and returns a user of it whose home is in the default place.
func (c *Computer) Install(t testing.TB) *cluster.User {
	t.Helper()
	const program = `C:\baton.exe`
	c.Go(t, "build", "-o", c.Outside(program), "baton/cmd/baton")
	return &cluster.User{Prefix: []string{"wine"}, Binary: program, Env: c.env, Dir: c.Outside(`C:\`)}
}
