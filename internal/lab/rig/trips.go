package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/rig/lines"
	"baton/internal/lab/rig/spent"
	"baton/internal/lab/workload"
)

// lastTimeout is for each user's questions after the transfers.
const lastTimeout = 2 * time.Minute

// A parcel is one delivery. Its first user sends.
type parcel struct {
	number int
	bytes  int64
	source string
	users  []*traveller
	to     []string // on the sender's machine
	absent []string // those of them who never come
}

// A traveller is a user with one transfer.
type traveller struct {
	workload.Trip
	*parcel
	recipient int // or [workload.Sender]
	port      *lines.Port
	user      *cluster.User // on its own machine
	delivery  string        // once the transfer has succeeded
}

func (t *traveller) sends() bool { return t.recipient == workload.Sender }

func (p *parcel) handoff() string { return fmt.Sprint("handoff ", p.number) }

func (r *run) newParcel(number int) *parcel {
	p := &parcel{number: number, bytes: r.Deliveries[number].Bytes, source: r.Source}
	if p.source == "" {
		p.source = filepath.Join(r.Dir, "sources", fmt.Sprint("package-", number))
	}
	return p
}

func (r *run) local() []*traveller {
	return slices.DeleteFunc(slices.Clone(r.users), func(t *traveller) bool { return t.port.Remote })
}

// call returns a command of t's about its parcel.
func (t *traveller) call(verb, delivery string, args ...string) client.Call {
	c := client.New(t.user, t.user.ID, verb, args...)
	c.Job, c.Delivery = int64(t.number+1), delivery
	return c
}

// prepare has the users join, and writes the sources.
func (r *run) prepare(ctx context.Context) error {
	err := hosted.Each(len(r.users), func(i int) (err error) {
		r.users[i].user, err = r.network.Join(ctx, r.users[i].port.Host)
		return err
	})
	for _, t := range r.users {
		if count := len(r.Deliveries[t.number].Crowd); err == nil && t.sends() && count > 0 {
			t.absent, err = r.network.JoinMany(ctx, t.port.Host, count)
			t.to = slices.Clone(t.absent)
		}
	}
	if err != nil {
		return err
	}
	var senders errgroup.Group
	for _, t := range r.local() {
		if t.sends() {
			senders.Go(func() error { return r.pack(ctx, t) })
		}
	}
	return senders.Wait()
}

// pack leaves out the recipients whose machines are lost.
func (r *run) pack(ctx context.Context, sender *traveller) (err error) {
	switch seed := r.Seed<<16 + uint64(sender.number); {
	case r.Files > 1:
		err = sample.Tree(sender.source, r.Files, sender.bytes, seed)
	case r.Source == "":
		err = sample.File(sender.source, sender.bytes, seed)
	}
	for _, t := range sender.users[1:] {
		if id, missed := r.network.IDOf(ctx, t.port.Host); missed == nil {
			sender.to = append(sender.to, id)
		} else if !errors.Is(missed, hosted.ErrLost) {
			return missed
		}
	}
	if err == nil && sender.to != nil {
		r.clients.History.Add(history.Event{Job: &history.Job{
			Number: int64(sender.number + 1), Bytes: sender.bytes, Tree: client.Tree(sender.source),
			From: sender.user.ID, To: sender.to, Absent: sender.absent, Copies: r.Copies, Keep: r.Keep,
		}})
	}
	if err == nil && r.Table {
		return spent.Uncache(sender.source)
	}
	return err
}

// travelInStages has all send, and then all receive.
func (r *run) travelInStages(ctx context.Context) {
	r.say("sending")
	before := cluster.DiskBytes(processes(r.network.Relays))
	r.travelAll(ctx, slices.DeleteFunc(r.local(), func(t *traveller) bool { return !t.sends() }))
	r.note(func(p *Played) { p.StoredBytes = cluster.DiskBytes(processes(r.network.Relays)) - before })
	if r.Rest > 0 {
		r.say("resting")
		r.watchIdle(ctx)
	}
	if r.WatchRepair {
		r.check(r.watchRepair(ctx))
	} else {
		r.killFullest()
	}
	if !r.SendOnly {
		r.say("receiving")
		r.travelAll(ctx, slices.DeleteFunc(r.local(), (*traveller).sends))
	}
}

