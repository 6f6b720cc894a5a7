//go:build !unix

package notify

import (
	"context"
	"os"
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

// readerIsGone is false, since no signal ends a program that writes to a closed pipe here.
func readerIsGone(*os.File) bool { return false }

// canStandBy is false, since nothing could read a pipe here for work that outlives this process.
const canStandBy = false

func standBy(_, _ *os.File) (dismiss func()) { return func() {} }
