package hosted

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// InIsolation runs the calling test again in namespaces of its own, with more
// variables in its environment, and reports whether this is that run.
func InIsolation(t testing.TB, env ...string) bool {
	t.Helper()
	if IsIsolated() {
		return true
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	if again.Env = append(os.Environ(), env...); !Isolate(t.Context(), again) {
		t.Skip("namespaces need root")
	}
	out, err := again.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	} else if strings.Contains(string(out), "--- SKIP") {
		t.Skipf("%s", out)
	}
	t.Logf("%s", out)
	return false
}
