package placement

import "time"

const (
	// A relay queues about as much routine repair as its link moves in this time.
	mostQueued = 2 * time.Minute
	// Endangered lots go first, so they may make the queue this many times longer.
	endangeredFactor = 4
)

// Busy reports whether a relay that has queued bytes still to fetch for repair
// should refuse another lot, so that the keeper picks another relay. link is in
// bytes a second. Picks know nothing of live load; this is what keeps a lot from
// waiting for hours behind a slow link while fast ones are idle.
func Busy(queued, link int64, endangered bool) bool {
	if link <= 0 {
		link = assumedUplink
	}
	most := min(link, mostUplink) * int64(mostQueued/time.Second)
	if endangered {
		most *= endangeredFactor
	}
	return queued > most
}
