package registry

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

const (
	leastRedial = time.Minute // between dial-backs of a relay that changes nothing
	// What a relay may declare. Sums over every relay stay within an int64.
	maxDeclaredBytes = 1 << 46
	maxDeclaredLots  = 1 << 24
)

func (s *Service) checkIn(ctx context.Context, from identity.ID, request wire.CheckInRequest) (wire.None, error) {
	err := s.admit(ctx, from, request)
	result := "ok"
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		result = string(refusal.Code)
	}
	s.metrics.checkIns.WithLabelValues(result).Inc()
	return wire.None{}, err
}

func (s *Service) admit(ctx context.Context, from identity.ID, request wire.CheckInRequest) error {
	invite, err := request.Member.Check(s.config.Node.Network, from, network.Relay)
	if err == nil {
		err = errors.Join(network.CheckLabel("volunteer", invite.Volunteer), network.CheckLabel("region", invite.Region))
	}
	if err != nil {
		return wire.Forbidden.Refuse(err.Error())
	}
	if s.config.Members.Withdrawn(invite.Serial) {
		return wire.Forbidden.Refuse("the network's operator has withdrawn this relay's invite")
	}
	capacity := min(max(request.Capacity, 0), maxDeclaredBytes)
	entry := roster.Relay{
		ID: from, Serial: invite.Serial, Volunteer: invite.Volunteer, Region: invite.Region, Boot: request.Boot,
		Capacity: capacity, Free: min(max(request.Free, 0), capacity),
		Uplink: min(max(request.Uplink, 0), maxDeclaredBytes), Draining: request.Draining, Away: request.Away,
	}
	source := sourceOf(ctx)
	if s.update(entry, request, source) {
		return nil
	}
	if entry.RankKey, err = s.config.Members.RankKey(invite.Serial, from); err != nil {
		if wire.Unavailable.Has(err) {
			s.unsettle()
		}
		return err
	}
	if err := s.beginCheckIn(entry); err != nil {
		return err
	}
	reach, err := s.dialBack(ctx, entry, request.Addr, source)
	entry.SetReach(reach)
	return s.endCheckIn(entry, request, source, err)
}

// update changes a relay's entry if that needs no dial-back, and reports whether it did.
func (s *Service) update(entry roster.Relay, request wire.CheckInRequest, source netip.Addr) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	m, old := s.members[entry.ID], s.ledger.View()[entry.ID]
	if !s.current(entry.ID, entry.Boot, source) || m.asked != request.Addr || old.Serial != entry.Serial {
		return false
	}
	entry.Addr, entry.OutOfReach, entry.RankKey = old.Addr, old.OutOfReach, old.RankKey
	s.list(m, entry, request)
	return true
}

// beginCheckIn takes the invite's one turn to be dialled, which endCheckIn gives back.
func (s *Service) beginCheckIn(entry roster.Relay) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.members[entry.ID] == nil && len(s.members)+len(s.dialing) >= roster.MaxRelays {
		return wire.Full.Refuse("the roster is full")
	}
	if s.dialing[entry.Serial] || len(s.dialing) >= MaxDialBacks/network.Families {
		return wire.Busy.Refuse("dial-backs are under way")
	}
	s.dialing[entry.Serial] = true
	return nil
}

func (s *Service) endCheckIn(entry roster.Relay, request wire.CheckInRequest, source netip.Addr, dialErr error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.dialing, entry.Serial)
	m := s.members[entry.ID]
	if dialErr != nil {
		if m != nil {
			m.failing = true
		}
		return wire.Unreachable.Refuse(dialErr.Error())
	}
	if m == nil {
		m = new(member)
		s.members[entry.ID] = m
		s.config.Log.Info("relay joined the view", "relay", entry.ID.Short(), "addr", entry.Addr)
	}
	m.asked, m.source, m.proven, m.failing = request.Addr, source, time.Now(), false
	s.list(m, entry, request)
	return nil
}

// current reports whether the last dial-back of a relay still stands for this
// start of it, calling from source. It needs s.mu.
func (s *Service) current(id identity.ID, boot roster.Boot, source netip.Addr) bool {
	m, entry, stands := s.members[id], s.ledger.View()[id], max(s.timers.Audit, leastRedial)
	if entry.OutOfReach { // which may have been one lost packet
		stands = leastRedial
	}
	return m != nil && !m.failing && m.source == source && entry.Boot == boot && time.Since(m.proven) < stands
}

func (s *Service) list(m *member, entry roster.Relay, request wire.CheckInRequest) {
	m.silence, m.offset = 0, time.Since(time.Unix(request.Time, 0))
	s.setBacklog(m, request.Backlog.Each(func(n int) int { return min(max(n, 0), maxDeclaredLots) }))
	s.ledger.Put(entry)
	s.announce()
}
