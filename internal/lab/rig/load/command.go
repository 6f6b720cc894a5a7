package load

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
)

const (
	unrecoverable = 4
	rerunTimeout  = 20 * time.Second
)

func (r *Run) call(user, verb string, args ...string) client.Call {
	return client.New(cmp.Or(r.homes[user], r.guests[user]), user, verb, args...)
}

// about returns a call that concerns one delivery.
func (r *Run) about(d *delivery, user, verb string, args ...string) client.Call {
	c := r.call(user, verb, append([]string{d.id}, args...)...)
	c.Job, c.Delivery = d.job.bytes, d.id
	return c
}

func (r *Run) ended(c history.Command, result cluster.Result) {
	if c.Code == 0 && r.Succeeded != nil {
		r.Succeeded(c.Verb)
	}
	if r.Logs != "" && (c.Verb == history.Send || c.Verb == history.Receive) {
		name := fmt.Sprintf("%s-%d-%.10s-%d.log", c.Verb, c.Job, c.User, time.Now().Add(-result.Wall).UnixMilli())
		r.fail(os.WriteFile(filepath.Join(r.Logs, name), []byte(result.Stderr+result.Stdout), 0o644))
	}
}

// insist is [client.Recorder.Insist] within the run's timeout. A command that outlasts
// that is started afresh, to see whether it had anything to wait for.
func (r *Run) insist(ctx context.Context, c client.Call, kills []time.Duration, giveUp time.Time) history.Command {
	patient, cancel := r.withTimeout(ctx)
	defer cancel()
	done := r.clients.Insist(patient, c, kills, giveUp)
	if done.Signal != history.Overdue || done.Code == 0 || ctx.Err() != nil {
		return done
	}
	brief, cancel := context.WithTimeout(ctx, rerunTimeout)
	defer cancel()
	c.Rerun = true
	done, _ = r.clients.Once(brief, c)
	return done
}

func (r *Run) persist(ctx context.Context, c client.Call) history.Command {
	return r.insist(ctx, c, nil, time.Time{})
}
