package recipient

import (
	"context"
	"math/rand/v2"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/remote/holder"
)

// sampleSize holders take about 60 KB to ask.
const sampleSize = 12

// Verdict says how well a delivery that was handed off is held, for fewer bytes than [Custody] takes. It
// audits the holders on which the keepers differ, and has a sample of the others look at their disks. If one
// of those fails, or the delivery seems to be in danger, it asks them all. Calls at once share a window.
func Verdict(ctx context.Context, opts Options, window *holder.Window) (CustodyReport, error) {
	s := newSession(ctx, opts)
	defer s.close()
	c, err := s.newCensus(ctx, window)
	if err != nil {
		return CustodyReport{}, err
	}
	if s.released() {
		return c.report(), nil
	}
	if c.sample(ctx) {
		if report := c.report(); report.Health.Endangered == 0 && !c.portsInDoubt(report) {
			return report, context.Cause(ctx)
		}
	}
	c.take(ctx)
	return c.report(), context.Cause(ctx)
}

// portsInDoubt reports whether a short delivery may only lack word from open ports that hold none of it.
func (c *census) portsInDoubt(report CustodyReport) bool {
	unheard := func(id identity.ID) bool { return !c.heard[id] && c.vouched[id].Len() == 0 }
	return report.Verdict != placement.Safe && placement.CheckAnsweringPorts(report.Wanted, c.relays, unheard) != nil
}

// sample reports whether the holders that it asks bear the keepers out. The rest then count on the keepers' word.
func (c *census) sample(ctx context.Context) bool {
	holders, _ := c.finder.askKeepers(ctx, c.relays, c.timeout) // with none, the holders are asked
	var vouched, disputed []roster.Relay
	c.vouched = map[identity.ID]delivery.LotSet{}
	for _, h := range holders.All() {
		c.name(h)
		if relay, listed := c.relays.Get(h.ID); listed && h.Current && h.Agreed {
			vouched, c.vouched[h.ID] = append(vouched, relay), h.Record.Lots
		} else if listed {
			disputed = append(disputed, relay)
		}
	}
	rand.Shuffle(len(vouched), func(i, j int) { vouched[i], vouched[j] = vouched[j], vouched[i] })
	sample := vouched[:min(len(vouched), sampleSize)]
	for _, relay := range slices.Concat(sample, disputed) {
		c.ask(ctx, relay.Peer(), c.named[relay.ID].Record.Lots)
	}
	c.calls.Wait()
	return !slices.ContainsFunc(sample, func(r roster.Relay) bool { return c.vouched[r.ID].Without(c.answers[r.ID].Lots).Len() > 0 })
}
