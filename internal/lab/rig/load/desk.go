package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

// StudioSize is how many members [Config.Studio] needs: two coordinators, who are each other's deputy, and four houses.
const StudioSize = 6

const deskFrames = 24

// A desk is one coordinator's master, its correction, and what her deputy does to both.
type desk struct {
	*Run
	random         *rand.Rand
	name, reel     string
	frameBytes     int64
	sender, deputy *cluster.User
	// early updates its copy of the master. leaked is revoked before the correction, and late while the deputy is removed.
	// newcomer is added to the correction alone.
	early, leaked, late, newcomer *cluster.User
}

// playDesk takes the steps that package history lists. It stops at one that fails, which the checker then reports.
func (r *Run) playDesk(ctx context.Context, index int) {
	d := &desk{
		Run: r, random: rand.New(rand.NewPCG(r.Seed, 'd'+uint64(index))), name: fmt.Sprint("desk-", index), frameBytes: 100_000,
		sender: r.Studio[index], deputy: r.Studio[1-index], early: r.Studio[2], leaked: r.Studio[3], late: r.Studio[4], newcomer: r.Studio[5],
	}
	for slices.ContainsFunc(r.jobs, func(j *job) bool { return j.bytes == deskFrames*d.frameBytes }) { // since a size stands for a job
		d.frameBytes++
	}
	d.reel = filepath.Join(r.Dir, MarkInNames+"-"+d.name)
	r.fail(os.MkdirAll(d.reel, 0o755))
	if master := d.sendMaster(ctx); master != "" {
		if correction := d.sendCorrection(ctx, master, index == 0); correction != "" {
			d.removeDeputy(ctx, correction)
			d.closeBooks(ctx, correction)
		}
	}
}

func (d *desk) sendMaster(ctx context.Context) (id string) {
	for i := range deskFrames {
		d.render(i)
	}
	naming := d.aside(ctx, d.step(history.Depute, d.sender, "deputy", "add", d.deputy.ID))
	id = d.handOff(ctx, history.SendMaster, "--title", MarkInTitle, "--to", d.early.ID+","+d.leaked.ID+","+d.late.ID,
		"--copies", fmt.Sprint(d.Copies), "--keep", forever.String())
	if naming(); id != "" {
		revoking := d.aside(ctx, d.edit(history.RevokeLeaked, history.Revoke, id, d.leaked))
		d.killedOnce(ctx, d.fetch(history.FetchMaster, d.early, id))
		revoking()
	}
	return id
}

// sendCorrection has the deputy end the master: in a race with the send, or else once the correction may have borrowed from it.
func (d *desk) sendCorrection(ctx context.Context, master string, race bool) (id string) {
	d.render(5)
	d.render(deskFrames)
	d.fail(os.Remove(d.frame(15)))
	endings := [][]string{{history.Cancel, master}, {history.Expire, master, "--expires", "1s"}, {history.Expire, master, "--keep", "0"}}
	ending := endings[d.random.IntN(len(endings))]
	if end := d.step(history.EndMaster, d.deputy, ending[0], ending[1:]...); race {
		defer d.aside(ctx, end)()
	} else {
		defer d.killedOnce(ctx, end)
	}
	return d.handOff(ctx, history.SendCorrection, "--replaces", master)
}

func (d *desk) removeDeputy(ctx context.Context, id string) {
	defer d.aside(ctx, d.fetch(history.Update, d.early, id, "--overwrite"))()
	d.killedOnce(ctx, d.edit(history.AddNewcomer, history.Add, id, d.newcomer))
	awaitEdit := d.aside(ctx, d.edit(history.RevokeLate, history.Revoke, id, d.late))
	defer awaitEdit()
	dismiss := d.step(history.Dismiss, d.sender, "deputy", "remove", d.deputy.ID)
	if wait.Sleep(ctx, d.soon()) == nil && d.killedOnce(ctx, dismiss).Code != 0 { // her edit has its votes
		if awaitEdit(); d.persist(ctx, dismiss).Code != 0 { // and she was killed before she wrote it
			keep := d.step(history.Overrule, d.sender, history.Add, id, "--to", d.late.ID)
			keep.Target = d.late.ID
			d.persist(ctx, keep)
			d.persist(ctx, dismiss)
		}
	}
	d.persist(ctx, d.step(history.LookAfterDismissal, d.sender, history.Status, id))
	d.persist(ctx, d.step(history.CancelTooLate, d.deputy, history.Cancel, id))
}

func (d *desk) closeBooks(ctx context.Context, id string) {
	d.persist(ctx, d.fetch(history.FetchLeaked, d.leaked, id))
	d.await(ctx, d.Over)
	d.persist(ctx, d.fetch(history.FetchNewcomer, d.newcomer, id))
	d.persist(ctx, d.fetch(history.FetchLate, d.late, id))
	d.persist(ctx, d.step(history.LookLast, d.sender, history.Status, id))
	d.persist(ctx, d.step(history.ReadLog, d.sender, "log", id))
}

func (d *desk) frame(i int) string { return filepath.Join(d.reel, fmt.Sprintf("%03d.dpx", i)) }

func (d *desk) render(i int) {
	d.fail((&job{files: 1, bytes: d.frameBytes}).write(d.frame(i), d.random.Uint64()))
}

func (d *desk) soon() time.Duration { return 1 + time.Duration(d.random.Int64N(int64(time.Second))) }

func (d *desk) step(step history.Step, user *cluster.User, verb string, args ...string) client.Call {
	c := client.New(user, user.ID, verb, args...)
	c.Desk, c.Step = d.name, step
	return c
}

func (d *desk) edit(step history.Step, verb, id string, whom *cluster.User) client.Call {
	c := d.step(step, d.deputy, verb, id, "--to", whom.ID)
	c.Target = whom.ID
	return c
}

func (d *desk) fetch(step history.Step, house *cluster.User, id string, flags ...string) client.Call {
	out := filepath.Join(d.Dir, d.name+"-for-"+house.ID)
	c := d.step(step, house, history.Receive, append([]string{id, "--out", out}, flags...)...)
	c.Then = func(done *history.Command) { done.Tree = client.Tree(filepath.Join(out, filepath.Base(d.reel))) }
	return c
}

func (d *desk) handOff(ctx context.Context, step history.Step, flags ...string) (id string) {
	c := d.step(step, d.sender, history.Send, append([]string{d.reel}, flags...)...)
	c.Tree = client.Tree(d.reel)
	if done := d.killedOnce(ctx, c); done.Code == 0 && len(done.Results) > 0 {
		return done.Results[0].Delivery
	}
	return ""
}

func (d *desk) killedOnce(ctx context.Context, c client.Call) history.Command {
	return d.insist(ctx, c, []time.Duration{d.soon()}, time.Time{})
}

// aside starts c within a second, as killedOnce does, and returns a function that waits for its end.
func (d *desk) aside(ctx context.Context, c client.Call) (await func()) {
	work, after, kills := new(sync.WaitGroup), d.soon(), []time.Duration{d.soon()}
	work.Go(func() {
		if wait.Sleep(ctx, after) == nil {
			d.insist(ctx, c, kills, time.Time{})
		}
	})
	return work.Wait
}