func (r *run) travelAll(ctx context.Context, users []*traveller) {
	start := r.began
	if r.InStages {
		start = time.Now()
	}
	due, cancel := context.WithDeadline(ctx, start.Add(r.Timeout))
	defer cancel()
	var trips, commands sync.WaitGroup
	commands.Add(len(users))
	for _, t := range users {
		trips.Go(func() {
			ended := sync.OnceFunc(commands.Done)
			defer ended()
			settle := func() { // in stages, no hashing or deleting slows another's transfer
				if ended(); r.InStages {
					commands.Wait()
				}
			}
			if _ = r.await(due, t.At); t.sends() {
				r.send(due, t, settle)
				r.check(r.network.Rendezvous.Post(ctx, t.handoff(), t.delivery))
			} else if delivery, _ := r.network.Rendezvous.Read(ctx, t.users[0].port.Machine, t.handoff()); delivery != "" {
				r.receive(due, t, delivery, settle)
			} else {
				r.note(func(p *Played) { p.Trips = append(p.Trips, r.tripOf(t, "it was never handed off")) })
			}
		})
	}
	trips.Wait()
}

// send ends by taking away the source and the home, which no recipient may need.
func (r *run) send(ctx context.Context, t *traveller, settle func()) {
	if t.to == nil {
		return
	}
	c := t.call(history.Send, "", t.source, "--to", strings.Join(t.to, ","), "--keep", r.Keep.String(), "--copies", strconv.Itoa(r.Copies))
	c.Args = append(c.Args, r.SendFlags...)
	r.time(ctx, t, c, func(*history.Command) { settle() })
	if r.Source == "" {
		r.check(os.RemoveAll(t.source))
	}
	r.check(os.Rename(t.user.Home, t.user.Home+"-away"))
	t.user.Home += "-away"
}

func (r *run) receive(ctx context.Context, t *traveller, delivery string, settle func()) {
	out := filepath.Join(cmp.Or(r.Downloads, filepath.Join(r.Dir, "downloads")), t.port.Name)
	r.time(ctx, t, t.call(history.Receive, delivery, delivery, "--out", out), func(done *history.Command) {
		settle()
		done.Tree = client.Tree(filepath.Join(out, filepath.Base(t.source)))
	})
	r.check(os.RemoveAll(out))
}

func (r *run) tripOf(t *traveller, failure string) Trip {
	return Trip{Host: t.port.Name, Machine: r.Self, Outcome: workload.Outcome{
		Seed: r.Seed, Delivery: t.number, Recipient: t.recipient, Bytes: t.bytes, Line: t.Line, Started: time.Since(r.began), Error: failure,
	}}
}

// time runs a transfer, and notes how it went.
func (r *run) time(ctx context.Context, t *traveller, c client.Call, then func(*history.Command)) {
	trip, watched := r.tripOf(t, ""), watchLine(t)
	endNeighbour := func() int64 { return 0 }
	if r.Users.Neighbour {
		endNeighbour = r.neighbour(ctx, t)
	}
	c.Args, c.Then = append(c.Args, r.Flags...), func(done *history.Command) {
		trip.Traffic = watched()
		trip.Wire, trip.Usual = trip.Traffic.sum(), trip.Traffic.median()
		trip.Neighbour = endNeighbour()
		trip.Direct = t.port.FromHomes()
		then(done)
	}
	if r.Table {
		noteUser := r.watchUser(t, &c)
		defer func() { noteUser(trip) }()
	}
	command, result := r.clients.Once(ctx, c)
	done, err := cluster.Last[cluster.Transfer](result)
	if command.Signal == history.Overdue {
		trip.Error = "it ran out of time"
	} else if err != nil {
		trip.Error = err.Error()
	}
	t.delivery, trip.Wait, trip.Moved, trip.Cost = done.Delivery, result.Wall, max(done.SentBytes, done.ReceivedBytes), costOf(result.Usage)
	trip.ID = done.Delivery
	r.note(func(p *Played) { p.Trips = append(p.Trips, trip) })
	r.keepLog(fmt.Sprint(c.Verb, "-", t.number), t.port.Host, result.Stderr)
}

// conclude has the users read their records, and every sender save and verify a proof.
func (r *run) conclude(ctx context.Context) {
	users := slices.DeleteFunc(r.local(), func(t *traveller) bool { return t.delivery == "" })
	_ = hosted.Each(len(users), func(i int) error {
		t := users[i]
		ask := func(verb string, args ...string) {
			ctx, cancel := context.WithTimeout(ctx, lastTimeout)
			defer cancel()
			if c := t.call(verb, t.delivery, args...); verb == history.Custody {
				r.clients.AwaitCopies(ctx, c, r.Copies)
			} else {
				r.clients.Insist(ctx, c, nil, time.Time{})
			}
		}
		if t.sends() || len(t.users) == 2 { // builds of format 1 show recipients to each other, which the checker forbids
			ask(history.Status, t.delivery)
		}
		if !t.sends() {
			return nil
		}
		proof := filepath.Join(r.Dir, t.delivery+".proof")
		ask(history.Proof, t.delivery, "--out", proof)
		if ask(history.Verify, proof, "--network", r.network.File()); r.Mend && r.Keep > 0 {
			ask(history.Custody, t.delivery)
		}
		return nil
	})
}
