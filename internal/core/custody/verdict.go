package custody

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
)

// Unknown is the verdict on a delivery that may be lost, or only out of the asker's reach.
const Unknown placement.Verdict = "unknown"

// Evidence is what one asker has learned of a delivery's holders.
//
// A copy counts only if its holder shows it. It counts as gone only if someone else says so: its holder answers
// without it, or the record nodes have dropped that holder from the roster. Silence is neither, since the fault
// may be the asker's own.
type Evidence struct {
	// Only, unless it is empty, has the lots of the stripes that matter.
	Only  delivery.LotSet
	Shown []placement.Holding
	// Unsure has the relays that may hold lots and have shown none, with any lots that they
	// are said to hold. Each relay on a fresh roster that gave no answer belongs here.
	Unsure map[identity.ID]delivery.LotSet
	// Remnants are only claimed by their holders, so they can make a loss uncertain, but can't disprove it.
	Remnants Remnants
	// Unsettled says that the roster may lack relays that are up, as just after the record nodes restart.
	Unsettled bool
}

// A Finding is the conclusion from some [Evidence].
type Finding struct {
	Verdict placement.Verdict
	Counts  []placement.Count // by lot, of what was shown
	Health  placement.Health  // Lost has only the lots that are known to be so
}

// Judge is the one rule for "safe", "lost" and all between.
func Judge(c *placement.Counter, e Evidence) Finding {
	held := c.Count(e.Shown)
	counts := c.Exposed(held, func(id identity.ID) bool { _, unsure := e.Unsure[id]; return unsure })
	shown := placement.Judge(c.Geometry, c.Copies, e.mattering(c, counts))
	possible := shown
	if shown.Endangered > 0 {
		possible.Endangered = placement.Judge(c.Geometry, c.Copies, e.mattering(c, c.Exposed(e.withUnsure(held), nil))).Endangered
	}
	if e.Unsettled || len(e.Unsure) > 0 { // repair may have given any lot to any relay, on an earlier roster
		possible.Lost = 0
	} else if shown.Lost > 0 {
		possible.Lost = e.Remnants.lost(c.Geometry, e.mattering(c, counts))
	}
	finding := Finding{Verdict(shown, possible), counts, shown}
	finding.Health.Lost = possible.Lost
	return finding
}

// mattering returns counts as if the lots that don't matter had all their copies.
func (e Evidence) mattering(c *placement.Counter, counts []placement.Count) []placement.Count {
	if e.Only.Len() == 0 {
		return counts
	}
	counts = slices.Clone(counts)
	for lot := range counts {
		if !e.Only.Has(lot) {
			counts[lot] = placement.Count{Copies: c.Copies, Anywhere: c.Copies, Sure: c.Copies, Sources: c.Copies}
		}
	}
	return counts
}

// Verdict returns the verdict that [Judge] would, for a caller that keeps its own counts. shown is the health by
// the copies that were shown, and possible is the health if every silent holder has its copies too.
func Verdict(shown, possible placement.Health) placement.Verdict {
	if shown.Lost > 0 && possible.Lost == 0 || shown.Lost == 0 && shown.Endangered > 0 && possible.Endangered == 0 {
		return Unknown
	}
	return shown.Verdict()
}

// withUnsure returns counts, with a sure source for each lot that an unsure relay is said to hold.
func (e Evidence) withUnsure(counts []placement.Count) []placement.Count {
	counts = slices.Clone(counts)
	for _, lots := range e.Unsure {
		for lot := range lots.All() {
			counts[lot].Sure++
		}
	}
	return counts
}

// What [placement.Lost] and [Unknown] mean, in every view, as words that can follow a colon.
const (
	LostText = "parts of it can be neither read nor rebuilt; their holders have lost them, or are silent and may return; " +
		"its sender, or a recipient who has the files, can run `baton heal`, which uploads only what is missing"
	UnknownText = "no relay that answers has a part of it, or only one does; others that may hold it gave this machine no answer in time, or have damaged copies"
)
