package census

import (
	"context"
	"math/rand/v2"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

const (
	// sampleSize holders take about 60 KB to ask.
	sampleSize = 12
	// Among more than smallRoster relays, churn endangers a lot of some large delivery at any time.
	// So there a routine census takes the keepers' word that no other relay has it.
	smallRoster = 128
)

// Sample is [Census.Take] for fewer bytes. It audits the holders on which the keepers differ, and has a sample of
// the others look at their disks. If one of those fails, or the delivery seems to be in danger, it asks them all.
func (c *Census) Sample(ctx context.Context) Report {
	if c.sample(ctx) {
		report := c.Report()
		inDanger := report.seemsLost || report.Health.Endangered > 0 && (!c.Routine || len(c.Roster.Relays()) <= smallRoster)
		if !inDanger && !c.portsInDoubt(report) {
			return report
		}
	}
	c.Take(ctx)
	return c.Report()
}

// portsInDoubt reports whether a short delivery may only lack word from open ports that hold none of it.
func (c *Census) portsInDoubt(report Report) bool {
	unheard := func(id identity.ID) bool { _, heard := c.answers[id]; return !heard && c.vouched[id].Len() == 0 }
	return report.Verdict != placement.Safe && placement.CheckAnsweringPorts(report.Wanted, c.Roster, unheard) != nil
}

// sample reports whether the holders that it asks bear the keepers out. The rest then count on the keepers' word.
func (c *Census) sample(ctx context.Context) bool {
	holders, _ := c.askKeepers(ctx) // with none, the holders are asked
	var vouched, disputed []roster.Relay
	c.vouched = map[identity.ID]delivery.LotSet{}
	for _, h := range holders.All() {
		c.name(h)
		if relay, listed := c.Roster.Get(h.ID); listed && h.Current && h.Agreed {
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
	return !slices.ContainsFunc(sample, func(r roster.Relay) bool {
		return c.answers[r.ID].Overdue || c.vouched[r.ID].Without(c.answers[r.ID].Lots).Len() > 0
	})
}
