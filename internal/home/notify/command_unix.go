//go:build unix

package notify

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/system/wait"
)

const (
	// cleanupTime is how long a command gets between SIGTERM and SIGKILL.
	cleanupTime = 5 * time.Second
	lookEvery   = 20 * time.Millisecond
)

// runWhole runs cmd as a process group, which ends with ctx. The group holds a lock on file, which stands for its
// message. If baton is killed, the next run therefore waits for those processes.
func runWhole(ctx context.Context, cmd *exec.Cmd, file string) error {
	if lock, err := os.OpenFile(file, os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		defer func() { _ = os.Remove(file) }()
		defer lock.Close()
		for began := time.Now(); errors.Is(unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) && time.Since(began) < passAfter; {
			if err := wait.Sleep(ctx, signalLag); err != nil {
				return err
			}
		}
		defer func() { _ = unix.Flock(int(lock.Fd()), unix.LOCK_UN) }() // also for a child that is left running
		cmd.ExtraFiles = []*os.File{lock}
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	group := -cmd.Process.Pid
	_ = unix.Kill(group, unix.SIGTERM)
	for began := time.Now(); unix.Kill(group, 0) == nil; time.Sleep(lookEvery) {
		if time.Since(began) > cleanupTime {
			_ = unix.Kill(group, unix.SIGKILL)
			break
		}
	}
	return context.Cause(ctx) // a script that cleans up may exit with 0
}

// readerIsGone reports whether a write to a pipe or a socket would raise SIGPIPE.
func readerIsGone(file *os.File) bool {
	state := []unix.PollFd{{Fd: int32(file.Fd()), Events: unix.POLLOUT}}
	_, err := unix.Poll(state, 0)
	return err == nil && state[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
}

const canStandBy = true

// standBy starts a process that goes on reading a pipe after this process has ended, so that no writer gets SIGPIPE.
// It copies the text to the file to, which may be nil. Call dismiss to end it, once the pipe has ended.
func standBy(pipe, to *os.File) (dismiss func()) {
	cue, alive, err := os.Pipe()
	if err != nil {
		return func() {}
	}
	defer cue.Close()
	cmd := exec.Command("/bin/sh", "-c", "read -r _ <&3; cat; exec cat >/dev/null") //nolint:noctx // it is to outlive this process
	cmd.Stdin, cmd.ExtraFiles, cmd.SysProcAttr = pipe, []*os.File{cue}, &syscall.SysProcAttr{Setpgid: true}
	if to != nil {
		cmd.Stdout = to
	}
	_ = cmd.Start() // without it, only work that outlives this process suffers
	return func() {
		_ = alive.Close()
		_ = cmd.Wait()
	}
}
