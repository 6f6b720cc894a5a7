package census

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/remote/lookup"
)

const (
	// glanceSize is how many copies a glance audits.
	glanceSize = 6
	// Up to tinyRoster relays, asking all of them costs no more than a lookup may.
	tinyRoster = 2 * sampleSize
)

// Glance gives a verdict whose cost does not follow the number of holders. It takes the worst of three keepers'
// summaries, if [Census.believes] them, none sees danger, and both a standby and the holders of a few lots, all drawn by
// the asker, bear them out. Such a report has only its totals. If Glance returns false, go on with [Census.Sample].
func (c *Census) Glance(ctx context.Context) (_ Report, ok bool) {
	if len(c.Roster.Relays()) <= tinyRoster || c.Only.Len() > 0 {
		return Report{}, false
	}
	lots, all := make([]int, (glanceSize+c.Terms.Copies-1)/c.Terms.Copies), c.Terms.Geometry.Lots()
	for i := range lots {
		lots[i] = rand.IntN(all)
	}
	asking, cancel := context.WithTimeout(ctx, c.lookupTime())
	holders, _ := c.Finder.Summarize(asking, c.Roster, delivery.Lots(lots...)) // a failure leaves no summary
	cancel()
	if c.waitsFor(holders) {
		return postponed, true
	}
	sum := holders.Summary
	if sum == nil || !c.believes(holders) || sum.Health.Endangered > 0 || sum.Health.Lost > 0 || sum.Fewest < 1 ||
		slices.ContainsFunc(holders.All(), func(h lookup.Holder) bool { return !h.Current || !h.Agreed || h.Refusing }) {
		return Report{}, false
	}
	if c.contradicted = !c.sample(ctx, holders); c.contradicted || slices.ContainsFunc(lots, func(lot int) bool { return c.volunteersShowing(lot) < sum.Fewest }) {
		return Report{}, false
	}
	report := Report{Lots: all, Wanted: cmp.Or(c.Copies, c.Terms.Copies), MinCopies: min(sum.Fewest, c.Terms.Copies), Health: sum.Health}
	if report.MinCopies < report.Wanted {
		report.Health.Short = max(report.Health.Short, 1)
	}
	for id := range c.answers {
		report.Holders = append(report.Holders, Holder{ID: id})
	}
	report.Verdict, report.Checks = report.Health.Verdict(), c.checks(report, 0)
	report.Checks.Holders = max(report.Checks.Holders, min(sum.Holders, len(c.Roster.Relays())))
	return report, true
}

var postponed = Report{Verdict: custody.Unknown, Postponed: true}

// waitsFor reports whether the census is put off, since too few keepers have answered a lookup.
func (c *Census) waitsFor(holders lookup.Found) bool {
	return c.Patient && holders.Keepers < 2 && len(c.Roster.Relays()) > tinyRoster
}

func (c *Census) volunteersShowing(lot int) int {
	volunteers := map[string]bool{}
	for id, answer := range c.answers {
		if relay, _ := c.Roster.Get(id); answer.Lots.Has(lot) && relay.Counts() {
			volunteers[relay.Volunteer] = true
		}
	}
	return len(volunteers)
}

// A Known is the holders that a whole census has counted. An asker that keeps it need not take the keepers' word
// that no lot has gone with relays that left.
type Known []knownHolder

// A knownHolder is kept small, since a record node has one for each holder of each delivery.
type knownHolder struct {
	id   identity.ID
	boot roster.Boot
	seq  uint64
	lots delivery.LotSet
}

// Known returns the holders in r, which is c's report from the whole list.
func (c *Census) Known(r Report) Known {
	known := make(Known, len(r.Evidence.Shown))
	for i, h := range r.Evidence.Shown {
		id := h.Relay.ID
		known[i] = knownHolder{id, h.Relay.Boot, max(c.named[id].Record.Seq, c.answers[id].Seq), h.Lots}
	}
	return known
}

// Covers reports whether each of so many lots has a known holder that is still on the roster, and has not started
// again without its lots.
func (k Known) Covers(lots int, relays *roster.Roster) bool {
	held := make([]bool, lots)
	for _, h := range k {
		if relay, listed := relays.Get(h.id); listed && relay.Boot.Upholds(h.boot, h.seq) {
			for lot := range h.lots.All() {
				held[lot] = true
			}
		}
	}
	return !slices.Contains(held, false)
}
