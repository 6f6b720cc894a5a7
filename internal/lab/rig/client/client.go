// Package client runs users' commands, and notes each in a history.
package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

const (
	tryLater = 75
	// An overdue command is asked for its stacks, which are long.
	stderrBytes, stackBytes = 3000, 300_000
	retryPause              = 200 * time.Millisecond
)

// A Call is a command to run.
type Call struct {
	history.Command
	As   *cluster.User
	Args []string
	// Drive, if set, does the work in place of a process. It stops the work when its context ends.
	Drive func(context.Context) cluster.Result
	// Stop, if it is closed, interrupts the command for good.
	Stop <-chan struct{}
	// Then adds to the command what can be seen only once it has ended.
	Then func(*history.Command)
	// Watch, if set, runs beside the command's process.
	Watch func(*cluster.Process)

	cut time.Duration // if not 0, it is killed or interrupted after this long
}

// New returns the call of a verb by the user whom the history knows by that name.
func New(as *cluster.User, user, verb string, args ...string) Call {
	return Call{Command: history.Command{Verb: verb, User: user}, As: as, Args: append([]string{"--json", verb}, args...)}
}

// A Recorder runs calls.
type Recorder struct {
	History *history.Writer
	// Ended, if set, is called the moment that a command has.
	Ended func(history.Command, cluster.Result)

	running atomic.Int64
}

// Busy reports whether a client is running.
func (r *Recorder) Busy() bool { return r.running.Load() > 0 }

// Once runs c and puts it in the history. When ctx ends, the command is overdue.
func (r *Recorder) Once(ctx context.Context, c Call) (history.Command, cluster.Result) {
	r.running.Add(1)
	defer r.running.Add(-1)
	start := time.Now()
	process := c.start(context.WithoutCancel(ctx))
	if started, is := process.(*cluster.Process); is && c.Watch != nil {
		go c.Watch(started)
	}
	if c.Signal = cutShort(ctx, process, c.cut, c.Stop); c.Signal == history.Killed && c.Drive != nil {
		c.Signal = history.Interrupted
	}
	result := process.Wait()
	end := time.Now()

	if c.Code = result.Code; r.Ended != nil {
		r.Ended(c.Command, result)
	}
	c.Results, _ = cluster.Lines[history.Result](result) // the checker misses what should be there
	if c.Signal == history.Overdue {
		c.Stderr = result.Stderr[:min(len(result.Stderr), stackBytes)]
	} else if c.Code != 0 || end.Sub(start) > 10*time.Second {
		c.Stderr = result.Stderr[max(0, len(result.Stderr)-stderrBytes):]
	}
	if c.Then != nil {
		c.Then(&c.Command)
	}
	r.History.Add(history.Event{Start: start, End: end, Command: &c.Command})
	return c.Command, result
}

// cutShort waits for process to end or to be due for a signal, and names the signal.
func cutShort(ctx context.Context, process running, after time.Duration, stop <-chan struct{}) string {
	var due <-chan time.Time
	if after > 0 {
		due = time.After(after)
	}
	var name string
	for {
		select {
		case <-process.Done():
			return name
		case <-ctx.Done():
			if process.Signal(syscall.SIGQUIT) != nil {
				_ = process.Signal(os.Kill) // it may have ended just now
			}
			return history.Overdue
		case <-stop:
			name, stop, due = history.Interrupted, nil, nil
			_ = process.Signal(os.Interrupt) // it may have ended just now
		case <-due:
			signal := os.Kill
			if name = history.Killed; after%4 == 0 {
				signal, name = os.Interrupt, history.Interrupted
			}
			_ = process.Signal(signal) // it may have ended just now
		}
	}
}

// Insist runs c as a user would who is told to try later, or whose command was
// killed: again, until it gives another answer or it is time to give up.
func (r *Recorder) Insist(ctx context.Context, c Call, kills []time.Duration, giveUp time.Time) history.Command {
	for run := 0; ; run++ {
		if c.cut = 0; run < len(kills) {
			c.cut = kills[run]
		}
		done, _ := r.Once(ctx, c)
		refused := done.Code == tryLater && (giveUp.IsZero() || time.Now().Before(giveUp))
		if done.Code == 0 || done.Signal == "" && !refused || c.Stopped() || wait.Sleep(ctx, retryPause) != nil {
			return done
		}
	}
}

// Stopped reports whether c.Stop is closed.
func (c Call) Stopped() bool {
	select {
	case <-c.Stop:
		return true
	default:
		return false
	}
}

// AwaitCopies repeats a call of custody until every lot has that many copies, or ctx ends.
func (r *Recorder) AwaitCopies(ctx context.Context, custody Call, copies int) {
	for {
		asked := r.Insist(ctx, custody, nil, time.Time{})
		if len(asked.Results) == 0 || asked.Results[0].MinCopies >= copies || wait.Sleep(ctx, time.Second) != nil {
			return
		}
	}
}

// Tree returns a hash of the names, modes, times and contents at path. It is ""
// if nothing is there, and the error's text if it can't be read.
func Tree(path string) string {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	manifest, err := sample.Describe(path)
	hash := sha256.New()
	if err := errors.Join(err, json.NewEncoder(hash).Encode(manifest)); err != nil {
		return err.Error()
	}
	return hex.EncodeToString(hash.Sum(nil)[:16])
}
