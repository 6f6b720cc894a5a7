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

	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

// requestsARun is how many upload links a run with guests makes. Every second one is revoked while it is used.
const requestsARun = 2

// request has a member make an upload link for which two new homes race, and receive what comes by it.
func (r *Run) request(ctx context.Context, index int) {
	random := rand.New(rand.NewPCG(r.Seed, 'u'+uint64(index)))
	soon := func() time.Duration { return 1 + time.Duration(random.Int64N(int64(time.Second))) }
	member, name := r.Homes[random.IntN(len(r.Homes))], fmt.Sprintf("house-%d-of-%d", index, r.Start.UnixMilli())
	j := &job{files: 1, bytes: 50_000}
	for slices.ContainsFunc(r.jobs, func(other *job) bool { return other.bytes == j.bytes }) { // since a size stands for a job
		j.bytes++
	}
	path := filepath.Join(r.Dir, MarkInNames+"-"+name)
	r.fail(j.write(path, r.Seed))
	as := func(c client.Call, verb string) client.Call {
		c.Verb, c.Target = verb, name
		return c
	}

	r.await(ctx, time.Duration(random.Int64N(int64(r.Over/2+1))))
	asking := as(client.New(member, member.ID, "request", name, "--max", "1MB", "--expires", "3650d"), history.Request) // which no jump of a clock reaches
	asking.Tree = client.Tree(path)
	made := r.persist(ctx, asking)
	if len(made.Results) == 0 {
		return
	}
	link := made.Results[0].Link
	r.mu.Lock()
	r.issued = append(r.issued, link)
	r.mu.Unlock()

	var work sync.WaitGroup
	for i := range 2 {
		guest, kills := fmt.Sprint(name, "-", i), []time.Duration{soon()}
		work.Go(func() {
			sent := r.insist(ctx, as(client.New(r.guestHome(guest), guest, history.Send, path, "--request", link), history.Upload), kills, time.Time{})
			if sent.Code != 0 || len(sent.Results) == 0 {
				return
			}
			out := filepath.Join(r.Dir, "from-"+guest)
			fetch := as(client.New(member, member.ID, history.Receive, sent.Results[0].Delivery, "--out", out), history.Collect)
			fetch.Then = func(done *history.Command) { done.Tree = client.Tree(filepath.Join(out, filepath.Base(path))) }
			r.persist(ctx, fetch)
			r.fail(os.RemoveAll(out))
		})
	}
	if index%2 == 1 && wait.Sleep(ctx, soon()) == nil {
		r.persist(ctx, as(client.New(member, member.ID, "request", "--revoke", name), history.Retract))
	}
	work.Wait()
}
