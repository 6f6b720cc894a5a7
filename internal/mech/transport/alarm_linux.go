package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// gatherTime is about how long bytes may gather in the middle of a frame. It is little
// beside the slack in a flow's window.
const gatherTime = 12 * time.Millisecond

// An alarm has the kernel wake a reader once enough bytes are there, and not for each
// packet. It waits only for bytes that are sure to come, so the end of a frame is never late.
type alarm struct {
	coming int       // see [expect]
	worth  int       // what the flow has lately brought in gatherTime
	extra  int       // for how many bytes beyond the first the socket waits
	since  time.Time // of a wait that tells of the flow's speed
}

// set comes before each wait. TLS already has so many of the bytes that are coming.
func (a *alarm) set(fd, taken int) {
	sure := a.coming - taken
	if extra := max(min(sure-1, a.worth), 0); extra != a.extra && unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1+extra) == nil {
		a.extra = extra
	}
	if sure > a.worth && a.since.IsZero() {
		a.since = time.Now()
	}
}

// rang comes after each read of the socket.
func (a *alarm) rang() {
	if a.since.IsZero() {
		return
	}
	if waited := time.Since(a.since); waited < gatherTime {
		a.worth = min(max(2*a.worth, recordBytes/4), aheadBytes)
	} else if waited > 2*gatherTime {
		a.worth /= 2 * int(waited/gatherTime)
	}
	a.since = time.Time{}
}
