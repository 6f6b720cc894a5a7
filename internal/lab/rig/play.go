package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/core/network"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/rig/lines"
	"baton/internal/system/wait"
)

// manyHosts would take minutes to invite one by one.
const manyHosts = 400

// A run is one machine's part of a plan under way. Every machine knows all hosts.
type run struct {
	Stage
	Plan
	network hosted.Network
	lines   *lines.Net
	clients client.Recorder
	began   time.Time

	ports           []*lines.Port
	records, relays []*lines.Port
	successor       *lines.Port // of a record node
	users           []*traveller

	rebooting sync.WaitGroup

	mu     sync.Mutex
	played Played
	struck []history.Event
}

// Play returns, on the first machine, what happened on all. It fails if the run could not
// begin. What goes wrong later spoils no figure, and is for [Played.Err] to tell.
func Play(ctx context.Context, stage Stage, plan Plan) (_ Played, err error) {
	r := &run{Stage: stage, Plan: plan}
	r.network.Config, r.network.TimeScale = stage.Config, plan.TimeScale
	r.network.Rendezvous.Machines, r.network.Rendezvous.Self = stage.Machines, stage.Self
	r.cast()
	r.network.InGroups, r.network.Measured = len(r.ports) > manyHosts, r.Table
	leave, err := r.network.Rendezvous.Open(ctx)
	if err != nil {
		return Played{}, err
	}
	defer func() { leave(err) }()
	if stage.Logs != "" {
		if err := os.MkdirAll(stage.Logs, 0o755); err != nil {
			return Played{}, err
		}
	}
	file := filepath.Join(r.Dir, history.File)
	if r.clients.History, err = history.Create(file); err != nil {
		return Played{}, err
	}
	if err := errors.Join(r.play(ctx), r.clients.History.Close(), ctx.Err()); err != nil {
		return Played{}, err
	}
	if r.played.Events, err = history.Read(file); err != nil {
		return Played{}, err
	}
	return r.gather(ctx)
}

func (r *run) say(step string) {
	if r.Say != nil && r.Self == 0 {
		r.Say(step)
	}
}

// note changes what this machine will report.
func (r *run) note(change func(*Played)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.played)
}

// check notes a failure of the rig's own.
func (r *run) check(err error) {
	if err != nil {
		r.note(func(p *Played) { p.Trouble = append(p.Trouble, fmt.Sprintf("machine %d: %v", r.Self, err)) })
	}
}

// meet waits for the other machines, and returns a moment by which all will know that.
func (r *run) meet(ctx context.Context, name string) (time.Time, error) {
	at, err := r.network.Rendezvous.Meet(ctx, name)
	return at.Add(time.Duration(len(r.Machines)) * 5 * time.Millisecond), err
}

func (r *run) await(ctx context.Context, at time.Duration) error {
	return wait.Sleep(ctx, time.Until(r.began.Add(at)))
}

func (r *run) play(ctx context.Context) (err error) {
	if r.Table {
		r.say("timing the machines' disks and cores")
		r.measureFloor()
	}
	r.say("starting the network")
	if !r.Loopback {
		stop, err := r.lines.Start(ctx)
		if err != nil {
			return err
		}
		defer func() { r.check(stop()) }()
	}
	r.check(r.listHosts())
	defer func() { r.check(r.stopNodes()) }()
	if err := r.startNodes(ctx); err != nil {
		return err
	}
	r.say("joining, and writing the packages")
	if err := r.prepare(ctx); err != nil {
		return err
	}
	if r.PlainTCP {
		if err := r.timePlainTCP(ctx); err != nil {
			return err
		}
	}
	if r.began, err = r.meet(ctx, "ready"); err != nil {
		return err
	}
	r.clients.History.Add(history.Event{Setting: &history.Setting{Seed: r.Seed, Spare: network.DefaultFaulty(len(r.records)), Unwatched: !r.Mend}})
	if err := r.transfer(ctx); err != nil {
		return err
	}
	r.say("checking")
	r.countHomes(ctx)
	r.conclude(ctx)
	_, err = r.meet(ctx, "concluded")
	return err
}

