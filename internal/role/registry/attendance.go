package registry

import (
	"cmp"
	"context"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
	"baton/internal/remote/quorum"
	"baton/internal/system/wait"
)

// maxDepartures bounds the departures that are remembered.
const maxDepartures = 1024

// Repair may have given lots to any relay that has left the view. So while one is away, a recipient
// who finds no holder can't know that the lots are lost. The departures are saved with the view, in
// which a relay that left during a stop is still listed, and then leaves.

// noteDeparture forgets a relay that has drained for good. One that rests, or stops while it drains, keeps its lots.
func (s *Service) noteDeparture(relay roster.Relay, drained bool) {
	d := &s.departures
	d.Latest = slices.DeleteFunc(slices.Clone(d.Latest), func(left wire.Absence) bool { return left.Relay == relay.ID }) // the old list may be being saved
	if !drained {
		d.Latest = append(d.Latest, wire.Absence{Relay: relay.ID, At: time.Now().UnixMilli(), Serial: relay.Serial, Addr: relay.Addr, Region: relay.Region, Volunteer: relay.Volunteer})
		d.Cut(maxDepartures)
	}
}

// attendanceWithin serves [wire.AttendanceWithin].
func (s *Service) attendanceWithin(_ context.Context, from identity.ID, allowed wire.Allowed) (wire.Absences, error) {
	if err := s.config.Members.Insider(from); err != nil {
		return wire.Absences{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	away := s.departures
	away.Latest = slices.DeleteFunc(slices.Clone(away.Latest), func(left wire.Absence) bool {
		return s.members[left.Relay] != nil || s.config.Members.Withdrawn(left.Serial) || !left.Within(roster.Filter{Regions: allowed.Regions, Volunteers: allowed.Volunteers})
	})
	away.Cut(wire.MaxAbsences)
	return away, nil
}

// drainedRelays serves [wire.DrainedRelays].
func (s *Service) drainedRelays(_ context.Context, from identity.ID, _ wire.None) (codec.List[network.Serial], error) {
	if err := s.config.Members.Insider(from); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.drained, nil
}

// noteDrained keeps what a relay last said of its drain, until its invite is withdrawn.
func (s *Service) noteDrained(invite network.Serial, drained bool) {
	if slices.Contains(s.drained, invite) == drained {
		return
	}
	s.drained = slices.DeleteFunc(slices.Clone(s.drained), func(other network.Serial) bool { // the old list may be being saved
		return other == invite || s.config.Members.Withdrawn(other)
	})
	if drained {
		s.drained = append(s.drained, invite)
	}
}

// learnDepartures takes from the other nodes what a new, empty or old disk lacks. It asks a second
// time for the relays that died during the start, which the others had yet to drop.
func (s *Service) learnDepartures(ctx context.Context) {
	records := quorum.New(s.config.Node.Network, s.config.Node.Key, s.config.Client)
	for learnt := 0; learnt < 2; {
		heard, ok := follow.AskAbsences(ctx, s.config.Node.Network, s.config.Client)
		drained, _ := records.Drained(ctx) // a drain that stays unknown only makes `withdraw` refuse
		s.mu.Lock()
		for invite := range drained {
			s.noteDrained(invite, true)
		}
		pause := max(sweepEvery, s.pace().CheckIn)
		if ok {
			s.mergeDepartures(heard)
			learnt, pause = learnt+1, s.pace().Down
		}
		s.mu.Unlock()
		if wait.Sleep(ctx, pause) != nil {
			return
		}
	}
}

func (s *Service) mergeDepartures(heard wire.Absences) {
	d := &s.departures
	d.Latest = slices.Clone(d.Latest)
	for _, left := range heard.Latest {
		if at := slices.IndexFunc(d.Latest, func(own wire.Absence) bool { return own.Relay == left.Relay }); at < 0 {
			d.Latest = append(d.Latest, left)
		} else if d.Latest[at].At < left.At {
			d.Latest[at] = left
		}
	}
	slices.SortStableFunc(d.Latest, func(a, b wire.Absence) int { return cmp.Compare(a.At, b.At) })
	d.Since = min(d.Since, heard.Since)
	d.Cut(maxDepartures)
}
