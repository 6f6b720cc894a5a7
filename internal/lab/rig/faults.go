package rig

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/rig/lines"
	"baton/internal/lab/workload"
)

// strike carries out the faults of this machine's hosts, until ctx ends.
func (r *run) strike(ctx context.Context) {
	for _, fault := range r.Faults {
		ports, nodes := r.relays, r.network.Relays
		if fault.Kind == workload.RecordDies {
			ports, nodes = r.records, r.network.Records
		}
		if !ports[fault.Node].Remote && r.await(ctx, fault.At) == nil {
			r.noteFault(string(fault.Kind), nodes[fault.Node])
			r.check(r.hit(context.WithoutCancel(ctx), fault, ports[fault.Node], nodes[fault.Node]))
		}
	}
}

func (r *run) hit(ctx context.Context, fault workload.Fault, at *lines.Port, n *hosted.Node) error {
	switch {
	case fault.Destroys():
		return errors.Join(at.Cut(ctx, true), r.kill(n))
	case fault.Kind == workload.Freezes:
		return n.Pause()
	case fault.Kind == workload.Slows:
		return at.Slow(ctx)
	case fault.Kind == workload.Throttled:
		time.AfterFunc(fault.For, func() { r.check(at.Throttle(ctx, false)) })
		return at.Throttle(ctx, true)
	case fault.Kind == workload.Reboots:
		r.rebooting.Go(func() {
			time.Sleep(fault.For)
			r.check(n.Start())
		})
	case fault.Kind == workload.CutOff:
		time.AfterFunc(fault.For, func() { r.check(at.Cut(ctx, false)) })
		return at.Cut(ctx, true)
	}
	return r.kill(n)
}

// noteFault keeps a fault for the history, where it will last until the run's end.
func (r *run) noteFault(kind string, n *hosted.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.struck = append(r.struck, history.Event{Start: time.Now(), Fault: &history.Fault{Kind: kind, Nodes: []string{n.Name}}})
}

func (r *run) kill(n *hosted.Node) error {
	if n.Crashed() { // which a kill would hide
		return nil
	}
	r.chargeNodes(1, n)
	return n.Kill()
}

func (r *run) killFullest() {
	fullest := cluster.Fullest(processes(r.network.Relays), r.Kill)
	for _, n := range r.network.Relays {
		if slices.Contains(fullest, n.Node) {
			r.noteFault(string(workload.Dies), n)
			r.check(r.kill(n))
		}
	}
}

// replace gives a dead record node its successor, if one is planned.
func (r *run) replace(ctx context.Context) {
	fault, planned := r.Replaced()
	ctx, cancel := context.WithDeadline(ctx, r.began.Add(r.Timeout))
	defer cancel()
	if !planned || r.await(ctx, fault.At+fault.For) != nil {
		return
	}
	start, dead := time.Now(), r.network.Records[fault.Node]
	err := r.network.Replace(ctx, dead, r.successor.Host)
	if r.check(err); r.Self == 0 {
		r.clients.History.Add(history.Event{Start: start, Change: &history.Change{Number: 1, Leaves: dead.Addr, Joins: r.successor.Public.String(), Done: err == nil}})
		if err == nil {
			r.note(func(p *Played) { p.Replaced = time.Since(start) })
		}
	}
}

func processes(nodes []*hosted.Node) (all []*cluster.Node) {
	for _, n := range nodes {
		all = append(all, n.Node)
	}
	return all
}
