package rig

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/workload"
)

const (
	footprintEvery = time.Minute
	// footprintFile, among the logs, gains a line for each reading while the run goes on.
	footprintFile = "footprints.jsonl"
	// footprintRow is the time that one row of the report covers.
	footprintRow = 15 * time.Minute
)

// A Footprint is what one node had in use at one time.
type Footprint struct {
	At   time.Duration `json:"at"`
	Node string        `json:"node"`
	Role string        `json:"role"`
	cluster.Footprint
}

// watchFootprints reads this machine's live nodes until ctx ends.
func (r *run) watchFootprints(ctx context.Context) {
	file := io.Discard
	if r.Logs != "" {
		created, err := os.Create(filepath.Join(r.Logs, footprintFile))
		if r.check(err); err != nil {
			return
		}
		defer created.Close()
		file = created
	}
	nodes := r.network.Local()
	for at := footprintEvery; r.await(ctx, at) == nil; at += footprintEvery {
		for _, n := range nodes {
			if used, err := n.Footprint(); err == nil && n.Alive() {
				reading := Footprint{at, n.Name, n.Role, used}
				r.check(json.NewEncoder(file).Encode(reading))
				r.note(func(p *Played) { p.Footprints = append(p.Footprints, reading) })
			}
		}
	}
}

// writeFootprints shows how the nodes grew, if the run was long enough for two rows.
func (p *Played) writeFootprints(to io.Writer) {
	if len(p.Footprints) == 0 {
		return
	}
	last := slices.MaxFunc(p.Footprints, func(a, b Footprint) int { return cmp.Compare(a.At, b.At) }).At
	if last < 2*footprintRow {
		return
	}
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "median, most\tto minute\tmemory MB\tdescriptors\tthreads\tlog kB\tother files MB")
	for _, role := range []string{"relay", "record"} {
		for from := time.Duration(0); from < last; from += footprintRow {
			var columns [5][]float64
			for _, f := range p.Footprints {
				if f.Role == role && from < f.At && f.At <= from+footprintRow {
					for i, value := range []float64{float64(f.MemoryBytes) / 1e6, float64(f.Descriptors), float64(f.Threads), float64(f.LogBytes) / 1e3, float64(f.DiskBytes) / 1e6} {
						columns[i] = append(columns[i], value)
					}
				}
			}
			fmt.Fprintf(table, "%s\t%.0f", role, min(from+footprintRow, last).Minutes())
			for _, column := range columns {
				fmt.Fprintf(table, "\t%.0f, %.0f", workload.Quantile(column, 0.5), workload.Quantile(column, 1))
			}
			fmt.Fprintln(table)
		}
	}
}
