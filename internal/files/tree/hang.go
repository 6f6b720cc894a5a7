package tree

import (
	"context"
	"fmt"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// stopTime is how long a transfer gets to clean up once it is told to stop.
const stopTime = 3 * time.Second

// Abandonable runs work, a transfer of the files at path that should end with ctx, and returns its result. Nothing
// can end a system call on a share that has stopped answering. So if work outlasts ctx, it is left behind with its
// locks, and the user is told.
func Abandonable[T any](ctx context.Context, tracker *progress.Tracker, path string, work func() (T, error)) (none T, _ error) {
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = work()
	}()
	_ = wait.Until(ctx, done) // either way, the next wait decides
	select {
	case <-done:
		return result, err
	case <-time.After(stopTime):
	}
	silent := "the files at " + printable.Text(path) + " do not answer"
	tracker.Warn(silent + "; the system may keep this program from ending until they do")
	return none, fault.WithHint(fmt.Errorf("%w: %s", context.Cause(ctx), silent), "check their drive or share, and run the same command again")
}
