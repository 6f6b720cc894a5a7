package notify

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"baton/internal/core/fault"
	"baton/internal/system/wait"
)

const (
	signalLag = 250 * time.Millisecond
	// exitTempFail is the exit code with which a command asks for another try.
	exitTempFail = int(fault.Later)
	// outputLag is how long, after a command has exited, baton waits for the output of a child that it left running.
	outputLag = time.Second
)

type command struct {
	path   string
	output *spout
}

// Command returns a hook that runs program with no arguments and no shell. It
// gets a message's body on standard input, and its variables.
func Command(program string, output io.Writer) (Hook, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return nil, fault.WithHint(fault.Usage.Wrap(err), "name one program or script, such as ./ingest.sh: it gets no arguments, and no shell reads the name")
	}
	return command{path, newSpout(output)}, nil
}

func (command) Kind() string { return "command" }

func (c command) Tell(ctx context.Context, m Message) error {
	cmd := exec.Command(c.path) //nolint:noctx // runWhole ends it, with all that it has started
	cmd.Stdin, cmd.Env, cmd.WaitDelay = bytes.NewReader(m.Body), os.Environ(), outputLag
	for _, variable := range m.Env {
		cmd.Env = append(cmd.Env, string(variable))
	}
	flush, err := c.output.attach(cmd)
	if err != nil {
		return fault.Later.Wrap(err)
	}
	err = runWhole(ctx, cmd, m.lock)
	if flush(); err == nil || errors.Is(err, exec.ErrWaitDelay) { // it succeeded, and left a child running
		return nil
	} else if cmd.ProcessState.ExitCode() == exitTempFail || lacksMeans(err) {
		return fault.Later.Wrap(err)
	}
	// A service manager signals the command too, and the command may end first. If ctx ends soon after, the command
	// has not failed.
	_ = wait.Sleep(ctx, signalLag)
	return Retryable(err)
}

// lacksMeans reports whether a command could not be started for lack of files, memory or processes. That does not
// count as the command's failure, and later events wait.
func lacksMeans(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EMFILE || errno == syscall.ENFILE || errno == syscall.ENOMEM || errno == syscall.EAGAIN
}
