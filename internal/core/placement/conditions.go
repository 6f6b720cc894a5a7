package placement

import (
	"slices"

	"baton/internal/core/roster"
)

// What a promise rests on is a condition of a pick, and no cost: a relay that meets it comes before every relay that
// does not, however much faster or emptier that is. Costs choose among the relays that meet the same conditions.
// See journal/conditions-of-placement.md.

// conditions is a set of conditions. Of two sets that are unmet, the smaller number is the lesser harm.
type conditions uint8

const (
	evenLoad    conditions = 1 << iota // the relay has no more of the stripe than [norm.evenLots]
	everyHour                          // one of the lot's holders works in every hour
	otherRegion                        // the lot's holders are not all in one region
)

// mostReplaced is how many holders an upload may give a lot beyond its copies, before it takes any relay. So relays
// that alone meet a condition, and never finish a lot, can't hold an upload up for ever.
const mostReplaced = 4

// A cover is what those of a lot's holders that are relied on have in common.
type cover struct {
	holders int
	region  uint32
	spread  bool           // they are in more regions than that one
	away    roster.HourSet // the hours in which all of them rest
}

func (c *cover) add(h *holding) {
	if c.holders++; c.holders == 1 {
		c.region, c.away = h.region, h.away
	}
	c.spread, c.away = c.spread || h.region != c.region, c.away&h.away
}

// ask sets the conditions of the pick. One is asked for only once the lot's remaining picks are all needed, so that
// costs decide as many picks as they can. guarded says that the lot is to outlast the loss of its holders' region.
// A lot's only copy relies on parity, and so on the stripe being spread evenly.
func (s *search) ask(guarded bool) {
	usual := s.normal()
	if s.asked = 0; len(s.held)+s.stripe.recalledOf(s.column) >= s.cfg.Copies+mostReplaced && s.cfg.Spread > 0 {
		return
	}
	if usual.evenLots > 0 {
		s.asked = evenLoad
	}
	if s.cover.holders == 0 || s.cfg.Copies == 1 {
		return
	}
	s.cover.away &^= usual.shifts.unmanned()
	var open conditions
	left, needed := max(s.cfg.Copies-s.cover.holders, 1), 0
	if guarded && !s.cover.spread {
		open, needed = otherRegion, 1
	}
	if s.byOne = usual.shifts.covers(s.cover.away); s.cover.away != 0 && s.byOne {
		open, needed = open|everyHour, needed+1
	} else if s.cover.away != 0 && left > 1 {
		open, needed = open|everyHour, needed+2
	}
	if needed >= left {
		s.asked |= open
	}
}

// unmetBy returns the conditions on the lot's holders that a copy on r leaves unmet.
func (s *search) unmetBy(r *roster.Relay) (unmet conditions) {
	if s.asked&otherRegion != 0 && regionKey(r) == s.cover.region {
		unmet = otherRegion
	}
	if away := s.cover.away & r.Away; s.asked&everyHour != 0 && away != 0 && (s.byOne || !s.normal().shifts.covers(away)) {
		unmet |= everyHour
	}
	return unmet
}

// beaten reports whether the best relay so far is better than one that leaves unmet, and costs at least cost.
func (s *search) beaten(unmet conditions, cost float64) bool {
	return unmet > s.unmet || unmet == s.unmet && cost > s.cost
}

// shifts are the distinct sets of hours in which the relays with room rest. It is empty if one of them never does.
type shifts []roster.HourSet

func shiftsOf(relays []roster.Relay, lotBytes int64) (s shifts) {
	for i := range relays {
		switch r := &relays[i]; {
		case Room(r) < lotBytes || slices.Contains(s, r.Away):
		case r.Away == 0:
			return nil
		default:
			s = append(s, r.Away)
		}
	}
	return s
}

// covers reports whether one relay works in all of hours.
func (s shifts) covers(hours roster.HourSet) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(away roster.HourSet) bool { return away&hours == 0 })
}

// unmanned returns the hours in which no relay works.
func (s shifts) unmanned() (hours roster.HourSet) {
	for i, away := range s {
		if hours &= away; i == 0 {
			hours = away
		}
	}
	return hours
}

// worthWaiting returns the conditions for which a relay is taken although it has been slow. An upload has the time, and
// replaces a holder that stalls. An order would only fail again.
func (s *search) worthWaiting() conditions {
	if s.cfg.Spread == 0 || !s.normal().regions.promises(s.cover.region) {
		return 0
	}
	return otherRegion
}
