package placement

import "time"

// A relay queues about as much repair of each precedence as its line moves in this time.
const mostQueued = 2 * time.Minute

// Busy reports whether a relay that has queued bytes to fetch before another lot should refuse that lot, so that
// the keeper picks another relay. bandwidth is in bytes a second. Picks know nothing of live load; this is what
// keeps a lot from waiting for hours behind a slow line while fast ones are idle.
func Busy(queued, bandwidth int64) bool {
	if bandwidth <= 0 {
		bandwidth = assumedUplink
	}
	return queued > min(bandwidth, mostUplink)*int64(mostQueued/time.Second)
}
