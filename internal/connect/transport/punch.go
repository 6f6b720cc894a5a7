package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

// This file is the two ends' part in a punch. Package punch decides who may make one.

// middleTimeout covers all that one end asks of a middle relay: four round trips of a long path, with one lost packet.
const middleTimeout = 3 * time.Second

var (
	errNoOwnPort = errors.New("a punch can't pass a proxy")
	// ErrElsewhere means that a middle relay has named another IP address than the other end of a punch did itself.
	ErrElsewhere = errors.New("the middle relay and the other end disagree on its address")
)

// A foothold is a connection to a middle relay, from a local port that further connections may share. While it is
// open, the routers on its way keep their mapping for that port.
type foothold struct {
	*socket
	ports     portSharer
	roundTrip time.Duration
}

// gainFoothold dials a middle relay, never through a proxy. The connection is closed when ctx ends.
func (c *Client) gainFoothold(ctx context.Context, from netip.AddrPort, middle string) (*foothold, error) {
	ports, shares := Sockets.(portSharer)
	if proxy, err := ProxyFor(middle); !shares || proxy != nil || err != nil {
		return nil, errNoOwnPort
	}
	began := time.Now()
	dialling, cancel := context.WithTimeout(ctx, middleTimeout)
	defer cancel()
	raw, err := ports.dialFrom(dialling, from, middle)
	if err != nil {
		return nil, err
	}
	f := &foothold{newSocket(raw, c.line), ports, time.Since(began)}
	context.AfterFunc(ctx, func() { _ = f.Close() })
	return f, f.SetDeadline(began.Add(middleTimeout))
}

func (f *foothold) port() netip.AddrPort { return addrPortOf(f.LocalAddr()) }

// An Outside is how a machine's connections look from beyond its routers.
type Outside struct {
	IP netip.Addr
	// Steady says that the routers map an inside port to the same outside port, whatever the destination.
	Steady bool
}

// LookFromOutside asks middle relays where they see one port of this machine. It believes only what two of them say.
func (c *Client) LookFromOutside(ctx context.Context, middles []string) (outside Outside, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var port netip.AddrPort
	ask := func(middle string) (netip.AddrPort, error) {
		f, err := c.gainFoothold(ctx, port, middle)
		if err == nil {
			port, err = f.port(), note{}.write(f, mirrorNote)
		}
		if err != nil {
			return netip.AddrPort{}, err
		}
		seen, err := expectNote[sighting](f, sightingNote)
		return seen.addr(), err
	}
	var earlier []netip.AddrPort
	failure = errors.New("no two middle relays agree on this machine's address")
	for _, middle := range middles {
		switch seen, err := ask(middle); {
		case err != nil:
			failure = fmt.Errorf("%w; %w", failure, err)
		case slices.Contains(earlier, seen):
			return Outside{seen.Addr(), true}, nil
		default:
			if slices.ContainsFunc(earlier, func(other netip.AddrPort) bool { return other.Addr() == seen.Addr() }) {
				outside.IP = seen.Addr()
			}
			earlier = append(earlier, seen)
		}
	}
	if outside.IP.IsValid() {
		return outside, nil
	}
	return outside, failure
}

// A Hole says how one end takes part in a punch.
type Hole struct {
	Middle string // the address of the middle relay that introduces the two
	// IP is where the other end has said that it is. No packet goes to any other address.
	IP netip.Addr
}

// punch sends a note to the middle relay, and then dials the address that the middle relay answers with.
func (c *Client) punch(ctx context.Context, hole Hole, kind noteKind, n note, listen bool) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f, err := c.gainFoothold(ctx, netip.AddrPort{}, hole.Middle)
	if err == nil {
		err = errors.Join(n.write(f, kind), writeNote(f, distanceNote, distance{f.roundTrip}))
	}
	if err != nil {
		return nil, err
	}
	seen, err := expectNote[sighting](f, sightingNote)
	if err != nil {
		return nil, fmt.Errorf("the middle relay made no introduction: %w", err)
	} else if seen.addr().Addr() != hole.IP {
		return nil, ErrElsewhere
	}
	return f.cross(ctx, seen.addr(), listen)
}

// Punch opens a stream straight to an outbound-only relay that has given a permit. It listens on no port.
func (c *Client) Punch(ctx context.Context, hole Hole, relay identity.ID, permit wire.Permit) (*Stream, error) {
	raw, err := c.punch(ctx, hole, punchNote, note{Target: relay, Caller: permit}, false)
	if err != nil {
		return nil, err
	}
	opened, err := c.open(ctx, newSocket(raw, c.line), relay, []string{streamProtocol})
	if err != nil {
		return nil, err
	}
	return dialledStream(opened, relay)
}

// AnswerPunch is [Rendezvous.Answer] for the callback request of a [Client.Punch]. With listen, it also takes a call from hole.IP meanwhile.
func (b *Rendezvous) AnswerPunch(ctx context.Context, hole Hole, callback wire.CallbackRequest, listen bool) error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := b.client.punch(ctx, hole, answerNote, note{Token: callback.Token}, listen)
	if err != nil {
		return err
	}
	return b.serve(ctx, answer{Conn: conn})
}