func (r *run) startNodes(ctx context.Context) error {
	if r.Loopback {
		return r.network.StartOnLoopback(ctx, hostsOf(r.records), hostsOf(r.relays), hostsOf(r.ports[1+len(r.records)+len(r.relays):]))
	} else if _, err := r.meet(ctx, "linked"); err != nil {
		return err
	}
	return r.network.Start(ctx, hostsOf(r.records), hostsOf(r.relays))
}

// transfer is the part that is measured.
func (r *run) transfer(ctx context.Context) error {
	r.chargeNodes(-1, r.network.Local()...)
	aside, stop := context.WithCancel(ctx)
	var background, work sync.WaitGroup
	background.Go(func() { r.strike(aside) })
	background.Go(func() { r.meter(aside) })
	background.Go(func() {
		if cut, ok := r.cut(); ok && r.await(aside, cut.At) == nil {
			r.noteInReach(cut)
		}
	})
	for _, n := range r.network.Local() {
		if r.Table {
			at := r.ports[slices.IndexFunc(r.ports, func(p *lines.Port) bool { return p.Host == n.Host })]
			background.Go(func() { r.watchNode(aside, at, n) })
		}
	}
	work.Go(func() { r.replace(ctx) })
	if r.InStages {
		r.travelInStages(ctx)
	} else {
		r.say("sending and receiving")
		r.travelAll(ctx, r.local())
	}
	work.Wait()
	_, err := r.meet(ctx, "done")
	stop()
	background.Wait()
	r.rebooting.Wait()
	r.chargeNodes(1, r.network.Local()...)
	return err
}

// stopNodes notes which have ended by themselves, and how long the faults have lasted.
func (r *run) stopNodes() (err error) {
	for _, fault := range r.struck {
		r.clients.History.Add(fault)
	}
	for _, n := range r.network.Local() {
		if n.Crashed() {
			r.clients.History.Add(history.Event{Exit: &history.Exit{Node: n.Name, Code: -1, Log: n.LogTail(4000)}})
		}
		err = errors.Join(err, n.Kill())
		r.keepLog(n.Role, n.Host, n.LogTail(1<<30))
	}
	return errors.Join(err, r.network.Stop())
}

// listHosts says which host is which, for readers of the logs.
func (r *run) listHosts() error {
	if r.Self > 0 || r.Logs == "" {
		return nil
	}
	var text strings.Builder
	for _, p := range r.ports {
		fmt.Fprintf(&text, "%s %s machine=%d region=%d broken=%t: %s\n", p.Name, p.Public, p.Machine, p.Region, p.Broken || p.Hidden, r.kindOf(p))
	}
	return os.WriteFile(filepath.Join(r.Logs, "hosts.txt"), []byte(text.String()), 0o644)
}

// keepLog saves a process's log. The first machine also gets its end.
func (r *run) keepLog(role string, h *hosted.Host, text string) {
	const allEndsBytes = 24e6
	name := fmt.Sprintf("%s-%s-%.0f.log", role, h.Name, h.Mbit)
	if r.Logs != "" {
		r.check(os.WriteFile(filepath.Join(r.Logs, name), []byte(text), 0o644))
	}
	if r.Self > 0 {
		end := fmt.Sprintf("=== %s on machine %d\n%s\n", name, r.Self, text[max(0, len(text)-allEndsBytes/len(r.ports)):])
		r.note(func(p *Played) { p.LogEnds = append(p.LogEnds, end) })
	}
}

// gather adds up and judges what all machines saw.
func (r *run) gather(ctx context.Context) (all Played, _ error) {
	own, err := json.Marshal(part{r.played, r.played.trimmed(len(r.users))})
	if err != nil {
		return all, err
	}
	texts, lost, err := r.network.Rendezvous.Gather(ctx, "played", string(own))
	if err != nil || r.Self > 0 {
		return all, err
	}
	for _, text := range texts {
		var one part
		if err := json.Unmarshal([]byte(text), &one); err != nil {
			return all, err
		}
		one.Played.bulk = one.Bulk
		all.add(one.Played)
	}
	for machine, why := range lost {
		all.Trouble = append(all.Trouble, fmt.Sprintf("machine %d, with %s, was lost: %s", machine, r.hostsOn(machine), why))
	}
	slices.Sort(all.Trouble)
	if all.judge(r); r.Table {
		all.completeSpent(r)
	}
	return all, all.keep(r.Logs)
}
