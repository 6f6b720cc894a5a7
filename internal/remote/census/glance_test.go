package census

import (
	"context"
	"fmt"
	"net/http"
	"slices"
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
)

// A scene is a delivery whose lots have three holders each, and each holder one lot. Other relays hold nothing.
type scene struct {
	idle   int                                               // how many those are
	keeper func(rank int, reply *wire.LookupReply) (_ error) // changes a true reply
	wiped  bool                                              // the holders have lost their lots

	wholeLists, questions atomic.Int64
}

const sceneLots = 12

func (s *scene) census(t *testing.T) *Census {
	world := lotkit.NewWorld(1, 1)
	d := world.NewDelivery(lotkit.Shape(sceneLots-1, 1, 1, 4096), 3)
	var c *Census
	relays, claims := make([]roster.Relay, 3*sceneLots+s.idle), make([]signed.Message, 3*sceneLots)
	for i := range relays {
		key, mux := world.NewKey(), http.NewServeMux()
		claim := func(nonce custody.Nonce) signed.Message {
			return signed.Sign(key, world.Network.ID, custody.Record{Delivery: d.ID, Lots: delivery.Lots(i % sceneLots), Nonce: nonce})
		}
		transport.Handle(mux, wire.Lookup, func(_ context.Context, _ identity.ID, request wire.LookupRequest) (reply wire.LookupReply, _ error) {
			for holder, m := range claims {
				if request.Lots.Len() == 0 || request.Lots.Has(holder%sceneLots) {
					reply.Records = append(reply.Records, m)
				}
			}
			if request.Summary {
				reply.Summary = &custody.Summary{Holders: len(claims), Fewest: 3}
			} else {
				s.wholeLists.Add(1)
			}
			err := s.keeper(slices.IndexFunc(c.Roster.Keepers(d.ID), func(r roster.Relay) bool { return r.ID == key.ID() }), &reply)
			return reply, err
		})
		transport.Handle(mux, wire.Custody, func(_ context.Context, _ identity.ID, request wire.CustodyRequest) (wire.CustodyReply, error) {
			if s.questions.Add(1); s.wiped || i >= len(claims) {
				return wire.CustodyReply{}, wire.Unknown.Refuse("its disk is empty")
			}
			return wire.CustodyReply{Record: claim(request.Nonce)}, nil
		})
		census, peer := censusOf(t, world, d, key, mux)
		c, relays[i] = census, roster.Relay{ID: peer.ID, Addr: peer.Addr, Volunteer: fmt.Sprint(i), RankKey: roster.NameRankKey(fmt.Sprint(i))}
		if i < len(claims) {
			claims[i] = claim(custody.Nonce{})
		}
	}
	c.Roster, c.Settled, c.Routine = roster.New(relays), true, true
	return c
}

func TestAGlanceFetchesTheWholeListOnlyInDoubt(t *testing.T) {
	// third changes only the third keeper's replies that have a summary.
	third := func(change func(*wire.LookupReply)) func(int, *wire.LookupReply) error {
		return func(rank int, reply *wire.LookupReply) error {
			if rank == 2 && reply.Summary != nil {
				time.Sleep(time.Second / 2)
				change(reply)
			}
			return nil
		}
	}
	standbys := func(change func(*wire.LookupReply) error) func(int, *wire.LookupReply) error {
		return func(rank int, reply *wire.LookupReply) error {
			if rank < roster.FirstKeepers {
				return nil
			}
			return change(reply)
		}
	}
	counting := func(sum *custody.Summary) *scene {
		return &scene{keeper: standbys(func(r *wire.LookupReply) error { r.Summary = sum; return nil })}
	}
	honest := third(func(*wire.LookupReply) {})
	for name, c := range map[string]struct {
		scene  *scene
		summed placement.Verdict // "" if the whole list must be fetched
	}{
		"all agree":             {&scene{keeper: honest}, placement.Safe},
		"one finds a lot short": {&scene{keeper: third(func(r *wire.LookupReply) { r.Summary.Fewest = 2 })}, placement.Short},
		"one sees danger":       {&scene{keeper: third(func(r *wire.LookupReply) { r.Summary.Health.Endangered = 1 })}, ""},
		"one sees a loss":       {&scene{keeper: third(func(r *wire.LookupReply) { r.Summary.Health.Lost = 1 })}, ""},
		"one is older":          {&scene{keeper: third(func(r *wire.LookupReply) { r.Summary = nil })}, ""},
		"one has a complaint":   {&scene{keeper: third(func(r *wire.LookupReply) { r.Refusers = []identity.ID{{1}} })}, ""},
		"one lacks a holder":    {&scene{keeper: third(func(r *wire.LookupReply) { r.Records = r.Records[1:] })}, ""},
		"all overlook a wipe":   {&scene{keeper: honest, wiped: true}, ""},

		"only standbys see danger":       {counting(&custody.Summary{Fewest: 3, Health: placement.Health{Endangered: 1}}), ""},
		"only standbys find a lot short": {counting(&custody.Summary{Fewest: 2}), ""},
		"the standbys are older":         {counting(nil), ""},
		"the standbys refuse":            {&scene{keeper: standbys(func(*wire.LookupReply) error { return wire.Unavailable.Refuse("still gathering") })}, ""},
		"the standbys are late":          {&scene{keeper: standbys(func(*wire.LookupReply) error { time.Sleep(5 * time.Second); return nil })}, ""},
		"all count too many": {&scene{keeper: func(_ int, r *wire.LookupReply) error {
			r.Records = r.Records[1:]
			return nil
		}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.InFakeTime(t, func(t *testing.T) {
				s := &scene{keeper: c.scene.keeper, wiped: c.scene.wiped}
				census := s.census(t)
				report, summed := census.Glance(t.Context())
				if !summed {
					report = census.Sample(t.Context())
				}
				switch lists, questions := s.wholeLists.Load(), s.questions.Load(); {
				case c.summed == "" && (lists == 0 || summed):
					t.Errorf("it believed the summaries: %+v", report)
				case c.summed != "" && (report.Verdict != c.summed || lists > 0 || questions < 3 || questions > glanceSize || report.Checks.Sampled != int(questions) || report.Checks.Holders != 3*sceneLots):
					t.Errorf("after %d lists and %d questions: %+v", lists, questions, report)
				case s.wiped && report.Verdict != placement.Lost:
					t.Errorf("it is %s", report.Verdict)
				}
			})
		})
	}
}

