package books

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"baton/internal/lab/cluster"
)

// A step is one part of a measured run.
type step struct {
	Name string
	Do   func(context.Context) error
}

// Costs are what a step cost the nodes that were alive at its end.
type Costs struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	Load    string  `json:"load"` // the machine's average over the last minute
	Relays  Cost    `json:"relays"`
	Records Cost    `json:"record_nodes"`
}

// A Cost is that of one node among some.
type Cost struct {
	MeanCPUSeconds float64 `json:"mean_cpu_seconds"`
	MostCPUSeconds float64 `json:"most_cpu_seconds"`
	PeakBytes      int64   `json:"peak_bytes"` // of the largest, since its start
	DiskBytes      int64   `json:"disk_bytes"` // of the fullest
}

// measure does the steps in order, and passes each one's cost to done. It needs Linux.
func measure(ctx context.Context, nodes []*cluster.Node, done func(Costs), steps ...step) error {
	for _, s := range steps {
		before := map[int]time.Duration{} // by process, as a step may restart a node
		for _, node := range cluster.Live(nodes) {
			usage, err := node.Usage()
			if err != nil {
				return err
			}
			before[node.PID()] = usage.CPU
		}
		start := time.Now()
		if err := s.Do(ctx); err != nil {
			return fmt.Errorf("%s: %w", s.Name, err)
		}
		phase := Costs{Name: s.Name, Seconds: time.Since(start).Seconds()}
		if err := phase.charge(cluster.Live(nodes), before); err != nil {
			return err
		}
		done(phase)
	}
	return nil
}

func (p *Costs) charge(nodes []*cluster.Node, before map[int]time.Duration) error {
	costs, counts := map[string]*Cost{"relay": &p.Relays, "record": &p.Records}, map[string]float64{}
	for _, node := range nodes {
		usage, err := node.Usage()
		if err != nil {
			return err
		}
		c, cpu := costs[node.Role], (usage.CPU - before[node.PID()]).Seconds()
		counts[node.Role]++
		c.MeanCPUSeconds += (cpu - c.MeanCPUSeconds) / counts[node.Role]
		c.MostCPUSeconds, c.PeakBytes = max(c.MostCPUSeconds, cpu), max(c.PeakBytes, usage.PeakBytes)
	}
	for _, node := range nodes { // apart, since it is slow
		costs[node.Role].DiskBytes = max(costs[node.Role].DiskBytes, node.DiskBytes())
	}
	load, err := os.ReadFile("/proc/loadavg")
	p.Load, _, _ = strings.Cut(string(load), ".")
	return err
}

// String returns the phase as one line.
func (p Costs) String() string {
	cost := func(c Cost) string {
		return fmt.Sprintf("%.2f CPU s (%.2f%%, most %.2f%%), peak %d MB, disk %d MB",
			c.MeanCPUSeconds, 100*c.MeanCPUSeconds/p.Seconds, 100*c.MostCPUSeconds/p.Seconds, c.PeakBytes/1e6, c.DiskBytes/1e6)
	}
	return fmt.Sprintf("%-14s %6.1f s at load %s; relay %s; record node %s", p.Name, p.Seconds, p.Load, cost(p.Relays), cost(p.Records))
}
