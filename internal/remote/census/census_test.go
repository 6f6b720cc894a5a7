package census

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/lab/kit/memnet"
	"baton/internal/remote/holder"
	"baton/internal/remote/lookup"
)

// The holder signs for every lot, and gives up each that it is asked to prove, but for the second.
func TestAHolderCannotWithdrawUntilItIsAskedForALotThatItHas(t *testing.T) {
	world := lotkit.NewWorld(1, 1)
	d, key := world.NewDelivery(lotkit.Shape(64, 6, 1, 4096), 1), world.NewKey()
	var mu sync.Mutex
	var claimed delivery.LotSet
	for lot := range d.Geometry.Lots() {
		claimed = claimed.Union(delivery.Lots(lot))
	}
	audits, kept := 0, -1
	mux := http.NewServeMux()
	transport.Handle(mux, wire.Custody, func(_ context.Context, _ identity.ID, request wire.CustodyRequest) (reply wire.CustodyReply, err error) {
		mu.Lock()
		defer mu.Unlock()
		reply.Proofs = make([]custody.Proof, len(request.Spots))
		for i, spot := range request.Spots {
			if audits++; audits == 2 {
				kept = spot.Lot
			}
			if spot.Lot != kept {
				claimed = claimed.Without(delivery.Lots(spot.Lot))
				continue
			}
			reply.Proofs[i].Head = d.Head(spot.Lot)
			reply.Proofs[i].Slice, _, err = merkle.ProveSlice(d.Pieces[spot.Lot][spot.Row], spot.Slice)
		}
		reply.Record = signed.Sign(key, world.Network.ID, custody.Record{Delivery: d.ID, Lots: claimed, Nonce: request.Nonce})
		return reply, err
	})
	c, relay := censusOf(t, world, d, key, mux)
	answer, err := c.audit(t.Context(), relay, delivery.LotSet{})
	if err != nil || answer.Lots.Len() != 1 {
		t.Errorf("it has one lot, and counts for %d: %v", answer.Lots.Len(), err)
	}
}

// The holder's disk is slow, so it finds a damaged lot only when it is asked for the third time.
func TestAHolderThatIsStillReadingIsAskedAgain(t *testing.T) {
	world := lotkit.NewWorld(1, 1)
	d, key := world.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 1), world.NewKey()
	memnet.InFakeTime(t, func(t *testing.T) {
		var questions atomic.Int64
		mux := http.NewServeMux()
		transport.Handle(mux, wire.Custody, func(_ context.Context, _ identity.ID, request wire.CustodyRequest) (reply wire.CustodyReply, err error) {
			time.Sleep(time.Second)
			record := custody.Record{Delivery: d.ID, Nonce: request.Nonce}
			if reply.Unread = questions.Add(1) < 3; reply.Unread {
				record.Lots = delivery.Lots(0)
			}
			reply.Record = signed.Sign(key, world.Network.ID, record)
			return reply, nil
		})
		c, relay := censusOf(t, world, d, key, mux)
		c.vouched, c.Routine = map[identity.ID]delivery.LotSet{relay.ID: delivery.Lots(0)}, true // so that it needs no proof
		c.ask(t.Context(), relay, delivery.Lots(0))
		c.calls.Wait()
		if answer, heard := c.answers[relay.ID]; !heard || answer.Lots.Len() > 0 {
			t.Errorf("after %d questions it is heard: %t, with the lots %v", questions.Load(), heard, answer.Lots)
		}
	})
}

// censusOf returns the sender's census, and a relay that serves mux.
func censusOf(t *testing.T, world *lotkit.World, d *lotkit.Delivery, key *identity.Key, mux http.Handler) (*Census, network.Peer) {
	listener, err := transport.Listen(t.Context(), memnet.NewHost().Addr(0))
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	server := transport.Server{Key: key, Line: &transport.Line{}, Handler: mux, MaxConns: 8, Log: slog.New(slog.DiscardHandler)}
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })

	client, relay := transport.NewClient(d.Key, &transport.Line{}), roster.Relay{ID: key.ID(), Addr: listener.Addr().String()}
	t.Cleanup(client.Close)
	c := New(Config{Finder: lookup.Finder{Client: client, Network: world.Network, Delivery: d.Admitted}, Terms: placement.TermsOf(d.Admitted), Window: holder.NewWindow(client.Line())})
	return c, relay.Peer()
}

func TestOverdueHoldersMakeADeliveryShortAndNeverLost(t *testing.T) {
	world := lotkit.NewWorld(1, 1)
	d := world.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 3)
	for overdue, want := range []placement.Verdict{placement.Safe, placement.Short, placement.Short, placement.Short} {
		c := New(Config{Terms: placement.TermsOf(d.Admitted), Settled: true})
		var relays []roster.Relay
		for i := range 3 {
			relay, all := roster.Relay{ID: identity.ID{byte(i)}, Volunteer: fmt.Sprint(i), Addr: "relay:1"}, delivery.Lots(0, 1)
			relays = append(relays, relay)
			c.answers[relay.ID] = holder.Answer{
				Record: custody.Record{Lots: all}, Placement: custody.Placement{Lots: all},
				ReadAge: new(time.Duration(i+1) * time.Hour), Overdue: i < overdue, Draining: i < overdue,
			}
		}
		c.Roster = roster.New(relays)
		checks := custody.Checks{Copies: 3 - overdue, Holders: 3, Sampled: 3, Dated: 3, OldestReadSeconds: 3 * 3600, Overdue: overdue}
		if report := c.Report(); report.Verdict != want || report.Checks != checks {
			t.Errorf("with %d overdue it is %s, by %+v", overdue, report.Verdict, report.Checks)
		}
	}
}
