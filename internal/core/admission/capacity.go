// Package admission decides whether the network can take on an offer without
// risk to what it has promised already.
package admission

import (
	"math"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

const (
	// The share of the usable capacity that may be promised: at least fillPercent, and at most mostFillPercent.
	// See [fillable].
	fillPercent, mostFillPercent = 90, 95
	// A repair needs room on a volunteer that lacks the lot, so the largest few
	// volunteers count for at most this many times the next one.
	outsize = 2
	// Relays declare their own sizes. So the largest doubtedPercent of the relays, and then of the volunteers,
	// count for no more than the next largest.
	doubtedPercent = 2
	// Reachable relays carry most of the repair, also for outbound-only ones. So the space that counts is at most
	// this much of what they could repair alone. journal/doubled-churn.md has the other rules that were tried.
	reachablePercent = 125
)

// Capacity is what the relays can hold, in stored bytes.
type Capacity struct {
	Usable int64 // the sum of the relays' usable capacities, as they declare them
	Limit  int64 // of Usable, what may be promised
	Hour   int   // the hour, in UTC, in which the limit is lowest
	// Bearable is what may be promised of relays that come and go. The limit is higher only among few volunteers, until
	// they are seen to churn; see [carriedByTheBest].
	Bearable int64
}

// Measure returns r's capacity in the hour of the day that has least. It assumes lots of lotBytes, the given
// number of copies of each, and relays that stay for the time life. It ignores how much space the relays say is in
// use.
func Measure(r *roster.Roster, copies int, lotBytes int64, life time.Duration) Capacity {
	offered, usable := offersOf(r, lotBytes, life)
	c := Capacity{Usable: usable, Limit: math.MaxInt64, Bearable: math.MaxInt64}
	for _, hour := range leanHours(r) {
		bearable, limit := offered.limitsAt(hour, copies)
		if c.Bearable = min(c.Bearable, bearable); churns(life) {
			limit = bearable
		}
		if limit < c.Limit {
			c.Limit, c.Hour = limit, hour
		}
	}
	return c
}

// relayOffers are what the relays with room for a lot are believed to offer.
type relayOffers struct {
	roster         *roster.Roster
	relays         []*roster.Relay
	volunteers     []int // numbered from 0
	sizes, repairs []int64
	surges         []int64 // see [heldInASurge]
	doubled        []int64 // see [repairedInDoubledChurn]
}

func offersOf(r *roster.Roster, lotBytes int64, life time.Duration) (o relayOffers, usable int64) {
	o.roster = r
	numbers, relays := map[string]int{}, r.Relays()
	part := marginPercent(r)
	stretched := time.Duration(percent(int64(life), part))
	for i := range relays {
		relay := &relays[i]
		if size := placement.UsableFor(relay, stretched); size >= max(lotBytes, 1) {
			number, known := numbers[relay.Volunteer]
			if !known {
				number = len(numbers)
				numbers[relay.Volunteer] = number
			}
			o.relays, o.volunteers, usable = append(o.relays, relay), append(o.volunteers, number), usable+size
			o.sizes, o.repairs = append(o.sizes, size), append(o.repairs, placement.Repairable(relay, stretched))
			o.surges = append(o.surges, percent(heldInASurge(relay, life), part))
			o.doubled = append(o.doubled, percent(repairedInDoubledChurn(relay, life), part))
		}
	}
	o.sizes, o.repairs, o.surges, o.doubled = believed(o.sizes), believed(o.repairs), believed(o.surges), believed(o.doubled)
	return o, usable
}

// marginPercent returns for how much r's uplinks count. Large packages take a tenth more for parity, with which they
// outlast a longer backlog. That tenth comes out of the margins for repair and for a surge, but only as the volunteers
// get so many that chance and single crowds even out. See journal/shapes.md.
func marginPercent(r *roster.Roster) int64 {
	const from, eachPercent, most = 400, 100, 10
	return 100 + int64(min(max(len(r.Volunteers().Keys)-from, 0)/eachPercent, most))
}

// limitsAt returns what may be promised of the space of the relays that work in an hour: if they come and go, and
// if the best few stay.
func (o relayOffers) limitsAt(hour, copies int) (bearable, steady int64) {
	sizes := o.byVolunteer(o.sizes, hour)
	if len(sizes) < copies || placement.PortsRest(copies, o.roster, hour) {
		return 0, 0
	}
	space := fit(believed(sizes), copies)
	if len(sizes) > copies { // what is promised must still fit when the largest volunteer has gone
		space = min(space, fit(sizes[:len(sizes)-1], copies))
	}
	var repaired, held int64
	for i, relay := range o.relays {
		if repaired < space && !relay.Away.Has(hour) && relay.Reachable() {
			repaired = min(space, repaired+percent(o.repairs[i], reachablePercent))
		}
		if !relay.Away.Has(hour) {
			held += o.surges[i]
		}
	}
	limit := withinASurge(fillable(repaired, len(sizes)), held, len(sizes))
	bearable = min(limit, lessChance(o.byVolunteer(o.doubled, hour), copies))
	return bearable, max(bearable, min(limit, carriedByTheBest(sizes, copies)))
}

// byVolunteer sums a figure over each volunteer's relays that work in an hour, and returns the sums in rising order.
func (o relayOffers) byVolunteer(figures []int64, hour int) []int64 {
	sums := make([]int64, len(o.relays))
	for i, relay := range o.relays {
		if !relay.Away.Has(hour) {
			sums[o.volunteers[i]] += max(figures[i], 1)
		}
	}
	sums = slices.DeleteFunc(sums, func(sum int64) bool { return sum == 0 })
	slices.Sort(sums)
	return sums
}

// checkHours is called for an offer that r is too small for. It returns an error if the cause is the volunteers'
// limited hours.
func checkHours(o Offer, r *roster.Roster, life time.Duration) error {
	always := slices.Clone(r.Relays())
	for i := range always {
		always[i].Away = 0
	}
	need, lean := Stored(o.Geometry, o.Copies), Measure(r, o.Copies, o.Geometry.LotBytes(0), life)
	if limit := Measure(roster.New(always), o.Copies, o.Geometry.LotBytes(0), life).Limit; limit <= lean.Limit || need > limit {
		return nil
	}
	return fault.WithHint(
		fault.Later.Errorf("too few of the volunteers work at every hour: %d copies of the package need %s, and those who work at %02d:00 UTC can keep %s",
			o.Copies, size(need), lean.Hour, size(lean.Limit)),
		"it needs more volunteers who work at that hour, or fewer --copies")
}

// fillable returns the part of some volunteers' space that may be promised. A twentieth is for copies
// under way. As much again is for volunteers who leave before others join, or among more than
// 400, where that evens out, one standard deviation of their number.
func fillable(space int64, volunteers int) int64 {
	return max(percent(space, fillPercent), percent(space, mostFillPercent)-deviation(space, volunteers))
}

// leanHours returns the hours in which some relay begins to rest, and hour 0. Any other hour has all the relays of the
// hour before it.
func leanHours(r *roster.Roster) []int {
	var begun roster.HourSet
	relays := r.Relays()
	for i := range relays {
		begun |= relays[i].Away &^ (relays[i].Away << 1)
	}
	hours := []int{0}
	for hour := 1; hour < 24; hour++ {
		if begun.Has(hour) {
			hours = append(hours, hour)
		}
	}
	return hours
}

// believed caps the largest of some declared sizes at the next largest, in place.
func believed(sizes []int64) []int64 {
	rising := slices.Sorted(slices.Values(sizes))
	for i := range sizes {
		sizes[i] = min(sizes[i], rising[len(rising)-1-len(rising)*doubtedPercent/100])
	}
	return sizes
}

// fit returns the most that volunteers of these rising sizes can store. None
// holds two copies of a lot, so space beyond one copy of everything is idle.
func fit(sizes []int64, copies int) int64 {
	most := outsize * sizes[len(sizes)-copies]
	var rest int64
	for _, size := range sizes {
		rest += min(size, most)
	}
	oneCopy := rest / int64(copies)
	for full := 1; full < copies; full++ {
		rest -= min(sizes[len(sizes)-full], most)
		oneCopy = min(oneCopy, rest/int64(copies-full))
	}
	return oneCopy * int64(copies)
}

func percent(n, p int64) int64 { return n/100*p + n%100*p/100 }
