// Package books measures the bookkeeping of a large network on one machine.
// Record nodes and a few keepers are real processes. The other relays and all
// users are played: they make the real signed calls, and move no package data.
package books

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
	"baton/internal/system/wait"
)

const (
	realKeepers = 4
	// keptByEach deliveries are rigged to have a real keeper. That is about what
	// the busiest of 20,000 relays keeps of 3,000 deliveries.
	keptByEach = 10
	senders    = 20
	// callers make their calls back to back, so the nodes are never idle.
	callers = 16
	// timeout turns a hang into a failure.
	timeout = 30 * time.Minute
)

// A Config is the work to do.
type Config struct {
	Binary     string        `json:"-"`
	Understudy []string      `json:"-"` // a command that runs [Understudy]
	Dir        string        `json:"-"` // an empty folder, which the caller removes
	Relays     int           `json:"relays"`
	Deliveries int           `json:"deliveries"`
	Largest    int64         `json:"largest_bytes"`
	Rest       time.Duration `json:"-"` // for how long the network is watched with churn alone
}

// A Phase is what one step cost the real nodes, and how they answered.
type Phase struct {
	Costs
	Calls []Call `json:"calls"`
	// Of one played relay, on average.
	Polls       float64 `json:"polls"`
	PolledBytes float64 `json:"polled_bytes"` // in the replies
	Probes      int64   `json:"probes"`       // by all real keepers and record nodes
	Lookups     int64   `json:"lookups"`      // of played keepers, for the record nodes' verdicts
	// Of one delivery.
	MeanHolders float64 `json:"mean_holders"`
	MostHolders int     `json:"most_holders"`
	// Verdicts is what the first record node had judged at the end of the rest. Other phases have none.
	Verdicts *custody.Overview `json:"verdicts,omitempty"`
}

type run struct {
	Config
	troupe       *troupe
	watch        *stopwatch
	understudies []understudy
	nodes        []*cluster.Node // record nodes first
	keepers      []*recordtest.Member
	users        []*user
	parcels      []*parcel
	verdicts     *custody.Overview
}

// Run passes each phase to done. It fails unless every delivery is certified,
// kept, read back from a node that lost its disk, and released. It needs Linux.
func Run(ctx context.Context, config Config, done func(Phase)) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout+config.Rest)
	defer cancel()
	reserved, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer reserved.Close()
	t := newTroupe(part{Port: reserved.Addr().(*net.TCPAddr).AddrPort().Port(), First: realKeepers, Count: min(config.Relays, timedSize), Relays: config.Relays})
	r := &run{Config: config, troupe: t, watch: t.watch}
	for range recordNodes + realKeepers {
		r.nodes = append(r.nodes, &cluster.Node{})
	}
	defer func() { cancel(); err = errors.Join(err, r.stop()) }()
	return measure(ctx, r.nodes, func(p Costs) {
		each := float64(t.Count)
		phase := Phase{
			Costs: p, Calls: r.watch.take(), Polls: float64(t.polls.Swap(0)) / each, PolledBytes: float64(t.polledBytes.Swap(0)) / each,
			Probes: t.probes.Swap(0), Lookups: t.lookups.Swap(0), Verdicts: r.verdicts,
		}
		phase.MeanHolders, phase.MostHolders = t.holdings.spread()
		r.verdicts = nil
		done(phase)
	},
		step{Name: "enrol", Do: r.enrol},
		step{Name: "hand off", Do: r.handOffAll},
		step{Name: "collect", Do: r.collectAll},
		step{Name: "rest", Do: r.rest},
		step{Name: "catch up", Do: r.catchUp},
		step{Name: "relist", Do: func(ctx context.Context) error { return r.awaitRoster(ctx, 0) }},
		step{Name: "leases end", Do: func(ctx context.Context) error { return wait.Sleep(ctx, record.LeaseHeld(r.troupe.Net)) }},
		step{Name: "complete", Do: func(ctx context.Context) error { return r.eachParcel(ctx, r.complete) }},
	)
}

func (r *run) stop() error {
	var errs []error
	for _, node := range r.nodes {
		if node.Name != "" && !node.Alive() {
			errs = append(errs, fmt.Errorf("%s ended by itself:\n%s", node.Name, node.LogTail(4000)))
		}
		errs = append(errs, node.Kill())
	}
	for _, u := range r.understudies {
		_ = u.cmd.Wait() // it was killed
	}
	r.troupe.running.Wait()
	return errors.Join(errs...)
}

func (r *run) launchRecordNode(ctx context.Context, i int) error {
	return launch(ctx, r.Binary, r.troupe.recordNode(i, filepath.Join(r.Dir, fmt.Sprint("record-", i))), r.nodes[i])
}

func (r *run) enrol(ctx context.Context) error {
	for i := range recordNodes {
		if err := r.launchRecordNode(ctx, i); err != nil {
			return err
		}
	}
	if err := r.enrolActors(ctx); err != nil {
		return err
	}
	r.troupe.listEveryone()
	for i := range realKeepers {
		r.keepers = append(r.keepers, r.troupe.Relay(i))
		if err := launch(ctx, r.Binary, r.troupe.relayNode(i, filepath.Join(r.Dir, fmt.Sprint("relay-", i))), r.nodes[recordNodes+i]); err != nil {
			return err
		}
	}
	for i := range mostRecipients + senders {
		u := &user{Member: r.troupe.User(fmt.Sprint("user-", i), 0)}
		u.client = transport.NewClient(u.Key, &transport.Line{})
		u.records, r.users = quorum.New(r.troupe.Net, u.Key, u.client), append(r.users, u)
		if err := r.watch.time(ctx, "join", func() error { return u.records.Join(ctx, u.Membership) }); err != nil {
			return err
		}
	}
	for _, u := range r.understudies {
		if err := u.play(); err != nil {
			return err
		}
	}
	return r.troupe.play(ctx)
}

