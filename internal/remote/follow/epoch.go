package follow

import (
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/remote/chain"
	"baton/internal/system/wait"
)

// Holder returns a holder that saves a network's file, and seeks its epochs among relays.
// If saving fails, the next run has to find the epoch again.
func Holder(save func(*network.Network) error, relays func() *roster.Roster) network.Holder {
	return chain.Holder{
		Save: func(newest *network.Network) error { _ = save(newest); return nil },
		Relays: func() (peers []network.Peer) {
			for _, relay := range relays().Relays() {
				peers = append(peers, relay.Peer())
			}
			return peers
		},
	}
}

// connect gives the follower a connection to each of its sources.
func (f *Follower) connect() {
	f.connections = nil
	for _, s := range f.views.sources {
		l := &connection{nodeView: s, net: f.views.net, due: wait.NewSignal(), checkInErr: errNotYet}
		for i := range l.clients {
			l.clients[i] = transport.NewClient(f.config.Node.Key, f.config.Client.Line())
		}
		f.connections = append(f.connections, l)
	}
}

// moveOn switches to the newest epoch's record nodes. None of the follower's loops may be running.
func (f *Follower) moveOn() {
	f.mu.Lock()
	defer f.mu.Unlock()
	v, before := f.views, f.views.sources
	v.net, v.sources = v.net.Newest(), nil
	for _, peer := range v.net.Records {
		s := &nodeView{peer: peer, view: v.merged.View()}
		if at := slices.IndexFunc(before, func(s *nodeView) bool { return s.peer == peer }); at >= 0 {
			s = before[at]
		}
		s.changed, v.sources = nil, append(v.sources, s)
	}
	f.connect()
	f.remerge.Raise()
}
