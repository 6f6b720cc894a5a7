package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

// An Order describes the delivery of an [Errand]. The first of the run's users sends it.
type Order struct {
	Bytes, Limit int64
	Way          string
	// To has the way of each recipient, by its index among the users.
	To         map[int]string
	Restricted bool
	// Houses makes a team of those in To, and adds a link.
	Houses bool
	Keep   time.Duration
}

// An Errand is one job, in a run that has no other. Its caller takes it step by step.
type Errand struct {
	run  *Run
	job  *job
	call client.Call
	stop func() // interrupts the send that is under way
	sent chan struct{}

	first *delivery
	link  string
}

// NewErrand writes the package that o describes.
func (r *Run) NewErrand(o Order) (*Errand, error) {
	j := &job{
		bytes: o.Bytes, limit: o.Limit, files: 1, keep: o.Keep, restricted: o.Restricted,
		from: r.Users[0], send: turn{way: o.Way}, turns: map[string]turn{},
	}
	for i, user := range r.Users {
		if way, named := o.To[i]; named {
			j.to, j.turns[user] = append(j.to, user), turn{way: way}
		}
	}
	if o.Houses {
		j.guests = []string{"guest-of-" + j.name()}
	}
	r.jobs = []*job{j}
	r.guests = r.guestHomes()
	return &Errand{run: r, job: j, call: r.sendCall(j)}, r.writeSource(j)
}

// Send starts the send, or resumes one that was stopped.
func (e *Errand) Send(ctx context.Context) {
	c, stop, ended := e.call, make(chan struct{}), make(chan struct{})
	c.Stop, e.sent = stop, ended
	e.stop = sync.OnceFunc(func() { close(stop) })
	go func() {
		defer close(ended)
		for _, sent := range e.run.persist(ctx, c).Results {
			e.run.learn(ctx, e.job, sent.Delivery)
			for _, link := range sent.Links {
				e.link = link.Link
			}
		}
	}()
}

// Repeat starts the same send anew, as one does who is not sure that it has ended.
func (e *Errand) Repeat(ctx context.Context) {
	e.call = e.run.sendCall(e.job)
	e.Send(ctx)
}

// Sent is closed when the send has ended.
func (e *Errand) Sent() <-chan struct{} { return e.sent }

// Stop interrupts the send, and returns when it has ended.
func (e *Errand) Stop() {
	e.stop()
	<-e.sent
}

// Name says which delivery the steps that follow are about.
func (e *Errand) Name(ctx context.Context, id string) { e.first = e.run.learn(ctx, e.job, id) }

// HandOff sends, and returns the delivery's id, or "" if the send has failed.
func (e *Errand) HandOff(ctx context.Context) string {
	e.Send(ctx)
	<-e.sent
	for _, d := range e.run.known() {
		e.first = d
		return d.id
	}
	return ""
}

// Certified reports whether the record shows the handoff.
func (e *Errand) Certified(ctx context.Context) bool {
	read := e.run.ask(ctx, e.first, e.job.from, history.Status, history.ByCommand)
	return len(read.Results) > 0 && read.Results[0].HandedOff != ""
}

// AskAll has the sender ask, in every way at once, for the verdict and for how the recipients stand.
func (e *Errand) AskAll(ctx context.Context) {
	var askers sync.WaitGroup
	defer askers.Wait()
	for _, way := range Ways {
		askers.Go(func() { e.run.view(ctx, e.first, way) })
		askers.Go(func() { e.run.ask(ctx, e.first, e.job.from, history.Custody, way) })
	}
	e.run.ask(ctx, e.first, e.job.from, history.Verdict, history.ByPage)
}

// Follow starts a `status --wait` with a hook.
func (e *Errand) Follow(ctx context.Context) { e.run.work.Go(func() { e.run.follow(ctx, e.first) }) }

// AwaitEvent waits until the latest event that the hook has had is of one of these kinds.
func (e *Errand) AwaitEvent(ctx context.Context, kinds ...string) {
	e.await(ctx, "the event "+kinds[0], func() bool { return slices.Contains(kinds, e.run.hooks.last()) })
}

// AwaitVerdict asks a question until its answer has the verdict.
func (e *Errand) AwaitVerdict(ctx context.Context, verb, verdict string) {
	e.await(ctx, "the verdict "+verdict+" from "+verb, func() bool {
		return slices.ContainsFunc(e.run.ask(ctx, e.first, e.job.from, verb, history.ByCommand).Results, func(line history.Result) bool {
			return line.Verdict == verdict || line.Custody == verdict
		})
	})
}

func (e *Errand) await(ctx context.Context, what string, told func() bool) {
	for start := time.Now(); !told() && wait.Sleep(ctx, 500*time.Millisecond) == nil; {
		if time.Since(start) > e.run.Timeout {
			e.run.History.Add(history.Event{Start: start, Untold: &history.Untold{Delivery: e.first.id, What: what}})
			return
		}
	}
}

// Widen adds the run's wider restriction.
func (e *Errand) Widen(ctx context.Context) { e.run.widen(ctx, e.first) }

// UseLink has a new home receive by the link.
func (e *Errand) UseLink(ctx context.Context) { e.run.race(ctx, e.first, e.job.guests[0], e.link) }

// RevokeLink revokes the link.
func (e *Errand) RevokeLink(ctx context.Context) { e.revoke(ctx, linkHouse) }

// Revoke revokes the user with that index.
func (e *Errand) Revoke(ctx context.Context, user int) { e.revoke(ctx, e.run.Users[user]) }

func (e *Errand) revoke(ctx context.Context, whom string) {
	e.job.edit, e.job.target = history.Revoke, whom
	e.run.edit(ctx, e.first)
}

// Receive has the user with that index receive, and returns when that has ended.
func (e *Errand) Receive(ctx context.Context, user int) {
	e.first.taken[e.run.Users[user]] = true
	e.run.receive(ctx, e.first, e.run.Users[user])
}

// StartReceives starts those of all recipients who have yet to begin.
func (e *Errand) StartReceives(ctx context.Context) {
	for _, d := range e.run.known() {
		e.run.learn(ctx, e.job, d.id, e.job.to...)
	}
}

// Finish waits for the send, and has all recipients receive whatever it has handed off.
func (e *Errand) Finish(ctx context.Context) {
	<-e.sent
	e.StartReceives(ctx)
	e.run.work.Wait()
}