func (r *run) enrolActors(ctx context.Context) error {
	for first := timedSize; first < r.Relays; first += troupeSize {
		p := r.troupe.part
		p.First, p.Count = realKeepers+first, min(r.Relays-first, troupeSize)
		u, err := hire(ctx, r.Understudy, p)
		if err != nil {
			return err
		}
		r.understudies = append(r.understudies, u)
	}
	err := r.troupe.enrol(ctx)
	for _, u := range r.understudies {
		if err == nil {
			err = u.done()
		}
	}
	return err
}

// view returns one record node's whole view.
func (r *run) view(ctx context.Context, node int) (reply wire.WatchReply, err error) {
	err = r.watch.time(ctx, "whole roster", func() (err error) {
		reply, err = transport.Do(ctx, r.users[0].client, r.troupe.Net.Records[node], wire.Watch, wire.WatchRequest{})
		return err
	})
	return reply, err
}

// awaitRoster waits until a node lists the real keepers, and all played relays
// but those that may have left.
func (r *run) awaitRoster(ctx context.Context, node int) error {
	return until(ctx, time.Second, func() (bool, error) {
		reply, err := r.view(ctx, node)
		listed := roster.New(reply.Delta.Up)
		for _, keeper := range r.keepers {
			if _, ok := listed.Get(keeper.ID()); !ok {
				return false, err
			}
		}
		gone := 2 * int(r.troupe.left.Load()) * r.Relays / r.troupe.Count // the understudies' are a guess
		return len(listed.Relays()) >= realKeepers+r.Relays-gone, err
	})
}

func until(ctx context.Context, pause time.Duration, try func() (bool, error)) error {
	for {
		if done, err := try(); done || err != nil {
			return err
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// spread does the numbers below n, on all callers.
func spread(ctx context.Context, n int, do func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callers)
	for i := 0; i < n && ctx.Err() == nil; i++ {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

func (r *run) eachParcel(ctx context.Context, do func(context.Context, *parcel) error) error {
	return spread(ctx, len(r.parcels), func(ctx context.Context, i int) error { return do(ctx, r.parcels[i]) })
}

func (r *run) handOffAll(ctx context.Context) error {
	if err := r.awaitRoster(ctx, 0); err != nil {
		return err
	}
	reply, err := r.view(ctx, 0)
	if err != nil {
		return err
	}
	relays := roster.New(reply.Delta.Up)
	r.parcels = make([]*parcel, r.Deliveries)
	return spread(ctx, r.Deliveries, func(ctx context.Context, i int) error {
		r.parcels[i] = r.newParcel(i, relays)
		return r.handOff(ctx, r.parcels[i], relays)
	})
}

// collectAll takes the recipients in rounds, so that those of one delivery overlap.
func (r *run) collectAll(ctx context.Context) error {
	return spread(ctx, mostRecipients*len(r.parcels), func(ctx context.Context, i int) error {
		if p, round := r.parcels[i%len(r.parcels)], i/len(r.parcels); round < len(p.recipients) {
			return r.collect(ctx, p, p.recipients[round])
		}
		return nil
	})
}

// rest asks for the news once a second, as a client with a saved roster does.
func (r *run) rest(ctx context.Context) error {
	reply, err := r.view(ctx, 0)
	if err != nil {
		return err
	}
	end := time.Now().Add(r.Rest)
	return until(ctx, time.Second, func() (bool, error) {
		request := wire.WatchRequest{From: reply.At}
		return time.Now().After(end), r.watch.time(ctx, "roster news", func() (err error) {
			reply, err = transport.Do(ctx, r.users[0].client, r.troupe.Net.Records[0], wire.Watch, request)
			if lost := reply.Backlog.LostDeliveries + reply.Unknown; err == nil && lost > 0 {
				return fmt.Errorf("the network is not at rest: a record node searches it for %d deliveries", lost)
			}
			r.verdicts = cmp.Or(reply.Checked, r.verdicts)
			return err
		})
	})
}

// catchUp gives the first record node an empty disk, and waits until it answers.
func (r *run) catchUp(ctx context.Context) error {
	if err := errors.Join(r.nodes[0].Kill(), os.RemoveAll(r.nodes[0].Dir)); err != nil {
		return err
	}
	if err := r.launchRecordNode(ctx, 0); err != nil {
		return err
	}
	known := 0
	for _, u := range r.users[mostRecipients:] {
		err := until(ctx, 100*time.Millisecond, func() (bool, error) {
			reply, err := transport.Do(ctx, u.client, r.troupe.Net.Records[0], wire.RecordList, wire.ListRequest{})
			known += len(reply.Deliveries)
			return err == nil, nil
		})
		if err != nil {
			return err
		}
	}
	if known != r.Deliveries {
		return fmt.Errorf("the node answers while it knows %d of %d deliveries", known, r.Deliveries)
	}
	return nil
}

func (r *run) awaitRelease(ctx context.Context, p *parcel) error {
	return r.watch.time(ctx, "release", func() error {
		return until(ctx, 20*time.Millisecond, func() (bool, error) {
			released, _, err := p.sender.records.Survey(ctx, []delivery.ID{p.ID})
			return len(released) > 0, err
		})
	})
}
