package relay

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/repair"
)

// maxUploads bounds the uploads that the relay remembers. To forget one costs
// at most a surplus copy.
const maxUploads = 4096

// isBeingUploaded reports whether a delivery's sender has lately placed lots here, and
// has not called the roll since. After a restart that is so only once it is back.
func (r *relay) isBeingUploaded(id delivery.ID) bool {
	at, _ := r.placed.Get(id)
	return time.Since(at) < repair.NewPolicy(r.net.Timers).Young
}
