package progress

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// The test runs again in a process that is stopped for most of the time, and that excuses every moment.
func TestAStarvedProgramKeepsItsDeadline(t *testing.T) {
	const variable = "BATON_TEST_STARVED"
	if os.Getenv(variable) != "" {
		tracker, began := New(nil), time.Now()
		ctx, cancel := tracker.Deadline(t.Context(), 2*time.Second, 0)
		defer cancel()
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if tracker.Excuse(began, time.Hour); time.Since(began) > 30*time.Second {
				t.Fatal("the time in which it could not run is excused without end")
			}
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"=1")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		for child.Process.Signal(syscall.SIGSTOP) == nil {
			time.Sleep(500 * time.Millisecond)
			_ = child.Process.Signal(syscall.SIGCONT)
			time.Sleep(30 * time.Millisecond)
		}
	}()
	if err := child.Wait(); err != nil {
		t.Error("the deadline never came:", err)
	}
}
