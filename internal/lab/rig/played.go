package rig

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/lab/rig/checker"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/spent"
	"baton/internal/lab/workload"
)

// Skew is how far apart the clocks of several machines are taken to be at most.
const Skew = 200 * time.Millisecond

// A Trip is one timed transfer.
type Trip struct {
	workload.Outcome
	Cost
	Host    string  `json:"host"`
	Machine int     `json:"machine"`
	Wire    int64   `json:"wire"`  // bytes over its line, with headers and what TCP sent again
	Usual   int64   `json:"usual"` // of those, in its median second
	Traffic Traffic `json:"traffic"`
	// Neighbour is the bytes that one other connection moved on its line meanwhile.
	Neighbour int64 `json:"neighbour,omitempty"`
	Direct    int64 `json:"direct"` // of those, straight from outbound-only relays
	// ID is its delivery's, and Stranded says that too few copies of that were in reach during a cut.
	ID       string `json:"id"`
	Stranded bool   `json:"stranded,omitempty"`
}

func (t Trip) line() string {
	text := fmt.Sprintf("delivery %d, recipient %d: %.0f Mbit/s in region %d, from %.0f s, needs %.0f s, stretch %.3f",
		t.Delivery, t.Recipient, t.Line.Mbit, t.Line.Region, t.Started.Seconds(), t.Needs().Seconds(), t.Stretch())
	if t.Error != "" {
		return fmt.Sprintf("%s %.200s", text, t.Error)
	}
	start, middle, end := t.Traffic.idle(t.Wait)
	return fmt.Sprintf("%s, idle for %.1f s at the start, %.1f in the middle and %.1f at the end", text, start, middle, end)
}

// Played is how a plan went.
type Played struct {
	Trips   []Trip             `json:"outcomes"` // in the order of the workload
	Plain   []workload.Outcome `json:"plain_tcp,omitempty"`
	Verdict checker.Report     `json:"verdict"`
	Trouble []string           `json:"trouble,omitempty"` // of the rig and its machines

	Relays      Cost           `json:"relays"` // during the transfers
	Records     Cost           `json:"record_nodes"`
	Machines    []Machine      `json:"machines"`
	Uplink      []float64      `json:"uplink"` // the share of the reachable relays' that was in use, in each 10 s
	Homes       workload.Homes `json:"homes"`
	Replaced    time.Duration  `json:"replaced,omitempty"`     // what a record node's replacement took
	StoredBytes int64          `json:"stored_bytes,omitempty"` // between the stages
	Idle        *Idle          `json:"idle,omitempty"`
	Repair      *Repair        `json:"repair,omitempty"`

	bulk `json:"-"`
}

// bulk is what stays out of the result.
type bulk struct {
	Events  []history.Event
	LogEnds []string
	InReach []Copy // during a cut
	Spent   spent.Run
}

// A part is what one machine posts.
type part struct {
	Played Played
	Bulk   bulk
}

// trimmed bounds the stacks of commands that hung, which their logs have in full.
func (b bulk) trimmed(users int) bulk {
	const allStacksBytes = 12e6
	for _, e := range b.Events {
		if c := e.Command; c != nil {
			c.Stderr = c.Stderr[:min(len(c.Stderr), allStacksBytes/users)]
		}
	}
	return b
}

func (p *Played) add(other Played) {
	p.Trips, p.Plain, p.Trouble = append(p.Trips, other.Trips...), append(p.Plain, other.Plain...), append(p.Trouble, other.Trouble...)
	p.Machines, p.Events, p.LogEnds = append(p.Machines, other.Machines...), append(p.Events, other.Events...), append(p.LogEnds, other.LogEnds...)
	p.InReach = append(p.InReach, other.InReach...)
	p.Spent.Add(other.Spent)
	p.Relays.add(other.Relays)
	p.Records.add(other.Records)
	p.Idle = cmp.Or(p.Idle, other.Idle)
	p.Homes.Add(other.Homes)
	p.Replaced, p.StoredBytes, p.Repair = p.Replaced+other.Replaced, p.StoredBytes+other.StoredBytes, cmp.Or(p.Repair, other.Repair)
	for i, share := range other.Uplink {
		if i == len(p.Uplink) {
			p.Uplink = append(p.Uplink, 0)
		}
		p.Uplink[i] += share
	}
}

func (p *Played) judge(r *run) {
	slices.SortFunc(p.Trips, func(a, b Trip) int { return cmp.Or(a.Delivery-b.Delivery, a.Recipient-b.Recipient) })
	if cut, ok := r.cut(); ok {
		p.markStranded(cut, len(r.Relays))
	}
	p.Verdict = checker.Check(p.Events, Skew*time.Duration(min(len(r.Machines)/2, 1)))
	p.Verdict.Violations = slices.DeleteFunc(p.Verdict.Violations, func(v checker.Violation) bool { return r.SendOnly && v.Rule == checker.Lost })
}

