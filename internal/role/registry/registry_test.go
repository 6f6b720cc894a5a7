package registry_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/remote/follow"
)

func TestChangesReachEveryRelay(t *testing.T) {
	long.Only(t)
	inFakeTime(t, func(t *testing.T, w *world) {
		relays := w.relays(3)
		a, b := relays[0], relays[1]

		a.report.Store(follow.Report{Free: 400, Withheld: 300, Draining: true, Backlog: wire.Backlog{Lots: 1000}})
		b.report.Store(follow.Report{Free: 1000, Backlog: wire.Backlog{Lots: 7}})
		w.await("the report", func() bool { return a.seenBy(b).Free == 400 && a.seenBy(b).Capacity == 700 && a.seenBy(b).Draining })

		w.records[2].NoteRelease(delivery.ID{5})
		w.await("the hint", func() bool { return len(b.notices) > 0 && slices.Contains((<-b.notices).Released, delivery.ID{5}) })

		a.stop()
		w.start(a)
		w.await("the new boot", func() bool { return a.seenBy(b).Boot == a.boot })

		late := w.start(w.newRelay(w.invite(9), w.newAddr()))
		w.await("the newcomer's check-in", func() bool { return late.Reachability() == nil })
		if !b.Knows(t.Context(), late.node.Key.ID()) || b.Knows(t.Context(), identity.NewKey().ID()) {
			t.Error("a newcomer is unknown, or a stranger known")
		}

		a.stop()
		w.await("the silent relay to drop", func() bool { return a.seenBy(b) == roster.Relay{} })
	})
}

func TestRefusedRelaysSayWhy(t *testing.T) {
	long.Only(t)
	inFakeTime(t, func(t *testing.T, w *world) {
		good := w.relays(2)
		elsewhere := func(n byte, addr string) *relayNode {
			r := w.newRelay(w.invite(n), w.newAddr())
			r.node.Relay.Addr = addr
			return r
		}
		dropsInbound, err := transport.Listen(t.Context(), w.newAddr())
		check(t, err)
		defer dropsInbound.Close()
		foreign := w.newRelay(w.invite(7), w.newAddr())
		foreign.node.Relay.Member = good[0].node.Relay.Member
		w.withdrawn.Store(network.Serial{1}, true)
		refused := map[string]*relayNode{
			"admits one relay": w.start(w.newRelay(w.invite(0), w.newAddr())),
			"another key":      w.start(elsewhere(5, good[0].node.Listen)),
			"firewall or NAT":  w.start(elsewhere(6, dropsInbound.Addr().String())),
			"does not admit":   w.start(foreign),
			"withdrawn":        good[1],
		}
		for why, r := range refused {
			w.await(why, func() bool { return strings.Contains(fmt.Sprint(r.Reachability()), why) })
		}
		w.await("only the good relay", func() bool {
			return len(good[0].Roster().Relays()) == 1 && good[0].seenBy(good[0]).Boot == good[0].boot
		})
	})
}

func TestPublicNetworkRefusesInsideAddresses(t *testing.T) {
	w := newWorld(t)
	r := w.newRelay(w.invite(0), "127.0.0.1:0")
	w.stopRecords()
	for _, record := range w.records {
		record.node.Network, _ = w.net.Along(nil) // a copy
		record.node.Network.Private = false
	}
	w.startRecords()
	_, port, _ := net.SplitHostPort(r.node.Listen)
	for _, host := range []string{"127.0.0.1", "localhost", ""} {
		request := wire.CheckInRequest{Member: r.node.Relay.Member, Addr: host + ":" + port}
		_, err := transport.Do(t.Context(), w.client(r.node.Key), w.net.Records[0], wire.CheckIn, request)
		if !wire.Unreachable.Has(err) || !strings.Contains(err.Error(), "network is public") {
			t.Errorf("%q: %v", request.Addr, err)
		}
	}
}

func TestRelayFollowsItsNewAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs a second loopback address")
	}
	w := newWorld(t)
	r := w.newRelay(w.invite(0), "127.0.0.1:0")
	_, port, _ := net.SplitHostPort(r.node.Listen)
	r.node.Relay.Addr = ":" + port
	w.start(r)
	w.await("the first address", func() bool { return r.seenBy(r).Addr == "127.0.0.1:"+port })

	idle := func(ctx context.Context) error { <-ctx.Done(); return nil }
	w.serve(r.node.Key, listen(t, "127.0.0.2:"+port), r.Mount, idle)
	w.source.Store("127.0.0.2")
	for _, record := range w.records { // the move breaks every connection
		record.stop()
		record.stop = w.serve(record.node.Key, record.port, record.Mount, record.Run)
	}
	w.await("the second address", func() bool { return r.seenBy(r).Addr == "127.0.0.2:"+port })
}

