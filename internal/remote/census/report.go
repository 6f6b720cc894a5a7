package census

import (
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
)

// A Report is what the holders said just now.
type Report struct {
	Lots      int
	Wanted    int      // the copies that the sender asked for
	MinCopies int      // of the lot that has fewest
	Copies    []int    // by lot, as the placement rules credit them
	Holders   []Holder // by id
	Health    placement.Health
	Verdict   placement.Verdict // by [custody.Judge]
	Silent    int               // relays on the roster that are said to hold lots, and gave no answer
	// Refused says that the verdict is unknown, and that holders which forbid the question are enough to explain it.
	Refused bool

	seemsLost bool // by the copies that were shown
}

// A Holder is a relay on the roster that answered with a fresh record.
type Holder struct {
	ID                      identity.ID
	Addr, Volunteer, Region string
	Lots                    int
	Draining                bool // it counts as no copy
}

// Report judges the answers so far.
func (c *Census) Report() Report {
	evidence, silent := custody.Evidence{Unsure: map[identity.ID]delivery.LotSet{}, Remnants: custody.Remnants{}, Unsettled: !c.Settled}, 0
	for _, relay := range c.Roster.Relays() {
		answer, heard := c.answers[relay.ID]
		if answer.Lots.Len() > 0 {
			evidence.Shown = append(evidence.Shown, answer.Holding(relay))
		} else if lots, vouched := c.vouched[relay.ID]; vouched && !c.asked[relay.ID] {
			evidence.Shown = append(evidence.Shown, placement.Holding{Relay: relay, Lots: lots, Placed: lots})
		} else if !heard {
			said := c.named[relay.ID].Record.Lots
			evidence.Unsure[relay.ID], silent = said, silent+min(said.Len(), 1)
		}
	}
	for id, answer := range c.answers {
		evidence.Remnants.Add(answer.Remnants)
		if _, listed := c.Roster.Get(id); !listed && answer.Lots.Len() > 0 {
			evidence.Unsure[id] = answer.Lots
		}
	}
	report := c.reportOf(evidence)
	refused := int(c.refused.Load())
	report.Silent, report.Refused = silent, report.Verdict == custody.Unknown && refused > 0 && (!report.seemsLost || refused >= report.Wanted)
	return report
}

func (c *Census) reportOf(evidence custody.Evidence) Report {
	report := Report{Lots: c.Terms.Geometry.Lots(), Wanted: c.Terms.Copies}
	for _, h := range evidence.Shown {
		relay := h.Relay
		report.Holders = append(report.Holders, Holder{relay.ID, relay.Addr, relay.Volunteer, relay.Region, h.Lots.Len(), relay.Draining})
	}
	finding := custody.Judge(placement.NewCounter(c.Terms, c.Roster), evidence)
	for _, n := range finding.Counts {
		report.Copies = append(report.Copies, n.Copies)
	}
	report.MinCopies, report.Health, report.Verdict = slices.Min(report.Copies), finding.Health, finding.Verdict
	report.seemsLost = placement.Judge(c.Terms.Geometry, c.Terms.Copies, finding.Counts).Lost > 0
	return report
}
