package reach

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/share"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

const (
	// maxAttached is a quarter of a relay's connections. The mean is three.
	maxAttached = 256
	// maxRings wait for one attached relay's next poll.
	maxRings = 128
	// pollSlack is how late a poll, or its reply, may be.
	pollSlack = 5 * time.Second
)

// A middle is a relay's service to the outbound-only relays that are attached to it.
type middle struct {
	net *network.Network

	mu         sync.Mutex
	attached   map[identity.ID]*attachedRelay
	volunteers *share.Pool // of the places
}

// An attachedRelay keeps a poll open here.
type attachedRelay struct {
	invite  network.Invite
	until   time.Time   // when it is gone, unless it polls again
	rung    wait.Signal // of its latest poll
	rings   []wire.Ring
	callers *share.Pool // of those
}

func newMiddle(net *network.Network) *middle {
	return &middle{net: net, attached: map[identity.ID]*attachedRelay{}, volunteers: share.NewPool(maxAttached)}
}

func (m *middle) serve(ctx context.Context, from identity.ID, request wire.AttachRequest) (codec.List[wire.Ring], error) {
	if request.Member != nil {
		invite, err := request.Member.Check(m.net, from, network.Relay)
		if err != nil {
			return nil, wire.Forbidden.Refuse(err.Error())
		}
		if err := m.admit(from, invite); err != nil {
			return nil, err
		}
	}
	hold, rung := min(request.Hold, roster.MaxCheckIn), wait.NewSignal()
	g := m.poll(from, hold, rung)
	if g == nil {
		return nil, wire.Unknown.Refuse("the caller is not attached here")
	}
	select {
	case <-rung:
	case <-time.After(hold):
	case <-ctx.Done():
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if g.rung != rung { // a later poll has taken over
		return nil, nil
	}
	if g.until = time.Now().Add(pollSlack); ctx.Err() != nil {
		g.until = time.Time{}
	}
	rings := g.rings
	g.rings, g.callers = nil, share.NewPool(maxRings)
	return slices.Clip(rings), nil
}

// admit gives an invite one place.
func (m *middle) admit(id identity.ID, invite network.Invite) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for other, g := range m.attached {
		if other == id || g.invite.Serial == invite.Serial || !g.present() {
			delete(m.attached, other)
			m.volunteers.Add(share.Volunteer(g.invite.Volunteer), -1)
		}
	}
	account := share.Volunteer(invite.Volunteer)
	if !m.volunteers.Fits(account, 1) {
		return wire.Full.Refuse("too many relays are attached here")
	}
	m.volunteers.Add(account, 1)
	m.attached[id] = &attachedRelay{invite: invite, until: time.Now().Add(pollSlack), callers: share.NewPool(maxRings)}
	return nil
}

func (g *attachedRelay) present() bool { return g != nil && time.Now().Before(g.until) }

// poll has rung signalled at the next ring for id, and returns nil if id is not attached.
func (m *middle) poll(id identity.ID, hold time.Duration, rung wait.Signal) *attachedRelay {
	m.mu.Lock()
	defer m.mu.Unlock()
	g := m.attached[id]
	if g == nil {
		return nil
	}
	g.rung.Raise()
	if g.rung, g.until = rung, time.Now().Add(hold+pollSlack); len(g.rings) > 0 {
		rung.Raise()
	}
	return g
}

// ring is a [transport.Board]'s Ring.
func (m *middle) ring(target identity.ID, ring wire.Ring, from netip.Prefix) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	g, caller := m.attached[target], share.Address(from)
	if !g.present() || !g.callers.Fits(caller, 1) {
		return false
	}
	g.callers.Add(caller, 1)
	g.rings = append(g.rings, ring)
	g.rung.Raise()
	return true
}

func (m *middle) countAttached() (n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, g := range m.attached {
		if g.present() {
			n++
		}
	}
	return n
}
