package census

import (
	"cmp"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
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
	Checks    custody.Checks
	// Refused has the lots that would be short without the copies that a recipient says it was refused. Verdict
	// ignores such claims, so that they can't hold up a sender.
	Refused delivery.LotSet
	// Evidence and Roster are what was judged. They keep the delivery's own lot numbers.
	Evidence custody.Evidence
	Roster   *roster.Roster
	Lent     *Report // the part of a patch's report that is about the lots which it borrows
	// Postponed says that nothing was learned; see [Config.Patient].
	Postponed bool

	seemsLost bool // by the copies that were shown
	terms     placement.Terms
}

// Unborne returns the promised losses that the delivery would not bear with the holders that were found.
func (r Report) Unborne() placement.Unborne {
	if r.Roster == nil {
		return placement.Unborne{}
	}
	shown := slices.Clone(r.Evidence.Shown)
	for i := range shown {
		if r.Evidence.Only.Len() > 0 {
			shown[i].Lots = shown[i].Lots.Intersect(r.Evidence.Only)
		}
	}
	u := placement.NewCounter(r.terms, r.Roster).Unborne(shown)
	if r.Lent != nil {
		lent := r.Lent.Unborne()
		u.Regions, u.Part = slices.Compact(slices.Sorted(slices.Values(append(u.Regions, lent.Regions...)))), cmp.Or(u.Part, lent.Part)
	}
	return u
}

// A Holder is a relay on the roster that answered with a fresh record.
type Holder struct {
	ID                      identity.ID
	Addr, Volunteer, Region string
	Lots                    int
	Draining                bool // its copies don't count
	Overdue                 bool // its scrub is far behind, so its copies don't count either
}

// Report judges the answers so far.
func (c *Census) Report() Report {
	evidence, silent := custody.Evidence{Unsure: map[identity.ID]delivery.LotSet{}, Remnants: custody.Remnants{}, Unsettled: !c.Settled, Only: c.Only}, 0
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
	report.Silent, report.Checks, report.Refused = silent, c.checks(report, silent), c.refusedLots(evidence, report)
	if c.Only.Len() > 0 {
		return report.narrowed(c.Only)
	}
	return report
}

func (c *Census) checks(report Report, silent int) custody.Checks {
	checks := custody.Checks{Copies: report.MinCopies, Holders: len(report.Holders) + silent}
	for _, h := range report.Holders {
		if c.named[h.ID].Refusing {
			checks.Refusing++
		}
		answer, asked := c.answers[h.ID]
		if !asked {
			continue
		}
		if checks.Sampled++; answer.ReadAge != nil {
			checks.Dated++
			checks.OldestReadSeconds = max(checks.OldestReadSeconds, custody.Seconds(*answer.ReadAge))
		}
		if answer.Overdue {
			checks.Overdue++
		}
	}
	return checks
}

// refusedLots treats at most one copy of each lot as refused, as the keepers do.
func (c *Census) refusedLots(evidence custody.Evidence, report Report) delivery.LotSet {
	var lots []int
	for _, h := range evidence.Shown {
		if !c.named[h.Relay.ID].Refusing || h.Relay.Draining {
			continue
		}
		for lot := range h.Lots.All() {
			if report.Copies[lot] == report.Wanted {
				lots = append(lots, lot)
			}
		}
	}
	return delivery.Lots(lots...)
}

func (c *Census) reportOf(evidence custody.Evidence) Report {
	report := Report{Lots: c.Terms.Geometry.Lots(), Wanted: cmp.Or(c.Copies, c.Terms.Copies), Evidence: evidence, Roster: c.Roster, terms: c.Terms}
	for _, h := range evidence.Shown {
		relay, overdue := h.Relay, c.answers[h.Relay.ID].Overdue
		if c.Only.Len() > 0 {
			h.Lots = h.Lots.Intersect(c.Only)
		}
		report.Holders = append(report.Holders, Holder{relay.ID, relay.Addr, relay.Volunteer, relay.Region, h.Lots.Len(), relay.Draining && !overdue, overdue})
	}
	counter := placement.NewCounter(c.Terms, c.Roster) // with the share by which the lots were placed
	counter.Copies = report.Wanted
	finding := custody.Judge(counter, evidence)
	for _, n := range finding.Counts {
		report.Copies = append(report.Copies, n.Copies)
	}
	report.MinCopies, report.Health, report.Verdict = slices.Min(report.Copies), finding.Health, finding.Verdict
	report.seemsLost = placement.Judge(c.Terms.Geometry, report.Wanted, finding.Counts).Lost > 0
	return report
}
