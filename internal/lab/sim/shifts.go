package sim

import (
	"fmt"
	"math"
	"time"

	"baton/internal/core/allowance"
	"baton/internal/core/placement"
)

// A shift is the state of a relay whose volunteer gives only so much traffic, or so many hours.
type shift struct {
	terms    allowance.Terms
	zone     *time.Location
	line     int64 // bytes a second
	ledger   allowance.Ledger
	standing allowance.Status
}

var zones = []*time.Location{time.FixedZone("west", -7*3600), time.FixedZone("middle", 3600), time.FixedZone("east", 9*3600)}

// limit gives a new relay a monthly limit of 0.5 to 10 TB, or 8 to 16 hours around its night.
func (f *fleet) limit(r *relay) {
	s := &shift{zone: zones[f.rng.IntN(len(zones))], line: r.Uplink}
	if hours := 8 + f.rng.IntN(9); f.rng.IntN(2) == 0 {
		s.terms.MonthlyLimit = int64(0.5 * tb * math.Pow(20, f.rng.Float64()))
	} else if err := s.terms.Hours.Set(fmt.Sprintf("%d-%d", (32-hours)%24, 8)); err != nil {
		panic(err)
	}
	r.shift, r.Uplink = s, s.terms.Sustained(s.line)
	r.Away = s.terms.Away(epoch.Add(f.at).In(s.zone), placement.Usable(&r.Relay), s.line)
}

// keepTerms charges the last tick's traffic, and has each limited relay do as its terms say.
func (w *world) keepTerms() {
	rushes := map[*time.Location]time.Duration{} // all hours of a zone end together
	for place := len(w.live) - 1; place >= w.staying && w.Limited > 0; place-- {
		r := &w.all[w.live[place]]
		s, now := r.shift, w.clock()
		if s == nil {
			continue
		}
		s.ledger.Date(now)
		if !r.Draining || !s.standing.Lasts(now) || s.terms.MonthlyLimit > 0 && s.ledger.Month() >= s.terms.Ceiling() {
			if _, known := rushes[s.zone]; !known && !s.terms.Hours.AllDay() {
				rushes[s.zone] = s.terms.Rush(now.In(s.zone), w.roster)
			}
			s.standing = s.terms.Judge(&s.ledger, now.In(s.zone), r.Capacity-r.Free, s.line, rushes[s.zone])
		}
		if r.Draining = s.standing.State == allowance.Leaving; s.standing.State == allowance.Resting {
			w.sendAway(place, w.now, s.standing.Until.Sub(now))
		}
	}
}

// charge notes what the limited relays have moved in this tick.
func (w *world) charge() {
	for _, index := range w.live {
		r := &w.all[index]
		if s := r.shift; s != nil && s.terms.MonthlyLimit > 0 {
			s.ledger.Spend(allowance.Cost(int(r.up.perTick - r.up.room(w.turn, 0) + r.down.perTick - r.down.room(w.turn, 0))))
			w.report.MostSpent = max(w.report.MostSpent, float64(s.ledger.Month())/float64(s.terms.MonthlyLimit))
		}
	}
}

// offers returns the space that r offers for new lots.
func (r *relay) offers() int64 {
	switch {
	case r.shift == nil:
		return r.Free
	case r.Draining:
		return 0
	default:
		return min(r.Free, r.shift.standing.Intake)
	}
}
