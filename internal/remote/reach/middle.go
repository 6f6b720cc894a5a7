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
	// maxAttached is a quarter of a relay's connections. On average three relays are attached.
	maxAttached = 256
	// maxCallbacks wait for one attached relay's next poll.
	maxCallbacks = 128
	// pollSlack is how late a poll, or its reply, may be.
	pollSlack = 5 * time.Second
)

var errNotValidNow = wire.Forbidden.Refuse("the invite was not spent on the caller, or has been withdrawn")

// A middle is a relay's service to the outbound-only relays that are attached to it.
type middle struct {
	net     *network.Network
	roster  func() *roster.Roster
	confirm func(context.Context, network.Issued) error // asks the record nodes

	mu         sync.Mutex
	attached   map[identity.ID]*attachedRelay
	volunteers *share.Pool // shares the places among volunteers
}

// An attachedRelay keeps a poll open here.
type attachedRelay struct {
	invite    network.Issued
	account   share.Account
	proven    time.Time   // when its invite was last known to be good
	until     time.Time   // when it is gone, unless it polls again
	wake      wait.Signal // of its latest poll
	callbacks []wire.CallbackRequest
	callers   *share.Pool // shares the waiting callbacks among callers
}

func newMiddle(net *network.Network, relays func() *roster.Roster, confirm func(context.Context, network.Issued) error) *middle {
	return &middle{net: net, roster: relays, confirm: confirm, attached: map[identity.ID]*attachedRelay{}, volunteers: share.NewPool(maxAttached)}
}

// validNow asks the record nodes only if the roster does not say whose the invite is.
func (m *middle) validNow(ctx context.Context, invite network.Issued) (network.Good, error) {
	good, err := invite.Confirm(func(network.Issued) error {
		if relay, listed := m.roster().Get(invite.Member); listed && relay.Serial == invite.Serial {
			return nil
		}
		return m.confirm(ctx, invite)
	})
	if relay, listed := m.roster().Get(invite.Member); listed { // the roster does not show the invite itself
		good.Volunteer = relay.Volunteer
	}
	return good, err
}

// attach gives the caller a place, if its invite is valid now.
func (m *middle) attach(ctx context.Context, from identity.ID, member network.Membership) error {
	invite, err := member.Check(m.net, from, network.Relay)
	if err != nil {
		return wire.Forbidden.Refuse(err.Error())
	}
	good, err := m.validNow(ctx, invite)
	if err != nil {
		return err
	}
	return m.admit(invite, good)
}

// review detaches a relay whose invite has been withdrawn. While the record nodes are silent, the relay stays attached.
func (m *middle) review(ctx context.Context, id identity.ID) {
	m.mu.Lock()
	g := m.attached[id]
	due := g != nil && time.Since(g.proven) > max(m.net.Timers.Audit, pollSlack)
	if due {
		g.proven = time.Now()
	}
	m.mu.Unlock()
	if !due {
		return
	}
	if _, err := m.validNow(ctx, g.invite); wire.Forbidden.Has(err) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.detach(id)
	}
}

func (m *middle) serve(ctx context.Context, from identity.ID, request wire.AttachRequest) (codec.List[wire.CallbackRequest], error) {
	if request.Member == nil {
		m.review(ctx, from)
	} else if err := m.attach(ctx, from, *request.Member); err != nil {
		return nil, err
	}
	hold, wake := min(request.Hold, roster.MaxCheckIn), wait.NewSignal()
	g := m.poll(from, hold, wake)
	if g == nil {
		return nil, wire.Unknown.Refuse("the caller is not attached here")
	}
	select {
	case <-wake:
	case <-time.After(hold):
	case <-ctx.Done():
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if g.wake != wake { // a later poll has taken over
		return nil, nil
	}
	if g.until = time.Now().Add(pollSlack); ctx.Err() != nil {
		g.until = time.Time{}
	}
	callbacks := g.callbacks
	g.callbacks, g.callers = nil, share.NewPool(maxCallbacks)
	return slices.Clip(callbacks), nil
}

// admit attaches a relay. It never displaces another relay, since an invite that is valid now belongs to exactly one
// relay.
func (m *middle) admit(invite network.Issued, good network.Good) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for other, g := range m.attached {
		if other == invite.Member || !g.present() {
			m.detach(other)
		}
	}
	account := share.Volunteer(good.Volunteer)
	if !m.volunteers.Fits(account, 1) {
		return wire.Full.Refuse("too many relays are attached here")
	}
	m.volunteers.Add(account, 1)
	now := time.Now()
	m.attached[invite.Member] = &attachedRelay{invite: invite, account: account, proven: now, until: now.Add(pollSlack), callers: share.NewPool(maxCallbacks)}
	return nil
}

// detach needs m.mu.
func (m *middle) detach(id identity.ID) {
	if g := m.attached[id]; g != nil {
		delete(m.attached, id)
		m.volunteers.Add(g.account, -1)
	}
}

func (g *attachedRelay) present() bool { return g != nil && time.Now().Before(g.until) }

// poll arranges for wake to be signalled at the next callback request for id. It returns nil if id is not attached.
func (m *middle) poll(id identity.ID, hold time.Duration, wake wait.Signal) *attachedRelay {
	m.mu.Lock()
	defer m.mu.Unlock()
	g := m.attached[id]
	if g == nil {
		return nil
	}
	g.wake.Raise()
	if g.wake, g.until = wake, time.Now().Add(hold+pollSlack); len(g.callbacks) > 0 {
		wake.Raise()
	}
	return g
}

// requestCallback is a [transport.Rendezvous]'s RequestCallback.
func (m *middle) requestCallback(target identity.ID, callback wire.CallbackRequest, from netip.Prefix) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	g, caller := m.attached[target], share.Address(from)
	if !g.present() || !g.callers.Fits(caller, 1) {
		return false
	}
	g.callers.Add(caller, 1)
	g.callbacks = append(g.callbacks, callback)
	g.wake.Raise()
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