func TestRestartsNeverEmptyTheRoster(t *testing.T) {
	long.Only(t)
	inFakeTime(t, func(t *testing.T, w *world) {
		relays := w.relays(4)
		watcher, user := relays[0], w.client(identity.NewKey())
		cache := filepath.Join(t.TempDir(), "roster")
		fetched := func(cache string) int {
			got, err := follow.Fetch(t.Context(), w.net, user, cache)
			check(t, err)
			return len(got.Relays())
		}
		fetched(cache)
		w.await("the saved roster", func() bool {
			return len(follow.Cached(w.net, filepath.Join(watcher.node.StoreDir, "roster.cbor")).Relays()) == 4
		})

		w.stopRecords()
		w.await("the outage to show", func() bool { return !watcher.Fresh() })
		if _, err := follow.Fetch(t.Context(), w.net, user, cache); !fault.Later.Has(err) {
			t.Errorf("with no record node: %v", err)
		}
		for _, r := range relays {
			r.stop()
		}
		if got := len(w.start(watcher).Roster().Relays()); got != 4 {
			t.Errorf("a relay restarted in the outage knows %d relays", got)
		}
		w.startRecords()
		if got := fetched(""); got != 4 {
			t.Errorf("restarted record nodes list %d relays", got)
		}

		w.stopRecords()
		for _, r := range w.records {
			check(t, os.Remove(filepath.Join(r.node.StoreDir, "roster.cbor")))
		}
		w.startRecords()
		if got := fetched(cache); got != 4 {
			t.Errorf("record nodes on empty disks leave a user %d relays", got)
		}
		w.await("the relays that stayed away to drop", func() bool { return len(watcher.Roster().Relays()) == 1 })
	})
}

func TestRecordNodeSuspectsItselfWhenMostFallSilent(t *testing.T) {
	long.Only(t)
	inFakeTime(t, func(t *testing.T, w *world) {
		relays, user := w.relays(4), w.client(identity.NewKey())
		ask := func() wire.WatchReply {
			reply, err := transport.Do(t.Context(), user, w.net.Records[0], wire.Watch, wire.WatchRequest{})
			check(t, err)
			return reply
		}
		w.await("a settled view", func() bool { return ask().Settled })
		for _, r := range relays[1:] {
			r.stop()
		}
		var reply wire.WatchReply
		w.await("suspicion", func() bool { reply = ask(); return !reply.Settled })
		if len(reply.Delta.Up) != 4 {
			t.Errorf("it dropped relays before it suspected itself: %d are left", len(reply.Delta.Up))
		}
		w.await("the loss to be believed", func() bool { return len(relays[0].Roster().Relays()) == 1 })
	})
}

func TestFetchOutvotesALiarAndSkipsAFrozenNode(t *testing.T) {
	long.Only(t)
	inFakeTime(t, func(t *testing.T, w *world) {
		honest := w.relays(2)[0].Roster().Relays()
		impostor := func(i int, answer func(context.Context) (wire.WatchReply, error)) {
			w.records[i].stop()
			w.serve(w.records[i].node.Key, w.records[i].port, func(mux *http.ServeMux) {
				transport.Handle(mux, wire.Watch, func(ctx context.Context, _ identity.ID, _ wire.WatchRequest) (wire.WatchReply, error) {
					return answer(ctx)
				})
			}, func(context.Context) error { return nil })
		}
		moved := honest[0]
		moved.Addr = "127.0.0.1:1"
		impostor(0, func(context.Context) (wire.WatchReply, error) {
			return wire.WatchReply{Settled: true, Delta: roster.Delta{Full: true, Up: []roster.Relay{moved, {ID: identity.ID{1}}}}}, nil
		})
		impostor(1, func(ctx context.Context) (wire.WatchReply, error) {
			<-ctx.Done()
			return wire.WatchReply{}, errors.New("frozen")
		})
		survey, err := follow.Ask(t.Context(), w.net, w.client(identity.NewKey()), "")
		check(t, err)
		if !slices.Equal(survey.Roster.Relays(), honest) || follow.ClockWarning(survey.ClockOffset) != "" {
			t.Errorf("got %+v, and a clock offset of %s", survey.Roster.Relays(), survey.ClockOffset)
		}

		for i := 2; i < 5; i++ {
			impostor(i, func(context.Context) (wire.WatchReply, error) {
				return wire.WatchReply{Settled: true, Time: time.Now().Add(14 * time.Hour).Unix()}, nil
			})
		}
		survey, err = follow.Ask(t.Context(), w.net, w.client(identity.NewKey()), "")
		if warning := follow.ClockWarning(survey.ClockOffset); err != nil || !strings.Contains(warning, "14h0m0s behind") {
			t.Errorf("with a clock that is off: %q, %v", warning, err)
		}
	})
}
