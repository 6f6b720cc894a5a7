package recipient

import (
	"context"

	"baton/internal/core/custody"
	"baton/internal/core/placement"
)

// Verdict says how well a delivery that was handed off is held. Where its keepers
// know of enough holders it takes their word, which costs three calls. Otherwise
// it asks the holders, as [Custody] does.
func Verdict(ctx context.Context, opts Options) (CustodyReport, error) {
	return judge(ctx, opts, (*census).estimate, true)
}

func (c *census) estimate(ctx context.Context) CustodyReport {
	if report := c.reportOf(custody.Evidence{Shown: c.byKeepers(ctx)}); report.Released || report.Health.Endangered+report.Health.Lost == 0 {
		return report
	}
	c.take(ctx)
	return c.report()
}

// byKeepers returns the holders that pass their keepers' probes.
func (c *census) byKeepers(ctx context.Context) (holdings []placement.Holding) {
	holders, _ := c.finder.askKeepers(ctx, c.relays, c.timeout) // with none, the holders are asked
	for _, h := range holders.All() {
		if relay, listed := c.relays.Get(h.ID); listed && h.Current {
			holdings = append(holdings, placement.Holding{Relay: relay, Lots: h.Record.Lots, Placed: h.Record.Lots})
		}
	}
	return holdings
}
