package far

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/sample"
	"baton/internal/lab/workload"
	"baton/internal/system/progress"
)

// A Stage is where a workload is played.
type Stage struct {
	hosted.Config
	Congestion string
	Timeout    time.Duration // from the start, after which every trip that still runs has failed
	// Machines has the address of each machine that shares the hosts, and Self is this one's
	// place among them. Each runs the same call. None means one machine.
	Machines []string
	Self     int
}

type play struct {
	Stage
	workload.Workload
	fabric          *fabric
	network         *hosted.Network
	records, relays []*port
	parcels         []*parcel

	mu     sync.Mutex
	played Played
}

// Play runs a workload on real processes, and returns what happened on all machines.
// A wrong download is an error.
func Play(ctx context.Context, stage Stage, w workload.Workload) (_ Played, err error) {
	p := &play{Stage: stage, Workload: w}
	p.fabric = &fabric{seed: w.Seed, trips: workload.RoundTrips, congestion: stage.Congestion}
	p.network = &hosted.Network{Config: stage.Config, TimeScale: workload.TimeScale}
	desk := p.plan()
	p.fabric.spread(len(stage.Machines), stage.Self)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := p.fabric.join(ctx, stage.Machines, stage.Self, &p.network.Board, fail); err != nil {
		return Played{}, err
	}
	stop, err := p.fabric.start(ctx)
	if err != nil {
		return Played{}, err
	}
	defer stop()
	p.network.Desk = desk.Host
	if err = p.setUp(ctx); err == nil {
		err = p.run(ctx)
		p.countHomes(ctx)
	}
	if err := errors.Join(err, p.network.Stop()); err != nil {
		return Played{}, err
	}
	return p.gather(ctx)
}

func (p *play) plan() (desk *port) {
	add := func(link workload.Link, at place) *port {
		at.site = link.Region
		return p.fabric.plan(at, link.Mbit, link.Queue, workload.PacketBytes)
	}
	desk = add(p.Records[0], place{sound: true})
	for _, link := range p.Records {
		p.records = append(p.records, add(link, place{sound: true}))
	}
	for _, relay := range p.Relays {
		at := add(relay.Link, place{hidden: relay.HalfHidden})
		at.DiskBytes, p.relays = relay.DiskBytes, append(p.relays, at)
	}
	for i, d := range p.Deliveries {
		made := &parcel{path: filepath.Join(p.Dir, "sources", fmt.Sprint("package-", i))}
		for _, trip := range append([]workload.Trip{d.Sender}, d.Recipients...) {
			made.ports = append(made.ports, add(trip.Link, place{}))
		}
		p.parcels = append(p.parcels, made)
	}
	return desk
}

