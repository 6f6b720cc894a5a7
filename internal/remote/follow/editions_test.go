package follow

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/memnet"
)

var leaver, draw = identity.ID{1}, digest.Hash{3}

// publishers are record nodes with one edition each, which drops a relay and hints at a release.
type publishers struct {
	entries []roster.Relay
	sealed  atomic.Bool
	fetched atomic.Int64
}

func (p *publishers) mount(net *network.Network, key *identity.Key, mux *http.ServeMux) {
	before, after := roster.Cursor{Epoch: roster.Epoch{1}, Version: 1}, roster.Cursor{Epoch: roster.Epoch{1}, Version: 2}
	news := codec.Encode(roster.News{Delta: roster.Delta{Gone: []identity.ID{leaver}}, Released: []delivery.ID{{2}}})
	head := signed.Sign(key, net.ID, roster.Edition{At: after, News: roster.NewsHash(news), Draw: draw})
	transport.Handle(mux, wire.Watch, func(_ context.Context, _ identity.ID, q wire.WatchRequest) (wire.WatchReply, error) {
		reply := wire.WatchReply{At: q.From, Settled: true, Interval: roster.MaxCheckIn, Rest: q.Editions}
		if q.From == (roster.Cursor{}) {
			reply.At, reply.Delta = before, roster.Delta{Full: true, Up: p.entries}
		} else if q.From == before && p.sealed.Load() {
			reply.Editions = []signed.Message{head}
		}
		return reply, nil
	})
	transport.Handle(mux, wire.News, func(context.Context, identity.ID, signed.Message) ([]byte, error) {
		p.fetched.Add(1)
		return news, nil
	})
}

// checkRosters checks that all have the news, and counts those with no forwarder and those with a bad one.
func checkRosters(t *testing.T, followers []*Follower, bad map[identity.ID]bool) (tops, orphans int) {
	for _, f := range followers {
		relays := f.Roster()
		self, _ := relays.Get(f.config.Node.Key.ID())
		if forwarder, ok := relays.Forwarder(draw, self); !ok {
			tops++
		} else if bad[forwarder.ID] {
			orphans++
		}
		if _, stays := relays.Get(leaver); stays || len(relays.Relays()) != len(followers) || !f.Fresh() {
			t.Fatalf("a relay lists %d, and the leaver: %v", len(relays.Relays()), stays)
		}
	}
	return tops, orphans
}

func TestNewsLeavesARecordNodeOnlyForTheTopOfTheTree(t *testing.T) {
	const count = 48
	for name, mischief := range map[string]func(context.Context) ([]byte, error){
		"all pass it on": nil,
		"some forge it": func(context.Context) ([]byte, error) {
			return codec.Encode(roster.News{Delta: roster.Delta{Full: true}}), nil
		},
		"some are older": func(context.Context) ([]byte, error) { return nil, transport.ErrOlder },
		"some hang":      func(ctx context.Context) ([]byte, error) { <-ctx.Done(); return nil, ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.InFakeTime(t, func(t *testing.T) {
				var hinted atomic.Int64
				nodes := &publishers{entries: []roster.Relay{{ID: leaver, Draining: true}}}
				net := playedNetwork(t, nodes.mount)
				followers, bad := make([]*Follower, count), map[identity.ID]bool{}
				for i := range followers {
					key, mux := identity.NewKey(), http.NewServeMux()
					followers[i] = newFollower(t, net, key)
					followers[i].config.Notice = func(n Notice) { hinted.Add(int64(len(n.Released))) }
					if bad[key.ID()] = mischief != nil && i%2 == 0; bad[key.ID()] {
						transport.Handle(mux, wire.News, func(ctx context.Context, _ identity.ID, _ signed.Message) ([]byte, error) { return mischief(ctx) })
					} else {
						followers[i].Mount(mux)
					}
					nodes.entries = append(nodes.entries, roster.Relay{ID: key.ID(), Addr: serving(t, key, mux).Addr, Serial: network.Serial{byte(i + 1)}, Volunteer: fmt.Sprint(i)})
				}
				for _, f := range followers {
					watch(t, f)
				}
				time.Sleep(time.Second)
				nodes.sealed.Store(true)
				time.Sleep(2 * roster.MaxCheckIn)

				tops, orphans := checkRosters(t, followers, bad)
				if want := (tops + orphans) * len(net.Records); int(nodes.fetched.Load()) != want || tops > count/6 {
					t.Errorf("the nodes gave the news %d times, for %d relays at the top and %d orphans", nodes.fetched.Load(), tops, orphans)
				}
				if int(hinted.Load()) != count*len(net.Records) {
					t.Errorf("%d hints arrived", hinted.Load())
				}
			})
		})
	}
}

func TestOnlyARecordNodesLatestEditionsAreFetched(t *testing.T) {
	memnet.InFakeTime(t, func(t *testing.T) {
		var node *identity.Key
		var fetched atomic.Int64
		net := playedNetwork(t, func(_ *network.Network, key *identity.Key, mux *http.ServeMux) {
			node = key
			transport.Handle(mux, wire.News, func(context.Context, identity.ID, signed.Message) ([]byte, error) { fetched.Add(1); return nil, nil })
		})
		f := newFollower(t, net, identity.NewKey())
		l := f.connections[len(f.connections)-1]
		defer l.end()
		l.at.Epoch = roster.Epoch{1}
		gets := func(key *identity.Key, epoch byte, version uint64) bool {
			head := roster.Edition{At: roster.Cursor{Epoch: roster.Epoch{epoch}, Version: version}, News: roster.NewsHash(nil)}
			_, err := f.edition(t.Context(), l, signed.Sign(key, net.ID, head))
			return err == nil
		}
		for ask := range uint64(4 * roster.KeptEditions) { // for each twice
			if version := ask / 2; !gets(node, 1, version) {
				t.Fatalf("edition %d is refused", version)
			}
		}
		if gets(node, 1, 0) || gets(node, 2, 100) || gets(identity.NewKey(), 1, 100) || fetched.Load() != 2*roster.KeptEditions {
			t.Errorf("an old, foreign or forged edition was taken, or one was fetched twice: %d fetches", fetched.Load())
		}
	})
}
