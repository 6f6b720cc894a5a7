package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

const (
	// MaxDialBacks are under way at once, and a check-in takes one for each family and middle relay.
	// Further check-ins are told "busy".
	MaxDialBacks    = 1024
	dialBackTimeout = 8 * time.Second // four round trips of a long path, with losses
	maxTargets      = 4               // addresses of one family that are tried
)

// dialBack returns the IP addresses and ports at which the relay proved its key.
// The roster holds those, never a name, so a name can't later lead peers elsewhere.
func (s *Service) dialBack(ctx context.Context, entry roster.Relay, request wire.CheckInRequest, middles []string, source netip.Addr) (reach roster.Reach, _ error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	defer s.dialer.Close()
	main, other, trouble := s.targets(ctx, request.Addr, request.Way.Mapped, source)
	var errs [network.Families + roster.MiddleCount]error
	var dials sync.WaitGroup
	// Once the relay counts, a way that is dead gets only the time for a lost packet.
	counts := sync.OnceFunc(func() { time.AfterFunc(time.Second+time.Since(began), cancel) })
	dials.Go(func() {
		if reach.Main, errs[0] = s.firstToAnswer(ctx, entry, main); reach.Main != "" {
			counts()
		}
	})
	dials.Go(func() { reach.Other, errs[1] = s.firstToAnswer(ctx, entry, other) })
	for i, middle := range middles {
		dials.Go(func() {
			if _, errs[network.Families+i] = s.firstToAnswer(ctx, entry, []string{network.Via(middle)}); errs[network.Families+i] == nil {
				reach.Middles[i] = middle
				counts()
			}
		})
	}
	if dials.Wait(); reach != (roster.Reach{}) {
		return reach, nil
	}
	return reach, cmp.Or(cmp.Or(errs[:]...), trouble, errors.New("it names no address, and no middle relay that is listed"))
}

// firstToAnswer returns "" and no error if there are no targets.
func (s *Service) firstToAnswer(ctx context.Context, entry roster.Relay, targets []string) (_ string, err error) {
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

// targets returns the addresses that asked stands for and the network allows: those
// of its own family, and the others. The error says why some were left out. A port
// that is mapped comes ahead of each IPv4 address's own.
func (s *Service) targets(ctx context.Context, asked string, mapped uint16, source netip.Addr) (main, other []string, trouble error) {
	if asked == "" {
		return nil, nil, nil
	}
	addrs := network.Addrs(asked)
	for _, addr := range addrs[:min(len(addrs), 1+network.Families)] {
		if port, hostless := strings.CutPrefix(addr, ":"); hostless {
			addr = net.JoinHostPort(source.String(), port)
		}
		resolved, err := transport.Resolve(ctx, addr)
		trouble = cmp.Or(trouble, err)
		if mapped != 0 && len(resolved) > 0 && resolved[0].Addr().Is4() {
			resolved = slices.Insert(resolved, 0, netip.AddrPortFrom(resolved[0].Addr(), mapped))
		}
		for _, target := range resolved {
			family := &other
			if network.FamilyOf(target.Addr()) == s.config.Node.Network.Family() {
				family = &main
			}
			if err := s.config.Node.Network.CheckIP(target.Addr()); err != nil {
				trouble = cmp.Or(trouble, err)
			} else if len(*family) < maxTargets && !slices.Contains(*family, target.String()) {
				*family = append(*family, target.String())
			}
		}
	}
	return main, other, trouble
}

// checkAlone refuses a new start of a relay while the listed one still answers at another
// address, so that the roster does not flip between two copies of one folder.
func (s *Service) checkAlone(ctx context.Context, entry roster.Relay, timeout time.Duration) error {
	s.mu.Lock()
	old, listed := s.ledger.View()[entry.ID]
	s.mu.Unlock()
	if !listed || old.Boot == entry.Boot || old.Addr == entry.Addr {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer s.dialer.Close()
	if boot, err := transport.Do(ctx, s.dialer, old.Peer(), wire.DialBack, wire.None{}); err == nil && boot == old.Boot {
		return wire.Conflict.Refuse("another process with this relay's key answers at " + old.Addr)
	}
	return nil
}
