package relay

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/repair"
)

// maxUploads bounds the uploads that the relay remembers. Forgetting an upload costs at most a surplus copy.
const maxUploads = 4096

// isBeingUploaded reports whether a delivery's sender has lately placed lots here, and has not called the roll
// since. After the relay restarts, it is false until the sender places lots again.
func (r *relay) isBeingUploaded(id delivery.ID) bool {
	at, _ := r.placed.Get(id)
	return time.Since(at) < repair.NewPolicy(r.net.Timers).Young
}
