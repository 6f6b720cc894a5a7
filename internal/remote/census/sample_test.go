package census

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/lab/kit/memnet"
	"baton/internal/system/wait"
)

// sampleAmong samples a delivery of which every relay holds all. The keepers' answers take as long as
// delay says, counted from 1. It returns the verdict, and how many questions the relays got as holders.
func sampleAmong(t *testing.T, count int, routine bool, delay func(nth int64) time.Duration) (placement.Verdict, int64) {
	world := lotkit.NewWorld(1, 1)
	d := world.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 3)
	var lookups, questions atomic.Int64
	var c *Census
	relays, claims := make([]roster.Relay, count), make([]signed.Message, count)
	for i := range relays {
		key, mux := world.NewKey(), http.NewServeMux()
		claim := func(nonce custody.Nonce) signed.Message {
			return signed.Sign(key, world.Network.ID, custody.Record{Delivery: d.ID, Lots: delivery.Lots(0, 1), Nonce: nonce})
		}
		transport.Handle(mux, wire.Lookup, func(ctx context.Context, _ identity.ID, _ wire.LookupRequest) (wire.LookupReply, error) {
			return wire.LookupReply{Records: claims}, wait.Sleep(ctx, delay(lookups.Add(1)))
		})
		transport.Handle(mux, wire.Custody, func(_ context.Context, _ identity.ID, request wire.CustodyRequest) (wire.CustodyReply, error) {
			questions.Add(1)
			return wire.CustodyReply{Record: claim(request.Nonce)}, nil
		})
		census, peer := censusOf(t, world, d, key, mux)
		c, relays[i], claims[i] = census, roster.Relay{ID: peer.ID, Addr: peer.Addr, Volunteer: fmt.Sprint(i)}, claim(custody.Nonce{})
	}
	c.Roster, c.Settled, c.Routine = roster.New(relays), true, routine
	c.Window.Age()
	time.Sleep(2 * spareTime) // so that a user asks for no pieces, which these relays lack
	return c.Sample(t.Context()).Verdict, questions.Load()
}

func TestSlowKeepersDoNotMakeACensusAskEveryRelay(t *testing.T) {
	for name, c := range map[string]struct {
		relays       int
		routine      bool
		first, later time.Duration
		verdict      placement.Verdict
		questions    int64
	}{
		"a user with one near keeper":   {3 * sampleSize, false, 0, time.Second, placement.Safe, sampleSize},
		"a record node that is slow":    {smallRoster + 1, true, 8 * time.Second, 8 * time.Second, placement.Safe, sampleSize},
		"a record node that hears none": {smallRoster + 1, true, time.Minute, time.Minute, custody.Unknown, 0},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.InFakeTime(t, func(t *testing.T) {
				verdict, questions := sampleAmong(t, c.relays, c.routine, func(nth int64) time.Duration {
					if nth == 1 {
						return c.first
					}
					return c.later
				})
				if verdict != c.verdict || questions != c.questions {
					t.Errorf("it is %s after %d questions, want %s after %d", verdict, questions, c.verdict, c.questions)
				}
			})
		})
	}
}