// keep writes the result, the history and the ends of other machines' logs.
func (p *Played) keep(dir string) error {
	if dir == "" {
		return nil
	}
	all, err := history.Create(filepath.Join(dir, history.File))
	if err != nil {
		return err
	}
	for _, e := range p.Events {
		all.Add(e)
	}
	result, err := json.Marshal(p)
	if len(p.LogEnds) > 0 {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, "others.log"), []byte(strings.Join(p.LogEnds, "")), 0o644))
	}
	if len(p.Spent.Processes) > 0 {
		err = errors.Join(err, p.Spent.Save(filepath.Join(dir, spentFile)))
	}
	return errors.Join(err, all.Close(), os.WriteFile(filepath.Join(dir, "played.json"), result, 0o644))
}

// Err tells of broken promises, and of the rig's own trouble.
func (p *Played) Err() error {
	const shown = 10
	lines := slices.Clone(p.Trouble[:min(shown, len(p.Trouble))])
	for _, v := range p.Verdict.Violations[:min(shown, len(p.Verdict.Violations))] {
		text, _, _ := strings.Cut(v.Text, "SIGQUIT") // the history has the stacks
		lines = append(lines, fmt.Sprintf("BROKEN %s: %.3000s", v.Rule, text))
	}
	text := strings.Join(lines, "\n")
	if len(p.Verdict.Violations) > 0 {
		return fault.Integrity.Errorf("promises were broken, %d times:\n%s", len(p.Verdict.Violations), text)
	} else if text != "" {
		return errors.New(text)
	}
	return nil
}

// Text returns the table of stretches, the worst trips, and what the machines did.
func (p *Played) Text(worst int) string {
	var text strings.Builder
	var outcomes []workload.Outcome
	var clientBytes int64
	for _, t := range p.Trips {
		outcomes, clientBytes = append(outcomes, t.Outcome), max(clientBytes, t.PeakBytes)
	}
	workload.WriteTable(&text, outcomes)
	workload.WriteOverruns(&text, outcomes)
	p.writeInReach(&text)
	p.Homes.Write(&text, outcomes)
	trips := slices.SortedStableFunc(slices.Values(p.Trips), func(a, b Trip) int { return workload.WorstFirst(a.Outcome, b.Outcome) })
	for _, t := range trips[:min(worst, len(trips))] {
		fmt.Fprintln(&text, t.line())
	}
	if len(p.Plain) > 0 {
		text.WriteString("Plain TCP on the same links:\n")
		workload.WriteTable(&text, p.Plain, workload.Bands[0])
	}
	if len(p.Uplink) > 0 {
		peak := slices.Index(p.Uplink, slices.Max(p.Uplink))
		fmt.Fprintf(&text, "Reachable relays' uplink in use: %.0f%% in the 10 s from %d s. At most %d deliveries were live at once.\n",
			100*p.Uplink[peak], 10*peak, workload.MostLive(outcomes))
	}
	if p.Replaced > 0 {
		fmt.Fprintf(&text, "A record node was replaced in %.1f s.\n", p.Replaced.Seconds())
	}
	fmt.Fprintf(&text, "Memory: %d MB in a client, %d in a relay, %d in a record node. ", clientBytes/1e6, p.Relays.PeakBytes/1e6, p.Records.PeakBytes/1e6)
	p.writeMachines(&text, worst)
	fmt.Fprintf(&text, "The checker finds %d violations in %d commands.", len(p.Verdict.Violations), p.Verdict.Counts["commands"])
	if table := p.Spent.Table(worst); table != "" {
		text.WriteString("\n" + table)
	}
	return text.String()
}

func (p *Played) writeMachines(to io.Writer, worst int) {
	const tooBusy = 0.7
	var busiest []float64
	for _, m := range p.Machines {
		busiest = append(busiest, m.Busiest())
	}
	over := slices.DeleteFunc(slices.Clone(p.Machines), func(m Machine) bool { return m.Busiest() <= tooBusy })
	fmt.Fprintf(to, "Cores busy in a machine's busiest 10 s: median %.0f%%, most %.0f%%; %d of %d machines were over %.0f%%.\n",
		100*workload.Quantile(busiest, 0.5), 100*workload.Quantile(busiest, 1), len(over), len(busiest), 100*tooBusy)
	slices.SortFunc(over, func(a, b Machine) int { return cmp.Compare(b.Busiest(), a.Busiest()) })
	for _, m := range over[:min(worst, len(over))] {
		fmt.Fprintf(to, "machine %d, with %s: %.0f%% from %d s\n", m.Number, m.Hosts, 100*m.Busiest(), 10*slices.Index(m.Busy, m.Busiest()))
	}
}
