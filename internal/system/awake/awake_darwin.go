package awake

import (
	"context"
	"os"
	"os/exec"
	"strconv"
)

// hold runs the system's own tool, since the call that it makes needs cgo. With -w it ends if baton is killed.
func hold() func() {
	ctx, cancel := context.WithCancel(context.Background())
	tool := exec.CommandContext(ctx, "/usr/bin/caffeinate", "-i", "-w", strconv.Itoa(os.Getpid()))
	if tool.Start() != nil {
		return cancel
	}
	return func() {
		cancel()
		_ = tool.Wait()
	}
}
