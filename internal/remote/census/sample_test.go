package census

import (
	"context"
	"fmt"
	"net/http"
	"sync"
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

// censusAmong returns the census of a delivery of which the keepers say that every relay holds all. Their answers take
// as long as delay says, counted from 1. A relay that is the nth to be asked bears them out if holds says so.
func censusAmong(t *testing.T, count int, delay func(nth int64) time.Duration, holds func(ctx context.Context, nth int64) bool) *Census {
	world := lotkit.NewWorld(1, 1)
	d := world.NewDelivery(lotkit.Shape(1, 1, 1, 4096), 3)
	var lookups, asked atomic.Int64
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
		nth := sync.OnceValue(func() int64 { return asked.Add(1) })
		transport.Handle(mux, wire.Custody, func(ctx context.Context, _ identity.ID, request wire.CustodyRequest) (wire.CustodyReply, error) {
			if !holds(ctx, nth()) {
				return wire.CustodyReply{}, wire.Unknown.Refuse("its disk is empty")
			}
			return wire.CustodyReply{Record: claim(request.Nonce)}, nil
		})
		census, peer := censusOf(t, world, d, key, mux)
		c, relays[i], claims[i] = census, roster.Relay{ID: peer.ID, Addr: peer.Addr, Volunteer: fmt.Sprint(i)}, claim(custody.Nonce{})
	}
	c.Roster, c.Settled = roster.New(relays), true
	c.Window.Age()
	time.Sleep(2 * spareTime) // so that a user asks for no pieces, which these relays lack
	return c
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
				var asked atomic.Int64
				census := censusAmong(t, c.relays, func(nth int64) time.Duration {
					if nth == 1 {
						return c.first
					}
					return c.later
				}, func(context.Context, int64) bool { asked.Add(1); return true })
				census.Routine = c.routine
				if verdict, questions := census.Sample(t.Context()).Verdict, asked.Load(); verdict != c.verdict || questions != c.questions {
					t.Errorf("it is %s after %d questions, want %s after %d", verdict, questions, c.verdict, c.questions)
				}
			})
		})
	}
}

// The holders are so busy that asking all of them takes a minute, and the first that is asked has always failed.
func TestAUsersCloserLookEndsInTime(t *testing.T) {
	const relays = 300
	for name, c := range map[string]struct {
		gone, wiped int64 // one in so many
		verdict     placement.Verdict
	}{
		"a few have left, so the keepers speak for the rest": {20, relays, placement.Safe},
		"all are empty, so the keepers speak for none":       {relays, 1, custody.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.InFakeTime(t, func(t *testing.T) {
				census := censusAmong(t, relays, func(int64) time.Duration { return 0 }, func(ctx context.Context, nth int64) bool {
					if nth%c.gone == 1 {
						<-ctx.Done()
					}
					_ = wait.Sleep(ctx, 1500*time.Millisecond)
					return nth%c.wiped != 0
				})
				began := time.Now()
				report := census.Sample(t.Context())
				if took := time.Since(began); took > sampleTime || report.Verdict != c.verdict || report.Silent == 0 || len(census.answers) < 2*sampleSize {
					t.Errorf("after %v it is %s, with %d answers and %d silent holders", took, report.Verdict, len(census.answers), report.Silent)
				}
				if c.verdict == placement.Safe && (report.Silent > relays/int(c.gone) || report.Checks.Sampled != len(census.answers)) {
					t.Errorf("%d holders count as silent and %d as sampled, after %d answers", report.Silent, report.Checks.Sampled, len(census.answers))
				}
			})
		})
	}
}
