package output

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
)

const (
	queuedLines = 4096
	// flushTime is how long a command that ends waits for its log to be read.
	flushTime = time.Second
)

// NeverBlock is for a command that runs unattended. After the call, a standard error that nobody reads delays neither
// the command's work nor its exit. Once standard error is read again, lost is called with the number of dropped
// lines.
func NeverBlock(cmd *cobra.Command, lost func(lines int64)) {
	cmd.Root().SetErr(newLogQueue(cmd.ErrOrStderr(), lost))
}

// Unattended returns cmd's printer. It first calls [NeverBlock], unless the command runs on a terminal.
func Unattended(cmd *cobra.Command) Printer {
	if !For(cmd).onTerminal() {
		NeverBlock(cmd, func(lines int64) {
			For(cmd).Warn(fmt.Sprint("the log was not read, and ", lines, " lines were dropped"))
		})
	}
	return For(cmd)
}

// Flush is called before the process exits, for the lines that [NeverBlock] still holds.
func Flush(root *cobra.Command) {
	if q, queued := root.ErrOrStderr().(*logQueue); queued {
		q.close()
	}
}

// A logQueue writes lines in the background. While it is full, it drops them.
type logQueue struct {
	lines   chan []byte // nil ends it
	written chan struct{}
	dropped atomic.Int64
}

func newLogQueue(to io.Writer, lost func(lines int64)) *logQueue {
	q := &logQueue{lines: make(chan []byte, queuedLines), written: make(chan struct{})}
	go func() {
		defer close(q.written)
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = to.Write(line) // there is nowhere to tell of a failure
			if len(q.lines) == 0 && q.dropped.Load() > 0 {
				lost(q.dropped.Swap(0))
			}
		}
	}()
	return q
}

// Write never blocks.
func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- append([]byte{}, line...):
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}

// close returns once all that is queued is written, or after flushTime.
func (q *logQueue) close() {
	late := time.After(flushTime)
	select {
	case q.lines <- nil:
	case <-late:
		return
	}
	select {
	case <-q.written:
	case <-late:
	}
}
