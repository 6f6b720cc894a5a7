package rig

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"baton/internal/core/geometry"
	"baton/internal/lab/workload"
)

// A Copy is a lot that a relay has signed for.
type Copy struct {
	Delivery string
	Lot      int
}

// cut returns the first fault that cuts a relay off. A workload's all come at one time.
func (r *run) cut() (workload.Fault, bool) {
	i := slices.IndexFunc(r.Faults, func(f workload.Fault) bool { return f.Kind == workload.CutOff })
	if i < 0 {
		return workload.Fault{}, false
	}
	return r.Faults[i], true
}

// noteInReach lists what this machine's relays hold that are neither cut off nor gone by the cut's end.
func (r *run) noteInReach(cut workload.Fault) {
	var copies []Copy
	for i, relay := range r.network.Relays {
		away := slices.ContainsFunc(r.Faults, func(f workload.Fault) bool {
			return f.Node == i && f.Kind != workload.RecordDies && f.Kind != workload.Slows && f.At < cut.At+cut.For
		})
		if away || r.relays[i].Remote {
			continue
		}
		for _, path := range relay.Files("*-*.lot") {
			name := strings.Split(filepath.Base(path), "-")
			lot, _ := strconv.Atoi(name[1])
			copies = append(copies, Copy{name[0], lot})
		}
	}
	r.note(func(p *Played) { p.InReach = copies })
}

// markStranded marks the recipients that were at work during the cut, on a delivery
// that was handed off before it, and of which too little was in reach.
func (p *Played) markStranded(cut workload.Fault, relays int) {
	for _, send := range p.Trips {
		if !send.Sends() || send.ID == "" || send.Started+send.Wait > cut.At || canRebuild(send, p.InReach, relays) {
			continue
		}
		for i, t := range p.Trips {
			if t.Delivery == send.Delivery && t.Started < cut.At+cut.For && t.Started+t.Wait > cut.At {
				p.Trips[i].Stranded = true
			}
		}
	}
}

// canRebuild reports whether copies have enough lots of each stripe of a send of one file.
func canRebuild(send Trip, copies []Copy, relays int) bool {
	const listingBytes = 80
	g, _ := geometry.PlanAmong(relays, listingBytes, send.Bytes) // it was sent
	lots, seen := make([]int, g.Stripes()), map[int]bool{}
	for _, c := range copies {
		if c.Delivery == send.ID && c.Lot < g.Lots() && !seen[c.Lot] {
			seen[c.Lot] = true
			lots[g.Stripe(c.Lot)]++
		}
	}
	return slices.Min(lots) >= g.Data
}

func (p *Played) writeInReach(to io.Writer) {
	var others []workload.Outcome
	for _, t := range p.Trips {
		if !t.Sends() && !t.Stranded {
			others = append(others, t.Outcome)
		}
	}
	if slices.ContainsFunc(p.Trips, func(t Trip) bool { return t.Stranded }) {
		fmt.Fprintln(to, "Without those who could not reach enough copies during the cut:")
		workload.WriteTable(to, others)
	}
}
