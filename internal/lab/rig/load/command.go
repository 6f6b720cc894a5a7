package load

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/history"
	"baton/internal/system/progress"
)

const (
	unrecoverable, tryLater = 4, 75
	// An overdue command is asked for its stacks, which are long.
	stderrBytes, stackBytes = 3000, 300_000
	retryPause              = 200 * time.Millisecond
)

// A call is a command to run.
type call struct {
	history.Command
	as   *cluster.User
	args []string
	cut  time.Duration // if not 0, it is killed or interrupted after this long
	// stop, if it is closed, interrupts the command for good.
	stop <-chan struct{}
	// then adds to the command what can be seen only once it has ended.
	then func(*history.Command)
}

func (r *Run) call(user, verb string, args ...string) call {
	return call{Command: history.Command{Verb: verb, User: user}, as: cmp.Or(r.homes[user], r.guests[user]), args: append([]string{"--json", verb}, args...)}
}

// about returns a call that concerns one delivery.
func (r *Run) about(d *delivery, user, verb string, args ...string) call {
	c := r.call(user, verb, append([]string{d.id}, args...)...)
	c.Job, c.Delivery = d.job.bytes, d.id
	return c
}

// once runs c and puts it in the history. When ctx ends, the command is overdue.
func (r *Run) once(ctx context.Context, c call) history.Command {
	r.running.Add(1)
	defer r.running.Add(-1)
	start := time.Now()
	process := c.as.Start(context.WithoutCancel(ctx), c.args...)
	c.Signal = cutShort(ctx, process, c.cut, c.stop)
	result := process.Wait()
	end := time.Now()

	c.Code = result.Code
	if c.Code == 0 && r.Succeeded != nil {
		r.Succeeded(c.Verb)
	}
	c.Results, _ = cluster.Lines[history.Result](result) // the checker misses what should be there
	if c.Signal == history.Overdue {
		c.Stderr = result.Stderr[:min(len(result.Stderr), stackBytes)]
	} else if c.Code != 0 || end.Sub(start) > 10*time.Second {
		c.Stderr = result.Stderr[max(0, len(result.Stderr)-stderrBytes):]
	}
	if r.Logs != "" && (c.Verb == history.Send || c.Verb == history.Receive) {
		name := fmt.Sprintf("%s-%d-%.10s-%d.log", c.Verb, c.Job, c.User, start.UnixMilli())
		r.fail(os.WriteFile(filepath.Join(r.Logs, name), []byte(result.Stderr+result.Stdout), 0o644))
	}
	if c.then != nil {
		c.then(&c.Command)
	}
	r.History.Add(history.Event{Start: start, End: end, Command: &c.Command})
	return c.Command
}

// cutShort waits for process to end or to be due for a signal, and names the signal.
func cutShort(ctx context.Context, process *cluster.Process, after time.Duration, stop <-chan struct{}) string {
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
				process.Kill()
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

// insist runs c as a user would who is told to try later, or whose command was
// killed: again, until it gives another answer or it is time to give up.
func (r *Run) insist(ctx context.Context, c call, kills []time.Duration, giveUp time.Time) history.Command {
	ctx, cancel := r.patiently(ctx)
	defer cancel()
	for run := 0; ; run++ {
		if c.cut = 0; run < len(kills) {
			c.cut = kills[run]
		}
		done := r.once(ctx, c)
		refused := done.Code == tryLater && (giveUp.IsZero() || time.Now().Before(giveUp))
		if done.Code == 0 || done.Signal == "" && !refused || closed(c.stop) || progress.Sleep(ctx, retryPause) != nil {
			return done
		}
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (r *Run) persist(ctx context.Context, c call) history.Command {
	return r.insist(ctx, c, nil, time.Time{})
}
