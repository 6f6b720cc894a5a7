package notify

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"
)

// A spout takes the output of commands. Writing that output must neither kill a command nor block it.
type spout struct {
	to     io.Writer // or nil
	file   *os.File  // the same writer, if it is a file
	spools bool      // it gives commands a file in place of a pipe

	mu      sync.Mutex
	written chan struct{} // closed once the last write has returned
}

func newSpout(to io.Writer) *spout {
	s := &spout{to: to, spools: !canStandBy, written: make(chan struct{})}
	s.file, _ = to.(*os.File)
	close(s.written)
	return s
}

// Write never fails, and drops what comes while the reader has stalled.
func (s *spout) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.written:
	default:
		return len(data), nil
	}
	written, kept := make(chan struct{}), bytes.Clone(data)
	s.written = written
	go func() {
		defer close(written)
		if s.file == nil || !readerIsGone(s.file) {
			_, _ = s.to.Write(kept)
		}
	}()
	awaitOutput(written)
	return len(data), nil
}

func awaitOutput(passed <-chan struct{}) {
	select {
	case <-passed:
	case <-time.After(outputLag):
	}
}

// needsPipe reports whether a write to file waits for another program.
func needsPipe(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}

// attach sets cmd's output. If a write to the destination may block on a reader, cmd gets a spool file or a pipe. The
// pipe is read to its end, even if a process that cmd leaves running outlives this process.
func (s *spout) attach(cmd *exec.Cmd) (flush func(), _ error) {
	if s.to == nil || s.file != nil && readerIsGone(s.file) {
		return func() {}, nil
	}
	if s.file != nil && !needsPipe(s.file) {
		cmd.Stdout, cmd.Stderr = s.file, s.file
		return func() {}, nil
	}
	if s.spools {
		return s.spool(cmd), nil
	}
	from, to, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	cmd.Stdout, cmd.Stderr = to, to
	dismiss, passed := standBy(from, s.file), make(chan struct{})
	go func() {
		defer dismiss()
		defer close(passed)
		defer from.Close()
		_, _ = io.Copy(s, struct{ io.Reader }{from})
	}()
	return func() {
		_ = to.Close()
		awaitOutput(passed)
	}, nil
}
