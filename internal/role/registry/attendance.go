package registry

import (
	"context"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// maxDepartures bounds the departures that are remembered.
const maxDepartures = 1024

// departures are the relays that have left the view. Repair may have given lots to any of them,
// so while one is away a recipient who finds no holder can't know that the lots are lost.
// They are saved with the view, in which one that left during a stop is still listed, and then leaves.
type departures struct {
	Since  int64 // before which any may be forgotten; all times are Unix milliseconds
	Latest []departure
}

type departure struct {
	_     struct{} `cbor:",toarray"`
	Relay identity.ID
	At    int64
}

// add leaves out a relay that was handing its lots on, since none of its copies counted.
func (d *departures) add(relay roster.Relay) {
	if relay.Draining {
		return
	}
	d.Latest = append(d.Latest, departure{Relay: relay.ID, At: time.Now().UnixMilli()})
	if len(d.Latest) > maxDepartures {
		d.Since, d.Latest = d.Latest[0].At, d.Latest[1:]
	}
}

// attendance serves [wire.Attendance].
func (s *Service) attendance(_ context.Context, from identity.ID, _ wire.None) (int64, error) {
	if err := s.config.Members.Insider(from); err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, left := range slices.Backward(s.departures.Latest) {
		if s.members[left.Relay] == nil {
			return left.At, nil
		}
	}
	return s.departures.Since, nil
}