func TestAUserTakesNoWordFromStandbysAlone(t *testing.T) {
	for frozen, asksAll := range map[int]bool{roster.FirstKeepers - 1: false, roster.FirstKeepers: true} {
		memnet.InFakeTime(t, func(t *testing.T) {
			s := &scene{keeper: func(rank int, _ *wire.LookupReply) error {
				if rank >= 0 && rank < frozen {
					time.Sleep(time.Minute)
				}
				return nil
			}}
			census := s.census(t)
			census.Routine, census.Patient = false, true
			time.Sleep(2*spareTime - census.Window.Age()) // the scene serves no bytes, and by now a holder that is vouched for is asked for none
			report, summed := census.Glance(t.Context())
			if !summed {
				report = census.Sample(t.Context())
			}
			if asked := s.questions.Load(); (asked >= 3*sceneLots) != asksAll {
				t.Errorf("with %d keepers frozen it is %s after %d questions", frozen, report.Verdict, asked)
			}
		})
	}
}

func TestKeepersThatStillGatherMakeNobodyAskEveryRelay(t *testing.T) {
	gathering := func(int, *wire.LookupReply) error { return wire.Unavailable.Refuse("still gathering") }
	for name, c := range map[string]struct {
		idle    int
		patient bool
	}{"a patient census": {0, true}, "any in a large network": {smallRoster, false}} {
		t.Run(name, func(t *testing.T) {
			memnet.InFakeTime(t, func(t *testing.T) {
				s := &scene{idle: c.idle, keeper: gathering}
				census := s.census(t)
				census.Patient = c.patient
				if report := census.Sample(t.Context()); report.Verdict != custody.Unknown || report.Postponed != c.patient || s.questions.Load() > 0 {
					t.Errorf("it is %s after %d questions", report.Verdict, s.questions.Load())
				}
			})
		})
	}
}

func TestKnownHoldersCoverOnlyWhileEachLotHasOneListed(t *testing.T) {
	a, b, c := roster.Relay{ID: identity.ID{1}}, roster.Relay{ID: identity.ID{2}}, roster.Relay{ID: identity.ID{3}}
	known := new(Census).Known(Report{Evidence: custody.Evidence{Shown: []placement.Holding{
		{Relay: a, Lots: delivery.Lots(0, 1)}, {Relay: b, Lots: delivery.Lots(0)}, {Relay: c, Lots: delivery.Lots(1)},
	}}})
	rebooted, wiped := a, a
	rebooted.Boot, wiped.Boot = a.Boot.Next(1), roster.Boot{1, 2, 3, 4, 5, 6, 7, 8}
	for covers, rosters := range map[bool][][]roster.Relay{true: {{a}, {rebooted}, {b, c}}, false: {nil, {b}, {wiped, c}}} {
		for _, relays := range rosters {
			if known.Covers(2, roster.New(relays)) != covers {
				t.Errorf("among %v, want %v", relays, covers)
			}
		}
	}
}
