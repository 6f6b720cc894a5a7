package books

import (
	"context"
	"fmt"
	"math/rand/v2"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// The first process keeps the books of all holders, so an understudy's actors ask the prompter what they hold, and
// tell it of their restarts.
var (
	custodyOf = wire.Call[custodyQuestion, wire.CustodyReply]{Path: "/books/custody", MaxRequestBytes: 8 << 10, MaxReplyBytes: wire.Custody.MaxReplyBytes}
	booted    = wire.Call[bootNews, wire.None]{Path: "/books/booted", MaxRequestBytes: 1 << 10, MaxReplyBytes: 1 << 10}
)

type custodyQuestion struct {
	Relay   identity.ID
	Request wire.CustodyRequest
}

type bootNews struct {
	Relay identity.ID
	Boot  roster.Boot
}

func (t *troupe) isUnderstudy() bool { return t.First > prompter }

// askPrompter makes a call from an understudy to the first process.
func askPrompter[Request, Reply any](ctx context.Context, t *troupe, call wire.Call[Request, Reply], request Request) (Reply, error) {
	return transport.Do(ctx, t.actors[1%t.Count].client, network.Peer{ID: t.Relay(prompter).ID(), Addr: t.addr(prompter)}, call, request)
}

// listEveryone notes all played relays. Those of the understudies get a double, which signs for them.
func (t *troupe) listEveryone() {
	t.holdings.mu.Lock()
	defer t.holdings.mu.Unlock()
	for n := range t.Relays {
		var a *actor
		if n < t.Count {
			a = t.actors[n]
		} else {
			a = t.newActor(n)
		}
		t.holdings.everyone[a.ID()] = a
	}
}

// tellBoot does nothing in the first process, whose actors sign for themselves.
func (t *troupe) tellBoot(ctx context.Context, a *actor) error {
	if !t.isUnderstudy() {
		return nil
	}
	_, err := askPrompter(ctx, t, booted, bootNews{a.ID(), a.now().boot})
	return err
}

func (t *troupe) noteBoot(_ context.Context, _ identity.ID, news bootNews) (none wire.None, _ error) {
	a := t.holdings.actor(news.Relay)
	if a == nil {
		return none, wire.Unknown.Refuse("no such relay is played")
	}
	a.setBoot(news.Boot)
	return none, nil
}

// answerProbe answers for any played relay.
func (t *troupe) answerProbe(ctx context.Context, _ identity.ID, q custodyQuestion) (wire.CustodyReply, error) {
	if t.isUnderstudy() {
		return askPrompter(ctx, t, custodyOf, q)
	}
	t.probes.Add(1)
	if a := t.holdings.actor(q.Relay); a != nil {
		if reply, held := a.custody(q.Request.Delivery, q.Request.Nonce); held {
			return reply, nil
		}
	}
	return wire.CustodyReply{}, wire.Unknown.Refuse("no lot of it is here")
}

// scatter puts p's lots where repair has them once it has replaced each of the sender's copies. It uses the keepers'
// own placer, so the number of holders follows the product's rule. Real relays and those that may leave get none.
func (t *troupe) scatter(p *parcel, terms placement.Terms, relays *roster.Roster, rng *rand.Rand) error {
	counter := placement.NewCounter(terms, relays)
	placer := placement.New(placement.Config{Geometry: terms.Geometry, Copies: terms.Copies, Counter: counter}, relays, rng)
	unfit := make([][]string, terms.Geometry.Lots())
	for lot := range unfit {
		for relay := range counter.Candidates(lot) {
			if a := t.holdings.actor(relay.ID); a == nil || a.passesBy {
				unfit[lot] = append(unfit[lot], relay.Volunteer)
			}
		}
	}
	lots := map[*actor][]int{}
	for nth := range terms.Copies {
		for lot := range unfit {
			relay, err := placer.Pick(lot, unfit[lot]...)
			if err != nil && nth == 0 {
				return fmt.Errorf("place a lot's first copy: %w", err)
			} else if err != nil { // among few relays, those that are fit may have their share
				continue
			}
			a := t.holdings.actor(relay.ID)
			if lots[a] = append(lots[a], lot); len(lots[a]) == 1 {
				p.holders = append(p.holders, a)
			}
		}
	}
	for a, held := range lots {
		a.hold(p.ID, delivery.Lots(held...))
	}
	t.holdings.set(p.ID, p.holders)
	return nil
}
