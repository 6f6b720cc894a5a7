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
	s := newSession(ctx, opts)
	defer s.close()
	c, err := s.newCensus(ctx)
	if err != nil {
		return CustodyReport{}, err
	}
	if report := c.reportOf(custody.Evidence{Shown: c.byKeepers(ctx)}); report.Released || report.Health.Endangered+report.Health.Lost == 0 {
		return report, nil
	}
	c.take(ctx)
	return c.report(), context.Cause(ctx)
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