// setUp returns once every machine has its nodes, users and sources ready.
func (p *play) setUp(ctx context.Context) error {
	if err := p.moveHome(ctx); err != nil {
		return err
	}
	if _, err := p.meet(ctx, "linked", ""); err != nil {
		return err
	}
	if err := p.network.Start(ctx, hostsOf(p.records), hostsOf(p.relays)); err != nil {
		return err
	}
	var group errgroup.Group // a machine's turn must not wait for another's
	for i, parcel := range p.parcels {
		group.Go(func() error { return parcel.prepare(ctx, p.network, p.Deliveries[i].Bytes, p.Seed<<16+uint64(i)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err := p.meet(ctx, "ready", "")
	return err
}

// playedNote is the last that a machine posts.
const playedNote = "played"

func noteOf(name string, machine int) string { return fmt.Sprint(name, " on machine ", machine) }

// meet posts text, and returns what each machine has posted under the same name.
func (p *play) meet(ctx context.Context, name, text string) ([]string, error) {
	p.network.Board.Post(noteOf(name, p.Self), text)
	all := make([]string, max(len(p.Machines), 1))
	for i := range all {
		var err error
		if all[i], err = p.network.Board.Read(ctx, noteOf(name, i)); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (p *play) run(ctx context.Context) error {
	began := time.Now()
	aside, stop := context.WithCancel(ctx)
	var background errgroup.Group
	background.Go(func() error { return p.strike(aside, began) })
	background.Go(func() (err error) {
		p.played.Busiest, err = busiest(aside)
		return err
	})
	var trips errgroup.Group
	for i, parcel := range p.parcels {
		for user, at := range parcel.ports {
			if !at.Remote {
				trips.Go(func() error { return p.travel(ctx, began, i, user) })
			}
		}
	}
	err := trips.Wait()
	if err == nil {
		_, err = p.meet(ctx, "done", "")
	}
	stop()
	return errors.Join(err, background.Wait())
}

// strike carries out the faults of this machine's hosts, until ctx ends.
func (p *play) strike(ctx context.Context, began time.Time) error {
	for _, fault := range p.Faults {
		at, node := p.relays, p.network.Relays
		if fault.Kind == workload.RecordDies {
			at, node = p.records, p.network.Records
		}
		if progress.Sleep(ctx, time.Until(began.Add(fault.At))) != nil {
			break
		} else if at[fault.Node].Remote {
			continue
		}
		var err error
		switch victim := at[fault.Node]; fault.Kind {
		case workload.Dies, workload.RecordDies:
			err = node[fault.Node].Signal(os.Kill)
		case workload.Freezes:
			err = node[fault.Node].Signal(cluster.Pause)
		case workload.Slows:
			victim.slowed.Store(true)
		case workload.CutOff:
			victim.cutOff.Store(true)
			time.AfterFunc(fault.For, func() { victim.cutOff.Store(false) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A handoff is what a sender's machine tells its recipients'.
type handoff struct {
	Delivery string // "" if the send failed
	Manifest sample.Manifest
}

// travel plays one trip: the send if user is 0, and else a receive.
func (p *play) travel(ctx context.Context, began time.Time, index, user int) error {
	d, parcel, key := p.Deliveries[index], p.parcels[index], fmt.Sprint("handoff ", index)
	trip := append([]workload.Trip{d.Sender}, d.Recipients...)[user]
	outcome := workload.Outcome{Seed: p.Seed, Delivery: index, Recipient: user - 1, Bytes: d.Bytes, Link: trip.Link}
	if err := progress.Sleep(ctx, time.Until(began.Add(trip.At))); err != nil {
		return err
	}
	if user == 0 {
		id, err := p.time(ctx, began, outcome, parcel.people[0], "send", parcel.path, "--to", parcel.recipients(), "--keep", p.Keep.String(), "--verbose")
		told, _ := json.Marshal(handoff{id, parcel.manifest})
		p.network.Board.Post(key, string(told))
		return errors.Join(err, os.Remove(parcel.path))
	}
	var sent handoff
	told, err := p.network.Board.Read(ctx, key)
	if err := errors.Join(err, json.Unmarshal([]byte(told), &sent)); err != nil {
		return err
	} else if sent.Delivery == "" {
		outcome.Error = "it was never handed off"
		p.note(outcome, 0)
		return nil
	}
	out := filepath.Join(p.Dir, "downloads", parcel.ports[user].Name)
	got, err := p.time(ctx, began, outcome, parcel.people[user], "receive", sent.Delivery, "--out", out)
	if err == nil && got != "" {
		err = sent.Manifest.Check(filepath.Join(out, filepath.Base(parcel.path)))
	}
	return errors.Join(err, os.RemoveAll(out))
}

// time runs a user's command and notes its outcome. It returns the delivery, or "" if the command failed.
func (p *play) time(ctx context.Context, began time.Time, o workload.Outcome, who *hosted.Person, args ...string) (string, error) {
	o.Started = time.Since(began)
	result, done, failure := within(ctx, who, p.Timeout-o.Started, args...)
	o.Wait, o.Moved, o.Error = result.Wall, max(done.SentBytes, done.ReceivedBytes), failure
	p.note(o, result.PeakBytes)
	return done.Delivery, p.network.KeepLog(fmt.Sprint(args[0], "-", o.Delivery), who.Host, result.Stderr)
}

func (p *play) note(o workload.Outcome, peakBytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.played.Outcomes, p.played.ClientBytes = append(p.played.Outcomes, o), max(p.played.ClientBytes, peakBytes)
}

// gather adds up what all machines saw.
func (p *play) gather(ctx context.Context) (all Played, _ error) {
	for _, relay := range p.network.Relays {
		if relay.Process != nil {
			p.played.RelayBytes = max(p.played.RelayBytes, relay.Wait().PeakBytes)
		}
	}
	own, _ := json.Marshal(p.played)
	texts, err := p.meet(ctx, playedNote, string(own))
	if err != nil {
		return all, err
	}
	for _, text := range texts {
		var one Played
		if err := json.Unmarshal([]byte(text), &one); err != nil {
			return all, err
		}
		all.add(one)
	}
	slices.SortFunc(all.Outcomes, workload.WorstFirst)
	return all, nil
}
