//go:build !unix

package notify

import (
	"context"
	"os/exec"
)

// runWhole runs cmd, and kills it when ctx ends.
func runWhole(ctx context.Context, cmd *exec.Cmd, _ string) error {
	if err := cmd.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	return cmd.Wait()
}
