package registry

import (
	"log/slog"
	"maps"
	"net/netip"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/storage/nodedir"
)

// While a node fills its view, each relay stops at another state of it. They
// catch up from a few shared replies, and a stranger gets none of theirs.
func TestFollowersThatAreFarBehindShareReplies(t *testing.T) {
	const relays, followers = 4000, 1000
	node := &nodedir.Node{Key: identity.NewKey(), StoreDir: t.TempDir(), Network: &network.Network{Timers: network.DefaultTimers(1)}}
	s := New(Config{Node: node, Client: transport.NewClient(node.Key, &transport.Line{}), Log: slog.New(slog.DiscardHandler)})
	idOf := func(i int) identity.ID { return identity.ID{1, byte(i), byte(i >> 8)} }
	views, cursors := make([]roster.View, followers), make([]roster.Cursor, followers)
	for i := range relays {
		s.members[idOf(i)] = &member{}
		if s.ledger.Put(roster.Relay{ID: idOf(i)}); i < followers {
			cursors[i] = s.ledger.Cursor()
		}
		if i < followers && i%100 == 99 {
			views[i] = maps.Clone(s.ledger.View())
		}
	}
	s.ledger.Release(delivery.ID{7})
	s.shared, s.sharedAt = map[readership]answer{}, time.Now().Add(time.Hour) // however slow the test
	ask := func(id identity.ID, from roster.Cursor) transport.Encoded {
		e, err := s.answer(id, wire.WatchRequest{From: from}, netip.Addr{})
		if err != nil {
			t.Fatal(err)
		}
		return e.encoded()
	}
	decode := func(data transport.Encoded) wire.WatchReply {
		reply, err := codec.Decode[wire.WatchReply](data)
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	distinct := map[*byte]bool{}
	for i, view := range views {
		data := ask(idOf(i), cursors[i])
		if distinct[&data[0]] = true; view == nil {
			continue
		}
		reply := decode(data)
		if err := view.Apply(reply.Delta); err != nil || !maps.Equal(view, s.ledger.View()) || reply.At != s.ledger.Cursor() || len(reply.Released) != 1 {
			t.Fatalf("follower %d has %d relays and %d hints (%v)", i, len(view), len(reply.Released), err)
		}
	}
	if len(distinct) > 4 {
		t.Errorf("%d followers got %d different replies", followers, len(distinct))
	}
	if reply := decode(ask(identity.ID{2}, cursors[0])); len(reply.Released) > 0 {
		t.Error("a stranger was given the relays' hints")
	}

	shared := s.ledger.Cursor()
	s.ledger.Drop(idOf(0))
	if reply := decode(ask(idOf(1), shared)); len(reply.Delta.Gone) != 1 || len(reply.Delta.Up) > 0 {
		t.Errorf("the next poll after a shared reply got %+v", reply.Delta)
	}
}
