package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"baton/internal/lab/kit/memnet"
)

// A User runs baton with one home. Copy it to change Dir, Env or Prefix for some
// commands only.
type User struct {
	ID, Home string
	Binary   string
	Dir      string   // the working directory; "" is this process's
	Env      []string // added to this process's environment
	Prefix   []string // a command that wraps baton, such as prlimit with its flags

	Host   *memnet.Host // the user's machine, if Binary is [InProcess]
	runner *Runner      // set if it may run `baton dev` in this process
}

// A process is a running baton: one of the system's, or an [embedded] one.
type process interface {
	Signal(os.Signal) error
	PID() int
	running() bool
}

// A systemProcess is a handle. A bare pid may pass to a stranger once the process has ended.
type systemProcess struct{ *os.Process }

func (p systemProcess) PID() int { return p.Pid }

func (p systemProcess) running() bool {
	return !errors.Is(p.Signal(syscall.Signal(0)), os.ErrProcessDone) && running(p.Pid)
}

// Usage is what a process has cost.
type Usage struct {
	CPU       time.Duration // user and system
	PeakBytes int64         // resident memory; 0 except on Linux
}

// A Result is how a command ended.
type Result struct {
	Args           []string
	Code           int // -1 if it was killed or never started
	Stdout, Stderr string
	Wall           time.Duration
	Usage
}

// Err returns nil if the command exited with 0, and else an [*ExitError].
func (r Result) Err() error {
	if r.Code == 0 {
		return nil
	}
	return &ExitError{r}
}

// An ExitError is a command that did not exit with 0.
type ExitError struct{ Result }

func (e *ExitError) Error() string {
	const shownBytes = 3000
	return fmt.Sprintf("baton %.300s: exit code %d after %s\n%s",
		strings.Join(e.Args, " "), e.Code, e.Wall.Round(time.Millisecond), e.Stderr[max(0, len(e.Stderr)-shownBytes):])
}

// Lines decodes every line of a successful command that ran with --json.
func Lines[T any](r Result) ([]T, error) {
	if err := r.Err(); err != nil {
		return nil, err
	}
	var values []T
	for line := range strings.Lines(r.Stdout) {
		var value T
		if err := json.Unmarshal([]byte(line), &value); err != nil {
			return nil, fmt.Errorf("baton %s wrote %.200q: %w", r.Args[0], line, err)
		}
		values = append(values, value)
	}
	return values, nil
}

// Last decodes the result of a successful command that ran with --json.
func Last[T any](r Result) (T, error) {
	values, err := Lines[T](r)
	if len(values) > 0 {
		return values[len(values)-1], nil
	}
	if err == nil {
		err = fmt.Errorf("baton %s wrote no result", r.Args[0])
	}
	return *new(T), err
}

// A Process is a command that may still run.
type Process struct {
	process process // nil if it never started
	stderr  lockedBuffer
	done    chan struct{}
	result  Result
}

// Run runs baton with args to its end. It is killed if ctx ends.
func (u *User) Run(ctx context.Context, args ...string) Result { return u.Start(ctx, args...).Wait() }

// Start is [User.Run] in the background. A failure to start shows in the result.
func (u *User) Start(ctx context.Context, args ...string) *Process {
	if u.Binary == InProcess {
		return u.startInProcess(ctx, args)
	}
	line := append(append(append([]string{}, u.Prefix...), u.Binary), args...)
	p, cmd := &Process{done: make(chan struct{})}, exec.CommandContext(ctx, line[0], line[1:]...)
	var stdout bytes.Buffer
	cmd.Dir = u.Dir
	cmd.Env = append(append(os.Environ(), "BATON_HOME="+u.Home), u.Env...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &stdout, &p.stderr, dieWithParent()
	started := time.Now()
	if err := cmd.Start(); err != nil {
		return p.neverStarted(args, err)
	}
	p.process = systemProcess{cmd.Process}
	var sampledPeak atomic.Int64
	go p.samplePeak(&sampledPeak)
	go func() {
		defer close(p.done)
		_ = cmd.Wait() // the exit code tells
		state, wall := cmd.ProcessState, time.Since(started)
		usage := Usage{state.UserTime() + state.SystemTime(), max(finalPeak(state), sampledPeak.Load())}
		p.result = Result{args, state.ExitCode(), stdout.String(), p.Stderr(), wall, usage}
	}()
	return p
}

func (p *Process) neverStarted(args []string, err error) *Process {
	p.result = Result{Args: args, Code: -1, Stderr: err.Error()}
	close(p.done)
	return p
}

// samplePeak follows the process's peak memory until it ends, for when
// [finalPeak] can't tell. It misses only a peak in the last moment.
func (p *Process) samplePeak(peak *atomic.Int64) {
	for {
		select {
		case <-p.done:
			return
		case <-time.After(5 * pollEvery):
			if usage, err := usageOf(p.PID()); err == nil {
				peak.Store(max(peak.Load(), usage.PeakBytes))
			}
		}
	}
}

// Done is closed when the command has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait returns the result once the command has ended.
func (p *Process) Wait() Result {
	<-p.done
	return p.result
}

// Signal sends a signal, such as [os.Interrupt], [Pause] or [Resume].
func (p *Process) Signal(signal os.Signal) error {
	if p.process == nil {
		return os.ErrProcessDone
	}
	return p.process.Signal(signal)
}

// Kill ends the command as a crash would, and returns its result.
func (p *Process) Kill() Result {
	_ = p.Signal(os.Kill) // it may have ended already
	return p.Wait()
}

// Stderr returns what the command has written to standard error so far.
func (p *Process) Stderr() string { return p.stderr.String() }

type lockedBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

// PID returns the process id of a command that has started.
func (p *Process) PID() int { return p.process.PID() }
