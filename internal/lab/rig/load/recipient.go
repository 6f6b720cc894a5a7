package load

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

const (
	inboxEvery = 2 * time.Second
	// A record is read this soon after its receive starts, and then ever more rarely.
	firstLook = 150 * time.Millisecond
)

// watchInbox returns when user has heard of every delivery that is planned for it.
func (r *Run) watchInbox(ctx context.Context, user string) {
	watching, cancel := r.withTimeout(ctx)
	defer cancel()
	for r.await(ctx, 0); wait.Sleep(watching, inboxEvery/2+rand.N(inboxEvery)) == nil; {
		awaited, due := r.awaited(user)
		if !awaited {
			return
		} else if due && (len(r.homes) < len(r.Users) || rand.IntN(4) == 0) { // a local sender tells its recipients
			r.readInbox(ctx, user)
		}
	}
}

// awaited reports whether a job for user is still to come, and whether one should be there by now.
func (r *Run) awaited(user string) (awaited, due bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := map[*job]bool{}
	for _, d := range r.deliveries {
		heard[d.job] = heard[d.job] || d.taken[user]
	}
	for _, j := range r.jobs {
		if slices.Contains(j.to, user) && !heard[j] && !r.over[j] {
			awaited, due = true, due || time.Since(r.Start) > j.send.at
		}
	}
	return awaited, due
}

func (r *Run) readInbox(ctx context.Context, user string) {
	for _, line := range r.persist(ctx, r.call(user, history.Inbox)).Results {
		planned := slices.IndexFunc(r.jobs, func(j *job) bool { return j.bytes == line.Bytes && j.from == line.From })
		if planned >= 0 && line.HandedOff != "" {
			r.learn(ctx, r.jobs[planned], line.Delivery, user)
		}
	}
}

// receive fetches d as user, while others read its record.
func (r *Run) receive(ctx context.Context, d *delivery, user string) {
	turn := d.job.turns[user]
	r.await(ctx, turn.at)
	out := filepath.Join(r.Out, d.id[:16]+"-"+user[:10])
	c, final := r.receiveCall(d, user, out, d.job.limitFlags()...)

	var readers sync.WaitGroup
	defer readers.Wait()
	watching, stop := context.WithCancel(ctx)
	readers.Go(func() {
		for pause := firstLook; wait.Sleep(watching, pause/2+rand.N(pause)) == nil; pause *= 10 {
			r.look(ctx, d, user)
		}
	})
	first := r.receiveBy(turn.way, d, c, out)
	first.Stop = d.stranded
	done := r.insist(ctx, first, turn.kills, time.Time{})
	if done.Code != 0 && first.Stopped() {
		c.Args = append(c.Args, "--timeout", (r.Timeout * 3 / 4).String())
		done = r.insist(ctx, c, nil, r.Start)
	}
	stop()
	r.look(ctx, d, user)
	defer r.followUp(ctx, d, user, done)

	if !r.KeepReceived {
		r.fail(os.RemoveAll(out))
	} else if done.Code == 0 && turn.way != history.ByWatch { // which has a folder of its own choice
		r.mu.Lock()
		defer r.mu.Unlock()
		r.received = append(r.received, Received{user, d.id, final})
	}
}

func (r *Run) receiveCall(d *delivery, user, out string, flags ...string) (c client.Call, final string) {
	final = filepath.Join(out, d.job.name())
	c = r.about(d, user, history.Receive, append([]string{"--out", out}, flags...)...)
	c.Then = func(done *history.Command) { done.Tree = client.Tree(final) }
	return c, final
}

// followUp asks how the relays hold what could not be received. Of what could, it
// saves a proof, whose times the later ones must keep to.
func (r *Run) followUp(ctx context.Context, d *delivery, user string, done history.Command) {
	if done.Code == unrecoverable {
		r.askHolders(ctx, d, user)
	} else if done.Code == 0 && user == d.job.to[0] && ctx.Err() == nil {
		r.clients.Once(context.WithoutCancel(ctx), r.prove(d, user, r.earlyProof(d)))
	}
}

// askHolders gets a verdict on d's copies, whatever faults are under way.
func (r *Run) askHolders(ctx context.Context, d *delivery, user string) {
	way := history.ByCommand
	if r.Varied && r.homes[user] != nil {
		way = anyWay()
	}
	r.ask(ctx, d, user, history.Custody, way)
}

// fetchAgain uses the grace: when all have signed, d's last recipient gets it once more.
func (r *Run) fetchAgain(ctx context.Context, d *delivery) {
	user := d.job.to[len(d.job.to)-1]
	if !d.job.outlasts() || r.homes[user] == nil || user == d.job.target {
		return
	}
	out := filepath.Join(r.Out, d.id[:16]+"-again")
	c, _ := r.receiveCall(d, user, out)
	c.Again = true
	r.persist(ctx, c)
	r.fail(os.RemoveAll(out))
}

// look reads d's record once: mostly as one record node returns it.
func (r *Run) look(ctx context.Context, d *delivery, user string) {
	var node string
	if nodes := r.recordNodes(); rand.IntN(5) > 0 {
		node = nodes[rand.IntN(len(nodes))]
	} else if r.Varied && r.homes[user] != nil {
		r.ask(ctx, d, user, history.Status, anyWay())
		return
	}
	r.lookAt(ctx, d, user, node)
}

func (r *Run) lookAt(ctx context.Context, d *delivery, user, node string) {
	c := r.about(d, user, history.Status)
	if c.Target = node; node != "" {
		c.Args = append(c.Args, "--node", node)
	}
	if ctx.Err() == nil {
		r.clients.Once(context.WithoutCancel(ctx), c) // a query gives up by itself
	}
}

// Question asks the record node at addr for the records that were completed last.
func (r *Run) Question(ctx context.Context, addr string) {
	const asked = 2
	var readers sync.WaitGroup
	defer readers.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, got := range r.received[max(0, len(r.received)-asked):] {
		d := r.deliveries[got.Delivery]
		readers.Go(func() { r.lookAt(ctx, d, got.User, addr) })
	}
}
