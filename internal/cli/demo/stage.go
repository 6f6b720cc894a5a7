package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"baton/internal/cli/output"
	"baton/internal/home"
)

const (
	// timeout ends a command that is stuck, so that the demo fails rather than hangs.
	timeout = "45s"
	// An interrupted command gets this long to stop what it started.
	stopTime = 15 * time.Second
)

// A stage runs commands in the demo's folder, and tells the story.
type stage struct {
	printer     output.Printer
	binary, dir string
	steps       int
}

func (s *stage) step(format string, args ...any) {
	s.steps++
	s.printer.Notef("\n%d. %s", s.steps, fmt.Sprintf(format, args...))
}

func (s *stage) say(format string, args ...any) { s.printer.Notef("   "+format, args...) }

func (s *stage) home(user string) string { return filepath.Join(s.dir, clusterDir, "users", user) }

// baton shows a command and runs it as user, who is "" for someone with no
// identity. Unless result is nil, it decodes the command's result into it.
func (s *stage) baton(ctx context.Context, user string, result any, args ...string) error {
	s.say("%s$ baton %s", user, strings.Join(args, " "))
	cmd := exec.CommandContext(ctx, s.binary, append(args, "--json", "--timeout", timeout)...)
	var stdout, stderr bytes.Buffer
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, &stdout, &stderr
	cmd.Env = append(os.Environ(), home.Variable+"="+s.home(user), "NO_PROXY=*")
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, stopTime
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("`baton %s` failed: %w\n%s", args[0], err, stderr.String())
	}
	if result == nil {
		return nil
	}
	lines := bytes.TrimSpace(stdout.Bytes())
	return json.Unmarshal(lines[bytes.LastIndexByte(lines, '\n')+1:], result)
}
