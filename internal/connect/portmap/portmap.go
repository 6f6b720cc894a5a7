// Package portmap has a home router forward a TCP port, by PCP, NAT-PMP or UPnP. It
// talks only to the default gateway, and only from behind address translation.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/libp2p/go-netroute"

	"baton/internal/core/printable"
)

const (
	// lease is how long a mapping outlasts a relay that was killed.
	lease = 10 * time.Minute
	// timeout is for one protocol's answer, on the local network.
	timeout = 2 * time.Second
)

// ErrNoTranslation means that there is no router to ask.
var ErrNoTranslation = errors.New("this machine is not behind address translation")

// A Mapping is a port that the router forwards.
type Mapping struct {
	Port     uint16
	Protocol string
}

// A route is where a mapping is asked for, and where it leads.
type route struct {
	gateway netip.Addr
	inside  netip.AddrPort
	seenAt  netip.Addr // this machine's address as others see it
}

// A protocol asks the router to forward a port, preferably the given outside port. A lease of 0 removes the mapping.
type protocol interface {
	name() string
	forward(ctx context.Context, r route, outside uint16, lease time.Duration) (uint16, error)
}

// A Mapper keeps one mapping. It is not safe for concurrent use.
type Mapper struct {
	listen    string
	outside   uint16 // the port that it has, or would like
	protocols []protocol
	held      protocol // that made the mapping, or nil
	route     route
}

// New returns a mapper for a program that listens at listen. A router may let only the
// same secret change the mapping, so it must outlast a restart.
func New(listen string, outside uint16, secret [12]byte) *Mapper {
	return &Mapper{listen: listen, outside: outside, protocols: []protocol{pcp{secret}, natPMP{}, new(upnp)}}
}

// Renew makes or renews the mapping. seenAt is this machine's address as others see it.
func (m *Mapper) Renew(ctx context.Context, seenAt netip.Addr) (Mapping, error) {
	r, err := findRoute(m.listen, seenAt)
	if err != nil {
		m.held = nil
		return Mapping{}, err
	}
	protocols := m.protocols
	if m.held != nil {
		protocols = append([]protocol{m.held}, protocols...) // so it is tried twice
	}
	var failures []string
	for _, p := range protocols {
		port, err := p.forward(ctx, r, m.outside, lease)
		if err == nil && port != 0 {
			m.held, m.route, m.outside = p, r, port
			return Mapping{port, p.name()}, nil
		}
		if ctx.Err() != nil {
			return Mapping{}, ctx.Err()
		}
		if !silent(err) {
			failures = append(failures, fmt.Sprintf("%s: %.120v", p.name(), err))
		}
	}
	if m.held = nil; len(failures) > 0 {
		return Mapping{}, fmt.Errorf("the router at %s maps no port (%s)", r.gateway, printable.Text(strings.Join(slices.Compact(failures), "; ")))
	}
	return Mapping{}, fmt.Errorf("the router at %s answers neither UPnP, NAT-PMP nor PCP", r.gateway)
}

var errNoAnswer = errors.New("no answer")

// silent reports whether err says no more than that the router lacks a protocol.
func silent(err error) bool {
	_, ofNetwork := errors.AsType[net.Error](err)
	return err == nil || ofNetwork || errors.Is(err, errNoAnswer)
}

// Close gives the port back.
func (m *Mapper) Close(ctx context.Context) {
	if m.held != nil {
		_, _ = m.held.forward(ctx, m.route, m.outside, 0) // or else the lease runs out
	}
}

// findRoute finds the router to ask and the local address to forward to. It sends no packet.
func findRoute(listen string, seenAt netip.Addr) (r route, err error) {
	bound, err := net.ResolveTCPAddr("tcp", listen)
	if err != nil {
		return r, err
	}
	own, err := net.InterfaceAddrs()
	if err != nil {
		return r, err
	}
	if bound.IP.IsLoopback() || seenAt.IsLoopback() || slices.ContainsFunc(own, func(a net.Addr) bool {
		prefix, _ := netip.ParsePrefix(a.String())
		return prefix.Addr() == seenAt
	}) {
		return r, ErrNoTranslation
	}
	table, err := netroute.New()
	if err != nil {
		return r, fmt.Errorf("find the router: %w", err)
	}
	_, gateway, source, err := table.Route(seenAt.AsSlice())
	if bound.IP != nil && !bound.IP.IsUnspecified() {
		source = bound.IP
	}
	r.seenAt = seenAt
	r.gateway, _ = netip.AddrFromSlice(gateway.To4())
	inside, _ := netip.AddrFromSlice(source.To4())
	if r.inside = netip.AddrPortFrom(inside, uint16(bound.Port)); err != nil || !r.gateway.IsPrivate() || !inside.IsValid() {
		return r, errors.New("no home router is on the way out")
	}
	return r, nil
}
