package keeper_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
)

func serving[Request, Reply any](call wire.Call[Request, Reply], reply Reply, err error) http.HandlerFunc {
	mux := http.NewServeMux()
	transport.Handle(mux, call, func(context.Context, identity.ID, Request) (Reply, error) { return reply, err })
	return mux.ServeHTTP
}

func frozen(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func ask(t *testing.T, n *testNet, key *identity.Key, r *node, request wire.LookupRequest) (wire.LookupReply, error) {
	return transport.Do(t.Context(), n.finder(key, nil).Client, r.Peer(), wire.Lookup, request)
}

// knows reports whether r answers a lookup with that many records.
func knows(t *testing.T, n *testNet, r *node, id delivery.ID, records int) func() error {
	client := n.finder(n.sender, nil).Client
	return func() error {
		reply, err := transport.Do(t.Context(), client, r.Peer(), wire.Lookup, wire.LookupRequest{Delivery: id})
		if err == nil && len(reply.Records) != records {
			err = fmt.Errorf("the keeper has %d records", len(reply.Records))
		}
		return err
	}
}

func TestLookupSurvivesBadKeepers(t *testing.T) {
	inFakeTime(t, 14, func(t *testing.T, n *testNet) {
		a := n.admit()
		ranked, f := n.ranked(a), n.finder(n.sender, a)
		stale := n.hold(ranked[10], a, 0, 1, 2, 3)
		holders, receipts := n.spread(a)
		must(t, f.Publish(t.Context(), n.Roster(), receipts))
		must(t, n.finds(f, holders))

		forged := signed.Sign(ranked[9].key, n.net.ID, custody.Record{Delivery: a.ID, Boot: ranked[9].Boot, Lots: delivery.Lots(0, 1, 2, 3)})
		forged.Signature[0]++
		for _, r := range holders {
			r.announcer.Changed(a.ID)
		}
		eventually(t, knows(t, n, ranked[7], a.ID, 4))
		ranked[0].behave(frozen)
		ranked[1].behave(serving(wire.Lookup, wire.LookupReply{}, nil))
		ranked[2].behave(serving(wire.Lookup, wire.LookupReply{Records: []signed.Message{forged, n.hold(ranked[8], n.admit(), 1)}}, nil))
		ranked[3].behave(serving(wire.Lookup, wire.LookupReply{}, &wire.Refusal{Code: wire.Released, Release: receipts}))
		ranked[4].stop()
		ranked[5].behave(frozen)
		ranked[6].behave(serving(wire.Lookup, wire.LookupReply{Records: receipts[:1]}, nil))
		must(t, n.finds(f, holders))

		ranked[0].behave(serving(wire.Lookup, wire.LookupReply{Records: []signed.Message{stale}}, nil))
		ranked[1].behave(serving(wire.Lookup, wire.LookupReply{Records: receipts}, nil))
		eventually(t, func() error { return n.finds(f, holders) }) // the newer record wins

		for _, r := range ranked {
			r.behave(serving(wire.Lookup, wire.LookupReply{}, &wire.Refusal{Code: wire.Released}))
		}
		if err := n.finds(f, holders); !fault.Later.Has(err) || wire.Released.Has(err) {
			t.Fatalf("with no honest keeper: %v", err)
		}
		all, err := f.AskAll(t.Context(), n.Roster())
		called := f.FromRollCall(n.Roster(), custody.RollCall{Receipts: []custody.Receipt{{Record: receipts[2]}, {Record: forged}}})
		if must(t, err); len(all.All()) != 4 || !slices.Equal(called.Of(2), all.Of(2)) || len(called.All()) != 1 {
			t.Fatalf("the fallbacks found %d and %d holders", len(all.All()), len(called.All()))
		}
	})
}

func TestAStartingKeeperDoesNotAnswer(t *testing.T) {
	inFakeTime(t, 12, func(t *testing.T, n *testNet) {
		a := n.admit()
		holders, receipts := n.spread(a)
		k, client := n.ranked(a)[0], n.finder(holders[0].key, a).Client
		start := time.Now()
		_, err := transport.Do(t.Context(), client, k.Peer(), wire.Announce, wire.AnnounceRequest{
			Announcements: []wire.Announcement{{Delivery: a.ID, Record: receipts[0], Grant: &a.Grant}},
		})
		must(t, err)
		if err := knows(t, n, k, a.ID, 1)(); !wire.Unavailable.Has(err) && time.Since(start) < time.Second {
			t.Fatalf("a keeper that has heard from one holder of four answers: %v", err)
		}
		eventually(t, knows(t, n, k, a.ID, 4)) // no fellow and no fresh roster: it asks every relay
	})
}

func TestAFellowThatKnowsNothingDoesNotEndTheSearch(t *testing.T) {
	inFakeTime(t, 12, func(t *testing.T, n *testNet) {
		a := n.admit()
		holders, receipts := n.spread(a)
		ranked := n.ranked(a)
		ranked[1].behave(serving(wire.Lookup, wire.LookupReply{}, nil))
		_, err := transport.Do(t.Context(), n.finder(holders[0].key, a).Client, ranked[0].Peer(), wire.Announce, wire.AnnounceRequest{
			Announcements: []wire.Announcement{{Delivery: a.ID, Record: receipts[0], Grant: &a.Grant}},
		})
		must(t, err)
		eventually(t, knows(t, n, ranked[0], a.ID, 4))
	})
}

func TestHoldersFindRestartedAndDeadKeepersWithAFrozenRoster(t *testing.T) {
	long.Only(t)
	inFakeTime(t, 20, func(t *testing.T, n *testNet) {
		a := n.admit()
		ranked := n.ranked(a)
		holders, _ := n.spread(a)
		for _, r := range holders {
			r.announcer.Changed(a.ID)
		}
		eventually(t, knows(t, n, ranked[0], a.ID, 4))
		ranked[0].stop()
		n.start(ranked[0])
		eventually(t, knows(t, n, ranked[0], a.ID, 4))
		for _, r := range ranked[:8] {
			r.stop()
		}
		eventually(t, knows(t, n, ranked[15], a.ID, 4))
		must(t, n.finds(n.finder(n.sender, a), holders))
		holders[0].stop()
		eventually(t, knows(t, n, ranked[15], a.ID, 3))
	})
}

func TestOnlyAProvedReleaseEndsTheDuty(t *testing.T) {
	inFakeTime(t, 12, func(t *testing.T, n *testNet) {
		a := n.admit()
		k, f := n.ranked(a)[0], n.finder(n.sender, a)
		holders, _ := n.spread(a)
		for _, r := range holders {
			r.announcer.Changed(a.ID)
		}
		eventually(t, knows(t, n, k, a.ID, 4))
		vote := statement.ReleaseVote{Delivery: a.ID, Reason: statement.Cancelled}
		holders[0].release(a.ID, statement.Release{signed.Sign(n.sender, n.net.ID, vote)})
		eventually(t, knows(t, n, k, a.ID, 3))
		holders[1].release(a.ID, statement.Release{signed.Sign(n.records[0], n.net.ID, vote)})
		eventually(t, func() error {
			if err := n.finds(f, nil); !wire.Released.Has(err) || len(k.keeper.Deliveries()) > 0 {
				return errors.Join(errors.New("the duty goes on"), err)
			}
			return nil
		})
	})
}

func TestKeepersRefuseStrangers(t *testing.T) {
	inFakeTime(t, 4, func(t *testing.T, n *testNet) {
		a, stranger := n.admit(), identity.NewKey()
		holders, receipts := n.spread(a)
		k := holders[0]
		if err := n.finder(stranger, a).Publish(t.Context(), n.Roster(), receipts); err == nil {
			t.Fatal("a stranger published")
		}
		_, err := transport.Do(t.Context(), n.finder(n.sender, a).Client, k.Peer(), wire.Publish, wire.PublishRequest{Grant: a.Grant, Receipts: receipts})
		must(t, err)
		ticket := signed.Sign(n.sender, n.net.ID, statement.Ticket{Delivery: a.ID, Recipient: stranger.ID()}).Signature
		for _, bad := range []identity.Signature{{}, ticket} {
			if _, err := ask(t, n, identity.NewKey(), k, wire.LookupRequest{Delivery: a.ID, Ticket: bad}); !wire.Forbidden.Has(err) {
				t.Fatalf("a stranger's lookup: %v", err)
			}
		}
		_, err = ask(t, n, stranger, k, wire.LookupRequest{Delivery: a.ID, Ticket: ticket})
		must(t, err)

		other := n.admit()
		unvoted := statement.Grant{Offer: other.Grant.Offer}
		request := wire.AnnounceRequest{Announcements: []wire.Announcement{
			{Delivery: a.ID, Record: receipts[2]},
			{Delivery: a.ID, Record: n.hold(holders[1], a, 4)},
			{Delivery: other.ID, Record: n.hold(holders[1], other, 0), Grant: &unvoted},
			{Delivery: other.ID, Record: n.hold(holders[1], other, 0), Grant: &a.Grant},
		}}
		reply, err := transport.Do(t.Context(), n.finder(holders[1].key, a).Client, k.Peer(), wire.Announce, request)
		must(t, err)
		for i, want := range []wire.Code{wire.Forbidden, wire.Malformed, wire.Malformed, wire.Unknown} {
			if got := reply.Results[i].Refusal; got == nil || got.Code != want {
				t.Errorf("announcement %d: got %v, want %s", i, got, want)
			}
		}
		if _, err := transport.Do(t.Context(), n.finder(stranger, a).Client, k.Peer(), wire.Announce, request); !wire.Forbidden.Has(err) {
			t.Fatalf("a stranger's announcement: %v", err)
		}
	})
}

// A relay that starts with 2,500 deliveries batches them, has few requests in
// flight, and sends a new delivery ahead of those that still wait.
func TestABacklogIsBatchedAndYieldsToNews(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const backlog = 2500
	n := newTestNet(t, 9, 60)
	nodes := n.ranked(n.admit())
	holder, news := nodes[0], n.admit()
	var mu sync.Mutex
	var inFlight, most, requests, got, beforeNews int
	gate := make(chan struct{})
	mux := http.NewServeMux()
	transport.Handle(mux, wire.Announce, func(_ context.Context, _ identity.ID, q wire.AnnounceRequest) (reply wire.AnnounceReply, _ error) {
		mu.Lock()
		inFlight, requests = inFlight+1, requests+1
		most = max(most, inFlight)
		mu.Unlock()
		<-gate
		mu.Lock()
		defer mu.Unlock()
		for _, announcement := range q.Announcements {
			if got++; announcement.Delivery == news.ID {
				beforeNews = got
			}
			reply.Results = append(reply.Results, wire.AnnounceResult{Watch: time.Hour})
		}
		inFlight--
		return reply, nil
	})
	for _, r := range nodes {
		r.behave(mux.ServeHTTP)
	}
	var ids []delivery.ID
	for range backlog {
		a := n.admit()
		n.hold(holder, a, 0)
		ids = append(ids, a.ID)
	}
	for _, id := range ids {
		holder.announcer.Changed(id)
	}
	time.Sleep(200 * time.Millisecond)
	n.hold(holder, news, 0)
	holder.announcer.Changed(news.ID)
	time.Sleep(200 * time.Millisecond)
	close(gate)
	const all = (backlog + 1) * 8
	eventually(t, func() error {
		mu.Lock()
		defer mu.Unlock()
		if got < all {
			return fmt.Errorf("%d of %d records arrived", got, all)
		}
		return nil
	})
	mu.Lock()
	defer mu.Unlock()
	t.Logf("%d records in %d requests; the last keeper had the news after %d", got, requests, beforeNews)
	if most > 4 || requests > all/50 || beforeNews > all/4 {
		t.Fatalf("%d requests were in flight at once", most)
	}
}

func TestAKeeperReportsNoLossUntilItHasHeardEveryRelay(t *testing.T) {
	inFakeTime(t, 12, func(t *testing.T, n *testNet) {
		n.fresh.Store(true)
		a := n.admit()
		ranked := n.ranked(a)
		first, unheard := ranked[0], ranked[len(ranked)-1] // which is no keeper, and has never announced
		unheard.stop()
		_, err := transport.Do(t.Context(), n.finder(n.sender, a).Client, first.Peer(), wire.Publish, wire.PublishRequest{Grant: a.Grant})
		must(t, err)
		for until := time.Now().Add(time.Second); time.Now().Before(until); time.Sleep(10 * time.Millisecond) {
			if b := first.keeper.Backlog(); b.LostDeliveries > 0 {
				t.Fatalf("it reports %+v", b)
			}
		}
		n.start(unheard)
		eventually(t, func() error {
			if b := first.keeper.Backlog(); b.LostDeliveries != 1 {
				return fmt.Errorf("with all heard, it reports %+v", b)
			}
			return nil
		})
	})
}
