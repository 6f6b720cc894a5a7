//go:build unix

package notify

import (
	"bufio"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Windows spools. The code is the same everywhere.
func TestASpooledCommandWaitsForNoReader(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	program, spools := filepath.Join(t.TempDir(), "hook"), t.TempDir()
	t.Setenv("TMPDIR", spools)
	must(os.WriteFile(program, []byte("#!/bin/sh\necho begun\ntest -f /dev/stderr && head -c 2000000 /dev/zero >&2\n"), 0o700))
	unread, output, err := os.Pipe()
	must(err)
	defer output.Close()
	defer unread.Close()
	hook := command{program, newSpout(output)}
	hook.output.spools = true
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(hook.Tell(ctx, Message{}))
	if line, err := bufio.NewReader(unread).ReadString('\n'); line != "begun\n" {
		t.Errorf("its output begins with %q: %v", line, err)
	}
	for left, _ := os.ReadDir(spools); len(left) > 0; left, _ = os.ReadDir(spools) {
		must(ctx.Err())
		time.Sleep(spoolEvery)
	}
}
