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

func (s *Service) checkIn(ctx context.Context, from identity.ID, request wire.CheckInRequest) (roster.Reach, error) {
	err := s.admit(ctx, from, request)
	result := "ok"
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		result = string(refusal.Code)
	}
	s.metrics.checkIns.WithLabelValues(result).Inc()
	s.mu.Lock()
	defer s.mu.Unlock()
	entry := s.ledger.View()[from]
	return entry.Reach(), err
}

func (s *Service) admit(ctx context.Context, from identity.ID, request wire.CheckInRequest) error {
	invite, err := request.Member.Check(s.config.Node.Network, from, network.Relay)
	if err != nil {
		return wire.Forbidden.Refuse(err.Error())
	}
	if s.config.Members.Withdrawn(invite.Serial) {
		return wire.Forbidden.Refuse("the network's operator has withdrawn this relay's invite")
	}
	capacity := min(max(request.Capacity, 0), maxDeclaredBytes)
	entry := roster.Relay{
		ID: from, Serial: invite.Serial, Boot: request.Boot,
		Capacity: capacity, Free: min(max(request.Free, 0), capacity), Withheld: min(max(request.Withheld, 0), maxDeclaredBytes),
		Uplink: min(max(request.Uplink, 0), maxDeclaredBytes), Draining: request.Draining, Away: request.Away,
		OnlyUpTo: onlyUpTo(ctx),
	}
	source := sourceOf(ctx)
	if s.update(entry, request, source) {
		return nil
	}
	good, rankKey, err := s.config.Members.Confirm(invite)
	if err != nil {
		if wire.Unavailable.Has(err) {
			s.unsettle()
		}
		return err
	}
	if err := errors.Join(network.CheckLabel("volunteer", good.Volunteer), network.CheckLabel("region", good.Region)); err != nil {
		return wire.Forbidden.Refuse(err.Error())
	}
	entry.Volunteer, entry.Region, entry.RankKey = good.Volunteer, good.Region, rankKey
	middles, err := s.beginCheckIn(entry, request.Way)
	if err != nil {
		return err
	}
	began := time.Now()
	reach, err := s.dialBack(ctx, entry, request, middles, source)
	if entry.SetReach(reach); err == nil {
		err = s.checkAlone(ctx, entry, time.Second+time.Since(began))
	}
	if err := s.endCheckIn(entry, request, source, err); err != nil {
		return err
	}
	return s.urgeUpgrade(entry)
}

// update changes a relay's entry if that needs no dial-back, and reports whether it did.
func (s *Service) update(entry roster.Relay, request wire.CheckInRequest, source netip.Addr) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	m, old := s.members[entry.ID], s.ledger.View()[entry.ID]
	if !s.current(entry.ID, entry.Boot, source) || m.asked != request.Addr || m.way != request.Way || old.Serial != entry.Serial {
		return false
	}
	entry.Addr, entry.OutOfReach = old.Addr, old.OutOfReach
	entry.Volunteer, entry.Region, entry.RankKey = old.Volunteer, old.Region, old.RankKey
	s.list(m, entry, request)
	return true
}

// beginCheckIn takes the invite's single slot for a dial-back, which endCheckIn gives back. It returns the
// addresses of the relay's middle relays.
func (s *Service) beginCheckIn(entry roster.Relay, way wire.Way) (middles []string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.members[entry.ID] == nil && len(s.members)+len(s.dialing) >= roster.MaxRelays {
		return nil, wire.Full.Refuse("the roster is full")
	}
	if s.dialing[entry.Serial] || s.dials+dialsFor(way) > MaxDialBacks {
		return nil, wire.Busy.Refuse("dial-backs are under way")
	}
	s.dialing[entry.Serial], s.dials = true, s.dials+dialsFor(way)
	volunteers := map[string]bool{}
	for _, id := range way.Middles {
		if middle := s.ledger.View()[id]; middle.Reach().Main != "" && !volunteers[middle.Volunteer] && id != entry.ID {
			middles, volunteers[middle.Volunteer] = append(middles, middle.Reach().Main), true
		}
	}
	return middles, nil
}

func dialsFor(way wire.Way) int { return network.Families + way.MiddleCount() }

// lacking reports whether a dial-back failed in part, which may have been one lost packet.
func lacking(entry roster.Relay, way wire.Way) bool {
	return entry.OutOfReach || entry.OutboundOnly() && entry.Reach().MiddleCount() < way.MiddleCount()
}

func (s *Service) endCheckIn(entry roster.Relay, request wire.CheckInRequest, source netip.Addr, dialErr error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.dialing, entry.Serial)
	s.dials -= dialsFor(request.Way)
	m := s.members[entry.ID]
	if wire.Conflict.Has(dialErr) {
		return dialErr
	} else if dialErr != nil {
		if m != nil && s.ledger.View()[entry.ID].Boot == entry.Boot { // the failure says nothing of another start
			m.failing = true
		}
		return wire.Unreachable.Refuse(dialErr.Error())
	}
	if m == nil {
		m = new(member)
		s.members[entry.ID], s.joined = m, append(s.joined, entry)
		s.config.Log.Info("relay joined the view", "relay", entry.ID.Short(), "addr", entry.Addr)
	}
	m.asked, m.way, m.source, m.proven, m.failing = request.Addr, request.Way, source, time.Now(), false
	m.lacking = lacking(entry, request.Way)
	s.list(m, entry, request)
	return nil
}

// current reports whether the last dial-back of a relay still stands for this
// start of it, calling from source. It needs s.mu.
func (s *Service) current(id identity.ID, boot roster.Boot, source netip.Addr) bool {
	m, entry, stands := s.members[id], s.ledger.View()[id], max(s.timers.Audit, leastRedial)
	if m != nil && m.lacking {
		stands = leastRedial
	}
	return m != nil && !m.failing && m.source == source && entry.Boot == boot && time.Since(m.proven) < stands
}

func (s *Service) list(m *member, entry roster.Relay, request wire.CheckInRequest) {
	m.silence, m.drained, m.offset = 0, request.Drained, time.Since(time.Unix(request.Time, 0))
	s.setBacklog(m, request.Backlog.Each(func(n int) int { return min(max(n, 0), maxDeclaredLots) }))
	s.noteDrained(entry.Serial, request.Drained)
	s.ledger.Put(entry)
	s.changed.Raise()
}
