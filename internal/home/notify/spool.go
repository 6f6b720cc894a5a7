package notify

import (
	"io"
	"os"
	"os/exec"
	"time"
)

const spoolEvery = 100 * time.Millisecond

// spool gives cmd a temporary file for its output, and forwards the file's contents until flush is called. A write to
// a file neither waits for a reader nor fails without one. Processes that cmd leaves running go on writing there,
// unread.
func (s *spout) spool(cmd *exec.Cmd) (flush func()) {
	to, err := os.CreateTemp("", "baton-hook-*.log")
	if err != nil {
		return func() {} // a command must not fail for its log
	}
	remove := func() {
		_ = to.Close()
		_ = os.Remove(to.Name()) // Windows keeps one that a child still has open
	}
	from, err := os.Open(to.Name())
	if err != nil {
		return remove
	}
	cmd.Stdout, cmd.Stderr = to, to
	ended, passed := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(passed)
		defer remove()
		defer from.Close()
		for more := true; more; {
			select {
			case <-ended:
				more = false
			case <-time.After(spoolEvery):
			}
			_, _ = io.Copy(s, struct{ io.Reader }{from})
		}
	}()
	return func() {
		close(ended)
		awaitOutput(passed)
	}
}
