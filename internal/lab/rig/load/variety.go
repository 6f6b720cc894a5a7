package load

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

// A variety is what a job's sender does beside the plain commands.
type variety struct {
	repeated bool // the send is run again after its handoff
	followed bool // by status --wait, with a hook
	widened  bool
	after    time.Duration // from the handoff to the repeat or the widen
}

// largeTransfer is how long the send of [Traffic.Large] takes at least.
const largeTransfer = 12 * time.Second

// vary draws from a stream of its own, so a seed's other draws are the same with it and without.
func (t Traffic) vary(jobs []*job) []*job {
	random := rand.New(rand.NewPCG(t.Seed, 'v'))
	if t.Large > 0 {
		j := t.draw(random, 0)
		j.bytes, j.limit, j.send.at = t.Large, t.Large/int64(largeTransfer.Seconds()), t.Over/10
		j.to, j.edit, j.target, j.keep = j.to[:1], "", "", 0
		j.striped = true // in the usual shape it has three rows, and amid faults the sender makes their parity itself
		jobs = append(jobs, j)
	}
	if !t.Varied {
		return jobs
	}
	// Half stay on the command line.
	ways := []string{history.ByCommand, history.ByCommand, history.ByPage, history.ByPackage}
	for _, j := range jobs {
		// Only the command line sends in small stripes or gives up, and only it is asked for links.
		plain := !j.striped && !t.Overloaded && j.guests == nil
		if way := ways[random.IntN(len(ways))]; plain {
			j.send.way = way
		}
		for _, user := range t.Users {
			if turn, named := j.turns[user]; named {
				turn.way = ways[random.IntN(len(ways))]
				j.turns[user] = turn
			}
		}
		j.after = time.Duration(random.Float64() * float64(t.Over) / 4)
		j.widened = random.IntN(3) == 0 && j.restricted
		j.repeated = random.IntN(2) == 0 && plain && j.outlasts() && j.edit == "" && !j.bait && !j.widened
		j.followed = random.IntN(6) == 0 && j.guests == nil && !slices.Equal(j.to, []string{j.target})
	}
	return jobs
}

func (r *Run) startVariety(ctx context.Context, d *delivery) {
	j := d.job
	if j.followed {
		r.work.Go(func() { r.follow(ctx, d) })
	}
	r.work.Go(func() {
		if (j.widened || j.repeated) && wait.Sleep(ctx, j.after) != nil {
			return
		}
		if j.widened {
			r.widen(ctx, d)
		}
		if j.repeated {
			for _, sent := range r.persist(ctx, r.sendCall(j)).Results {
				r.learn(ctx, j, sent.Delivery, j.to...)
			}
			r.fail(os.RemoveAll(r.source(j)))
		}
	})
}
