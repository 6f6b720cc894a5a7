// Package reach makes a relay callable: at its own address, at a port that it maps on
// its router, or through middle relays. It also is a middle relay for others.
// docs/design/custody.md has the outline, and journal/reach.md the protocol.
package reach

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
	"baton/internal/remote/punch"
	"baton/internal/storage/nodedir"
	"baton/internal/system/wait"
)

// splicePart says that splices take at most one part in this many of a middle relay's uplink.
const splicePart = 2

// spareSeconds is the least time in which splices move a relay's spare bytes, so that it can slow them before those run out.
const spareSeconds = 60

// spliceRate returns the bytes a second that a relay may pass on. With no traffic to spare, it goes by the uplink that
// it can keep up all month.
func spliceRate(node *nodedir.Node, spare int64) int64 {
	uplink := max(min(node.Relay.Rate(), spare/spareSeconds), node.Relay.DeclaredUplink())
	return max(uplink/splicePart, 1)
}

// A Service finds out how its relay can be called, and switches to another way when that changes.
type Service struct {
	// Rendezvous is for the relay's server.
	Rendezvous *transport.Rendezvous

	node     *nodedir.Node
	self     roster.Relay // as far as the settings tell
	line     *transport.Line
	follower *follow.Follower
	log      *slog.Logger
	middle   *middle
	router   *router
	punches  *punches
	news     wait.Signal
	tasks    sync.WaitGroup
	middles

	mu     sync.Mutex
	status wire.ReachStatus
}

// New returns a relay's service, and lets outbound-only relays call client back. Call it before any request.
func New(node *nodedir.Node, client *transport.Client, follower *follow.Follower, mayPunch punch.Admit, log *slog.Logger) *Service {
	s := &Service{
		Rendezvous: transport.NewRendezvous(node.Key.ID(), client, spliceRate(node, 0)),
		node:       node, line: client.Line(), follower: follower, log: log,
		middle: newMiddle(node.Network, follower.Roster, newConfirmer(node.Network, client).confirm), news: wait.NewSignal(),
		middles: middles{resting: map[identity.ID]time.Time{}, rng: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))},
	}
	s.self = roster.Relay{ID: node.Key.ID(), Region: node.Relay.Member.Terms().Region, Uplink: node.Relay.DeclaredUplink()}
	s.router, s.Rendezvous.RequestCallback = newRouter(s), s.middle.requestCallback
	s.punches = newPunches(client, punch.Config{Network: node.Network, Admit: mayPunch, Punch: s.Rendezvous.AnswerPunch, Listens: !node.Relay.OutboundOnly})
	return s
}

// SetSpare says how many bytes of its traffic the relay can spare just now.
func (s *Service) SetSpare(bytes int64) { s.Rendezvous.SetSpliceRate(spliceRate(s.node, bytes)) }

// Mount serves outbound-only relays on mux, and those who would punch a hole to this one.
func (s *Service) Mount(mux *http.ServeMux) {
	transport.Handle(mux, wire.Attach, s.middle.serve)
	transport.Handle(mux, wire.Punch, s.punches.Serve)
}

// findsOut reports whether the relay's settings leave it to find out for itself how it can be called.
func (s *Service) findsOut() bool {
	return !s.node.Relay.OutboundOnly && strings.HasPrefix(s.node.Relay.Addr, ":")
}

// Run keeps the relay callable until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.tasks.Wait()
	s.tasks.Go(func() { s.punches.run(ctx, s.trialPause()) })
	if s.findsOut() {
		s.tasks.Go(func() { s.router.run(ctx) })
	}
	for outbound := s.node.Relay.OutboundOnly; ctx.Err() == nil; {
		changed := s.follower.Changed()
		verdict, mapping := s.follower.Verdict(), s.router.state()
		if verdict.Agreed.Main != "" {
			outbound = s.node.Relay.OutboundOnly
		} else if verdict.Shut && s.findsOut() && !outbound {
			outbound = true
			s.router.doubt()
		}
		way, review := wire.Way{Mapped: mapping.Port, Attempt: mapping.attempt}, (<-chan time.Time)(nil)
		if outbound {
			way.Middles, review = s.keepMiddles(ctx, verdict.Agreed), time.After(s.follower.Pace().CheckIn)
		} else {
			for _, a := range slices.Clone(s.attachments) {
				s.detach(a)
			}
		}
		s.follower.SetWay(way)
		s.punches.setMiddles(verdict.Agreed.Middles)
		s.Rendezvous.SetReachable(verdict.Agreed.Main != "")
		s.tell(verdict.Agreed, mapping)
		select {
		case <-changed:
		case <-s.follower.Judged():
		case <-s.news:
		case <-review:
		case <-ctx.Done():
		}
	}
	return nil
}

// tell notes how the relay is called, and logs each change of kind.
func (s *Service) tell(agreed roster.Reach, mapping mapping) {
	var entry roster.Relay
	entry.SetReach(agreed)
	now := wire.ReachStatus{Addr: entry.Addr}
	switch {
	case mapping.Port != 0 && strings.HasSuffix(agreed.Main, fmt.Sprint(":", mapping.Port)):
		now.Kind, now.Detail = wire.Mapped, "the router forwards a port, by "+mapping.Protocol
	case agreed.Main != "":
		now.Kind = wire.Public
	case !entry.OutboundOnly():
	case s.node.Relay.OutboundOnly:
		now.Kind, now.Detail = wire.OutboundOnly, "as set with --outbound-only"
	default:
		now.Kind, now.Detail = wire.OutboundOnly, "no call comes in; "+mapping.hindrance()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Kind == wire.Public && s.status.Kind == wire.Mapped && now.Addr == s.status.Addr {
		return // the record nodes have yet to find the port shut
	}
	if now.Kind != "" && (now.Kind != s.status.Kind || now.Kind != wire.OutboundOnly && now.Addr != s.status.Addr) {
		s.log.Info("others can call this relay", "reach", now.Kind, "addr", now.Addr, "detail", now.Detail)
	}
	s.status = now
}

// Status says how the relay is called, and what it does for outbound-only ones.
func (s *Service) Status() wire.ReachStatus {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := s.status
	status.Attached, status.SplicedBytes = s.middle.countAttached(), s.Rendezvous.SplicedBytes()
	if status.Kind == wire.OutboundOnly {
		status.Punching = s.punches.Status()
	}
	return status
}
