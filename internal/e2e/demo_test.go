package e2e

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestDemoPassesAnywhereAndLeavesNothing(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	user, checkClean := demoUser(t)
	proxy := httptest.NewServer(new(connectProxy)) // it refuses everyone
	defer proxy.Close()
	user.Env = append(user.Env, "HTTPS_PROXY="+proxy.URL, "NO_PROXY=a.invalid")
	proven := ct.Must(cluster.Last[cluster.Status](user.JSON(t.Context(), "demo")))(t)
	ct.Check(t, ct.Want("the proven state", proven.State, "delivered"))
	checkClean()
}

func TestInterruptedDemoLeavesNothing(t *testing.T) {
	t.Parallel()
	for _, moment := range []string{"baton dev up", "baton send"} {
		t.Run(moment, func(t *testing.T) {
			user, checkClean := demoUser(t)
			demo := user.Start(t.Context(), "demo")
			for !strings.Contains(demo.Stderr(), moment) {
				select {
				case <-demo.Done():
					t.Fatalf("the demo ended early: %+v", demo.Wait())
				case <-time.After(10 * time.Millisecond):
				}
			}
			ct.Check(t, demo.Signal(os.Interrupt))
			ct.Fails(t, demo.Wait(), 130)
			checkClean()
		})
	}
}

// demoUser works outside the checkout, with no Go tool, and has one folder as
// its home, its working directory and its temporary folder.
func demoUser(t *testing.T) (user *cluster.User, checkClean func()) {
	binary := ct.Binary(t)
	ct.Reserve(t, 13)
	dir := t.TempDir()
	user = &cluster.User{Binary: binary, Home: dir, Dir: dir, Env: []string{"TMPDIR=" + dir, "HOME=" + dir, "PATH="}}
	return user, func() {
		if left := ct.Must(os.ReadDir(dir))(t); len(left) > 0 {
			t.Errorf("the demo left %v", left)
		}
		for _, path := range ct.Must(filepath.Glob("/proc/[0-9]*/cmdline"))(t) {
			if line, err := os.ReadFile(path); err == nil && strings.Contains(string(line), dir) {
				t.Errorf("the demo left the process %q", line)
			}
		}
	}
}
