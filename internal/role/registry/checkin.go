package registry

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/mech/transport"
)

// MaxDialBacks are under way at once. Further check-ins are told "busy".
const MaxDialBacks = 1024

const (
	dialBackTimeout = 8 * time.Second // four round trips of a long link, with losses
	maxResolved     = 4               // addresses of one name that are tried
	leastRedial     = time.Minute     // between dial-backs of a relay that changes nothing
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
	invite, err := request.Member.Check(s.config.Node.Network.ID, from, network.Relay)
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
		Uplink: min(max(request.Uplink, 0), maxDeclaredBytes), Draining: request.Draining,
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
	entry.Addr, err = s.dialBack(ctx, entry, request.Addr, source)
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
	entry.Addr, entry.RankKey = old.Addr, old.RankKey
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
	if s.dialing[entry.Serial] || len(s.dialing) >= MaxDialBacks {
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
	m := s.members[id]
	return m != nil && !m.failing && m.source == source && s.ledger.View()[id].Boot == boot &&
		time.Since(m.proven) < max(s.timers.Audit, leastRedial)
}

func (s *Service) list(m *member, entry roster.Relay, request wire.CheckInRequest) {
	m.silence, m.offset = 0, time.Since(time.Unix(request.Time, 0))
	s.setBacklog(m, request.Backlog.Each(func(n int) int { return min(max(n, 0), maxDeclaredLots) }))
	s.ledger.Put(entry)
	s.announce()
}

// dialBack returns the IP address and port at which the relay proved its key.
// The roster holds that, never a name, so a name can't later lead peers elsewhere.
func (s *Service) dialBack(ctx context.Context, entry roster.Relay, asked string, source netip.Addr) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	targets, err := s.resolve(ctx, asked, source)
	if err != nil {
		return "", err
	}
	defer s.dialer.Close()
	for i, target := range targets {
		deadline, _ := ctx.Deadline()
		share, cancel := context.WithTimeout(ctx, time.Until(deadline)/time.Duration(len(targets)-i))
		var boot roster.Boot
		boot, err = transport.Do(share, s.dialer, network.Peer{ID: entry.ID, Addr: target}, wire.DialBack, wire.None{})
		cancel()
		switch {
		case errors.Is(err, context.DeadlineExceeded):
			err = fmt.Errorf("no answer at %s: a firewall or NAT may drop inbound connections", target)
		case err == nil && boot != entry.Boot:
			err = fmt.Errorf("another process with this relay's key answers at %s", target)
		case err == nil:
			return target, nil
		}
	}
	return "", err
}

// resolve returns the addresses that asked stands for, if the network allows all of them.
func (s *Service) resolve(ctx context.Context, asked string, source netip.Addr) ([]string, error) {
	if port, hostless := strings.CutPrefix(asked, ":"); hostless {
		asked = net.JoinHostPort(source.String(), port)
	}
	host, port, err := network.SplitAddr(asked)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(ips, netip.Addr.Compare) // so that record nodes agree
	var targets []string
	for _, ip := range ips[:min(len(ips), maxResolved)] {
		if err := s.config.Node.Network.CheckIP(ip); err != nil {
			return nil, err
		}
		targets = append(targets, netip.AddrPortFrom(ip.Unmap(), port).String())
	}
	return targets, nil
}
