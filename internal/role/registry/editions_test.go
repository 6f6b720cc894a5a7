package registry

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/storage/nodedir"
)

// Relays poll at random moments, now with editions and now as older ones do. Each must then have the view as it was
// at the cursor that it has reached.
func TestEditionsAndDeltasLeadToTheSameView(t *testing.T) {
	const relays, followers = 8000, 6
	node := &nodedir.Node{Key: identity.NewKey(), StoreDir: t.TempDir(), Network: &network.Network{Timers: network.DefaultTimers(1)}}
	s := New(Config{Node: node, Client: transport.NewClient(node.Key, &transport.Line{}), Log: slog.New(slog.DiscardHandler)})
	idOf := func(i int) identity.ID { return identity.ID{1, byte(i), byte(i >> 8)} }
	for i := range relays {
		s.members[idOf(i)] = &member{}
		s.ledger.Put(roster.Relay{ID: idOf(i)})
	}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	views, cursors := make([]roster.View, followers), make([]roster.Cursor, followers)
	for i := range views {
		views[i], cursors[i] = maps.Clone(s.ledger.View()), s.ledger.Cursor()
	}
	rng, passedOn := rand.New(rand.NewPCG(1, 1)), 0
	poll := func(i int, editions bool) {
		a, err := s.answer(idOf(i), wire.WatchRequest{From: cursors[i], Editions: editions}, netip.Addr{})
		must(err)
		reply, err := codec.Decode[wire.WatchReply](a.encoded())
		must(err)
		if size := len(a.encoded()); reply.Rest != editions || len(reply.Editions) > 0 && (!editions || size > 1500) {
			t.Fatalf("asked with editions %v, got %d bytes with %d of them, and rest %v", editions, size, len(reply.Editions), reply.Rest)
		}
		must(views[i].Apply(reply.Delta))
		cursors[i] = reply.At
		for _, head := range reply.Editions {
			e, err := signed.OpenFrom[roster.Edition](head, node.Network.ID, node.Key.ID())
			must(err)
			encoded, err := s.serveNews(t.Context(), idOf(i), head)
			must(err)
			if _, err := s.serveNews(t.Context(), identity.ID{}, head); !wire.Forbidden.Has(err) || roster.NewsHash(encoded) != e.News {
				t.Fatalf("the news has the wrong hash, or a stranger got %v", err)
			}
			news, err := codec.Decode[roster.News](encoded)
			must(err)
			must(views[i].Apply(news.Delta))
			cursors[i], passedOn = e.At, passedOn+1
		}
	}
	for range 30 {
		for range 3 {
			for range 40 {
				if id := idOf(followers + rng.IntN(200)); rng.IntN(4) == 0 {
					s.ledger.Drop(id)
				} else {
					s.ledger.Put(roster.Relay{ID: id, Free: rng.Int64N(3), Boot: roster.Boot{byte(rng.IntN(2))}})
				}
			}
			poll(rng.IntN(followers), rng.IntN(4) > 0)
		}
		s.push()
		i := rng.IntN(followers)
		if poll(i, true); cursors[i] != s.ledger.Cursor() || !maps.Equal(views[i], s.ledger.View()) {
			t.Fatal("a relay's view is not the node's")
		}
	}
	if passedOn < 30 {
		t.Errorf("only %d editions were passed on", passedOn)
	}
}
