package transport

import "sync/atomic"

// Handshakes counts the TLS handshakes on one side of this process's connections. Connections that a middle relay
// only passes on are not among them.
type Handshakes struct{ done, failed atomic.Int64 }

// The handshakes of this process.
var (
	ClientHandshakes Handshakes // on the connections that it dialled
	ServerHandshakes Handshakes // on those that it served
)

// Done returns how many have succeeded.
func (h *Handshakes) Done() int64 { return h.done.Load() }

// Failed returns how many were refused, broken off or abandoned.
func (h *Handshakes) Failed() int64 { return h.failed.Load() }

// count notes how a handshake ended, and returns err.
func (h *Handshakes) count(err error) error {
	if err != nil {
		h.failed.Add(1)
	} else {
		h.done.Add(1)
	}
	return err
}
