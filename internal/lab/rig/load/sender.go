package load

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"baton/internal/core/record"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

// refusalTimeout is how long a sender waits its turn in an overloaded network before it starts over.
const refusalTimeout = "5s"

// interimAsks is how often a sender asks for a kept delivery's custody after the handoff.
const interimAsks = 3

// send hands j off, deletes its source, and makes the planned change.
func (r *Run) send(ctx context.Context, j *job) {
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.over[j] = true
	}()
	r.await(ctx, j.send.at)
	if err := r.writeSource(j); err != nil {
		r.fail(err)
		return
	}
	var giveUp time.Time
	if r.Overloaded {
		giveUp = r.Start.Add(r.Over)
	}
	done := r.insist(ctx, r.sendCall(j), j.send.kills, giveUp)
	if !j.repeated {
		r.fail(os.RemoveAll(r.source(j)))
	}
	if len(done.Results) == 0 {
		return
	}
	d := r.learn(ctx, j, done.Results[0].Delivery, j.to...)
	for _, link := range done.Results[0].Links {
		r.mu.Lock()
		r.issued = append(r.issued, link.Link)
		r.mu.Unlock()
		for _, guest := range j.guests {
			r.work.Go(func() { r.race(ctx, d, guest, link.Link) })
		}
	}
	r.look(ctx, d, j.from)
	if j.keep > 0 {
		r.work.Go(func() {
			for range interimAsks {
				r.askHolders(ctx, d, j.from)
				_ = wait.Sleep(ctx, r.Over/10)
			}
		})
	}
	if j.amended {
		r.work.Go(func() { r.amend(ctx, d, "--keep", forever+time.Hour, 0) })
		r.work.Go(func() { r.amend(ctx, d, "--expires", 0, 2*forever) })
	}
	r.startVariety(ctx, d)
	if j.edit != "" && wait.Sleep(ctx, j.editAfter) == nil {
		r.edit(ctx, d)
	}
}

func (r *Run) source(j *job) string { return filepath.Join(r.Dir, j.name()) }

func (r *Run) writeSource(j *job) error {
	if err := j.write(r.source(j), r.Seed); err != nil {
		return err
	}
	to, houses := j.houses()
	r.History.Add(history.Event{Job: &history.Job{
		Bytes: j.bytes, Tree: client.Tree(r.source(j)), From: j.from, To: to, Houses: houses, Copies: r.Copies, Keep: j.keep, Allowed: r.restriction(j).Allowed,
	}})
	return nil
}

// sendCall returns a send of j. Each run of it goes on where the last one stopped.
func (r *Run) sendCall(j *job) client.Call {
	c := r.call(j.from, history.Send, r.source(j), "--title", MarkInTitle, "--verbose",
		"--copies", strconv.Itoa(r.Copies), "--keep", j.keep.String(), "--expires", j.expires.String())
	c.Job, c.Args = j.bytes, slices.Concat(c.Args, j.toFlags(), j.limitFlags(), r.restriction(j).Flags)
	if r.Overloaded {
		c.Args = append(c.Args, "--timeout", refusalTimeout)
	}
	if j.striped {
		lab := *c.As
		lab.Binary = r.Lab
		c.As = &lab
	}
	return r.sendBy(j.send.way, j, c)
}

func (j *job) limitFlags() []string {
	if j.limit == 0 {
		return nil
	}
	return []string{"--limit", fmt.Sprintf("%dKB", j.limit/1000)}
}

func (r *Run) edit(ctx context.Context, d *delivery) {
	j := d.job
	c := r.about(d, j.from, j.edit)
	if c.Target = j.target; j.target != "" {
		c.Args = append(c.Args, "--to", j.target)
	}
	if r.persist(ctx, c).Code == 0 && j.edit == history.Add {
		r.learn(ctx, j, d.id, j.target)
	}
	r.look(ctx, d, j.from)
}

// amend lengthens one of d's terms, and leaves the other at 0.
func (r *Run) amend(ctx context.Context, d *delivery, flag string, keep, expires time.Duration) {
	c := r.about(d, d.job.from, history.Expire, flag, (keep + expires).String())
	c.Keep, c.Expires = keep, expires
	if wait.Sleep(ctx, d.job.editAfter) == nil {
		r.persist(ctx, c)
		r.look(ctx, d, d.job.from)
	}
}

// conclude asks every record node about a delivery, checks its proof, and waits
// for one that is kept to have all its copies again.
func (r *Run) conclude(ctx context.Context, d *delivery) {
	from, file := d.job.from, filepath.Join(r.Dir, d.id+".proof")
	for _, node := range r.recordNodes() {
		r.lookAt(ctx, d, from, node)
	}
	if r.Varied && (d.job.edit != "" || d.job.guests != nil) {
		r.view(ctx, d, anyWay())
	}
	saved := r.persist(ctx, r.prove(d, from, file))
	if saved.Code != 0 {
		return
	}
	proof, err := os.ReadFile(file)
	if err != nil {
		r.fail(err)
		return
	}
	d.proof = proof
	r.verify(ctx, d, file, false)
	if d.job.bytes%4 == 0 {
		forged := slices.Clone(proof)
		forged[int(d.job.bytes)*7919%len(forged)] ^= 1
		r.fail(os.WriteFile(file, forged, 0o644))
		r.verify(ctx, d, file, true)
	}
	if d.job.outlasts() && !r.Overloaded {
		ctx, cancel := r.withTimeout(ctx)
		defer cancel()
		r.clients.AwaitCopies(ctx, r.about(d, from, history.Custody), r.Copies)
	}
}

func (r *Run) verify(ctx context.Context, d *delivery, file string, forged bool) {
	c := r.call(d.job.from, history.Verify, file, "--network", r.networkFile)
	c.Job, c.Delivery, c.Forged = d.job.bytes, d.id, forged
	if proved, err := record.VerifyProof(d.proof, r.network); err == nil {
		g := proved.Admitted.Geometry
		c.Stripes, c.Lots, c.Parity = g.Stripes(), g.Lots(), g.Parity
	}
	r.clients.Once(ctx, c)
}
