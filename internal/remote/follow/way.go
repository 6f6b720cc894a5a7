package follow

import (
	"net/netip"
	"strings"

	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// ways holds what the relay tells the record nodes about how to call it, and signals what they find when they try.
type ways struct {
	way    wire.Way // guarded by [Follower.mu]
	judged wait.Signal
	seen   chan netip.Addr
}

func newWays() ways { return ways{judged: wait.NewSignal(), seen: make(chan netip.Addr, 1)} }

// SetWay tells the record nodes how to call the relay, if that has changed.
func (f *Follower) SetWay(way wire.Way) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.way != way {
		f.way = way
		f.checkInEverywhere()
	}
}

func (f *Follower) checkInEverywhere() {
	for _, l := range f.connections {
		l.due.Raise()
	}
}

// ownAddr returns the addresses at which the record nodes should try the relay.
func (f *Follower) ownAddr() string {
	if f.config.Node.Relay.OutboundOnly {
		return ""
	}
	return network.AddrList(f.config.Node.Relay.Addr, f.located[network.IPv4], f.located[network.IPv6])
}

// hasFixedAddr reports whether the relay's settings name its host, so that only its volunteer can fix a failed
// dial-back.
func (f *Follower) hasFixedAddr() bool {
	return !f.config.Node.Relay.OutboundOnly && !strings.HasPrefix(f.config.Node.Relay.Addr, ":")
}

// A Verdict is the outcome of the record nodes' last dial-backs.
type Verdict struct {
	Agreed roster.Reach
	// Shut says that an honest node could not call the relay directly.
	Shut bool
}

// Verdict returns the outcome of the latest dial-backs.
func (f *Follower) Verdict() Verdict {
	f.mu.Lock()
	defer f.mu.Unlock()
	var listings []roster.Reach
	shut := 0
	for _, l := range f.connections {
		if listings = append(listings, l.reach); l.reach.Main == "" && (l.checkInErr == nil || wire.Unreachable.Has(l.checkInErr)) {
			shut++
		}
	}
	agreed, _ := roster.AgreedReach(listings, roster.Reach{}, f.views.net.Faulty)
	return Verdict{agreed, shut > f.views.net.Faulty}
}

// Judged returns a channel that is signalled after each check-in. It is for one reader.
func (f *Follower) Judged() <-chan struct{} { return f.judged }

// SeenAt returns a channel that gets the relay's IPv4 address as the record nodes see
// it, whenever that changes. It is for one reader.
func (f *Follower) SeenAt() <-chan netip.Addr { return f.seen }

func (f *Follower) noteSeenAt(ip netip.Addr) {
	select {
	case <-f.seen:
	default:
	}
	f.seen <- ip
}

// Pace returns the roster's timers.
func (f *Follower) Pace() roster.Pace { return f.pace() }
