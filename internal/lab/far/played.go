package far

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"baton/internal/lab/workload"
	"baton/internal/system/progress"
)

// Played is how a workload went on real processes. Every finished download was right.
type Played struct {
	Outcomes    []workload.Outcome `json:"outcomes"`
	ClientBytes int64              `json:"client_bytes"` // the most memory of any
	RelayBytes  int64              `json:"relay_bytes"`
	// Busiest has, for each machine, the share of its cores that was busy in its busiest 10 s.
	Busiest []float64      `json:"busiest"`
	Homes   workload.Homes `json:"homes"`
}

func (p *Played) add(other Played) {
	p.Outcomes, p.Busiest = append(p.Outcomes, other.Outcomes...), append(p.Busiest, other.Busiest...)
	p.ClientBytes, p.RelayBytes = max(p.ClientBytes, other.ClientBytes), max(p.RelayBytes, other.RelayBytes)
	p.Homes.Add(other.Homes)
}

// Text returns the table of stretches, and the first trips of p.Outcomes.
func (p Played) Text(worst int) string {
	var text strings.Builder
	workload.WriteTable(&text, p.Outcomes)
	p.Homes.Write(&text, p.Outcomes)
	for _, o := range p.Outcomes[:min(worst, len(p.Outcomes))] {
		fmt.Fprintf(&text, "delivery %d, recipient %d: %.0f Mbit/s in region %d, from %.0f s, needs %.0f s, stretch %.3f %.200s\n",
			o.Delivery, o.Recipient, o.Link.Mbit, o.Link.Region, o.Started.Seconds(), o.Needs().Seconds(), o.Stretch(), o.Error)
	}
	fmt.Fprintf(&text, "Memory: %d MB in a client, %d MB in a relay. Cores busy in a machine's busiest 10 s: median %.0f%%, most %.0f%%.",
		p.ClientBytes/1e6, p.RelayBytes/1e6, 100*workload.Quantile(p.Busiest, 0.5), 100*workload.Quantile(p.Busiest, 1))
	return text.String()
}

// busiest watches this machine's cores until ctx ends.
func busiest(ctx context.Context) ([]float64, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	var most, lastBusy, lastIdle float64
	for first := true; first || progress.Sleep(ctx, 10*time.Second) == nil; first = false {
		stat, err := system.Stat()
		if err != nil {
			return nil, err
		}
		cpu := stat.CPUTotal
		busy, idle := cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ+cpu.Steal, cpu.Idle+cpu.Iowait
		if !first {
			most = max(most, (busy-lastBusy)/(busy-lastBusy+idle-lastIdle))
		}
		lastBusy, lastIdle = busy, idle
	}
	return []float64{most}, nil
}
