package allowance

import (
	"slices"
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// Rush returns how long the relays that work on after the end of these hours need to take in all that the other relays
// hold. A relay's own uplink says nothing about that where most volunteers' hours end together.
func (t Terms) Rush(now time.Time, r *roster.Roster) time.Duration {
	if t.Hours.AllDay() {
		return 0
	}
	_, closes := t.Hours.next(now)
	hour, relays := closes.UTC().Hour(), r.Relays()
	var held []int64
	var bytes, bandwidth float64
	for i := range relays {
		if relay := &relays[i]; relay.Away.Has(hour) {
			held = append(held, relay.Capacity-relay.Free)
		} else if relay.Counts() {
			bandwidth += float64(placement.Uplink(relay))
		}
	}
	if bandwidth == 0 { // nobody could take a lot, however early it was offered
		return 0
	}
	// Relays only declare what they hold, so the fullest eighth count for no more than the next.
	slices.Sort(held)
	for _, size := range held {
		bytes += float64(min(size, held[(len(held)-1)*7/8]))
	}
	return timeToMove(bytes, bandwidth)
}

// timeToMove returns how long repair takes for some bytes on lines of so many bytes a second, up to a day.
func timeToMove(bytes, bandwidth float64) time.Duration {
	return time.Duration(min(bytes/bandwidth/repairShare, day.Seconds()) * float64(time.Second))
}
