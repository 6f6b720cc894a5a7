package registry

import (
	"context"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

// maxDepartures bounds the departures that are remembered.
const maxDepartures = 1024

// departures are the relays that have left the view. Repair may have given lots to any of them,
// so while one is away a recipient who finds no holder can't know that the lots are lost.
type departures struct {
	since  time.Time // before which any may be forgotten
	latest []departure
}

type departure struct {
	relay identity.ID
	at    time.Time
}

func (d *departures) add(relay identity.ID) {
	if d.latest = append(d.latest, departure{relay, time.Now()}); len(d.latest) > maxDepartures {
		d.since, d.latest = d.latest[0].at, d.latest[1:]
	}
}

// attendance serves [wire.Attendance].
func (s *Service) attendance(_ context.Context, from identity.ID, _ wire.None) (int64, error) {
	if err := s.config.Members.Insider(from); err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, left := range slices.Backward(s.departures.latest) {
		if s.members[left.relay] == nil {
			return left.at.UnixMilli(), nil
		}
	}
	return s.departures.since.UnixMilli(), nil
}
