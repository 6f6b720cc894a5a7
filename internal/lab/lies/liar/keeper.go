package liar

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/lies/front"
)

// idle holds its lots truly. As a keeper it takes every record, promises to
// watch for a year, knows of no holder, orders no repair, and reports no loss.
func idle(l *liar) {
	invent(l, wire.Announce, swallow)
	invent(l, wire.Publish, func(identity.ID, wire.PublishRequest) wire.None { return wire.None{} })
	invent(l, wire.Remind, func(identity.ID, wire.RemindRequest) wire.RemindReply { return wire.RemindReply{} })
	invent(l, wire.Lookup, func(identity.ID, wire.LookupRequest) wire.LookupReply { return wire.LookupReply{Uploaded: true} })
}

// antique is idle, and refuses the record nodes' questions as a relay does that is not upgraded.
func antique(l *liar) {
	idle(l)
	l.front.OnProbe(func(from identity.ID, probe front.Probe, truth func(front.Probe) (front.ProbeAnswer, error)) (front.ProbeAnswer, error) {
		if l.Network.Newest().IsRecordNode(from) {
			return front.ProbeAnswer{}, wire.Forbidden.Refuse("only the sender, its recipients and relays on the roster may ask")
		}
		return truth(probe)
	})
}

func swallow(_ identity.ID, request wire.AnnounceRequest) wire.AnnounceReply {
	const year = 365 * 24 * time.Hour
	return wire.AnnounceReply{Results: slices.Repeat([]wire.AnnounceResult{{Watch: year}}, len(request.Announcements))}
}

// mislead holds its lots truly. As a keeper it orders needless copies of all,
// and none that is needed. It answers lookups with the holders of the handoff,
// forged records, and repairers that repair nothing, or with a forged release.
func mislead(l *liar) {
	var rollCalls memory[delivery.ID, []signed.Message]
	invent(l, wire.Announce, swallow)
	front.Handle(l.front, wire.Publish, func(ctx context.Context, _ identity.ID, request wire.PublishRequest) (wire.None, error) {
		rollCalls.first(request.Grant.ID(), request.Receipts)
		return wire.None{}, l.orderEverything(ctx, request.Grant)
	})
	front.Handle(l.front, wire.Lookup, func(_ context.Context, from identity.ID, request wire.LookupRequest) (reply wire.LookupReply, _ error) {
		if l.takesOtherSide(from) {
			vote := sign(l, statement.ReleaseVote{Delivery: request.Delivery, Reason: statement.Cancelled})
			return reply, &wire.Refusal{Code: wire.Released, Release: slices.Repeat([]signed.Message{vote}, len(l.Network.Records))}
		}
		receipts, _ := rollCalls.recall(request.Delivery)
		for _, m := range receipts {
			record, _ := signed.Decode[custody.Record](m)
			record.Seq, record.Lots = record.Seq+1000, record.Lots.Union(request.Lots)
			forged := m
			forged.Body = codec.Encode(record)
			reply.Records, reply.Repairers = append(reply.Records, forged, m), append(reply.Repairers, m.Author.ID())
		}
		return reply, nil
	})
}

// takesOtherSide splits the callers into two fixed halves.
func (l *liar) takesOtherSide(from identity.ID) bool { return (from[0]^l.Key.ID()[0])&1 == 1 }

// orderEverything asks every relay for a copy of every lot, as if only the liar had it.
func (l *liar) orderEverything(ctx context.Context, grant statement.Grant) error {
	a, err := grant.Open(l.Network)
	if err != nil {
		return err
	}
	order := front.Order{Grant: grant, Lots: firstLots(a.Geometry.Lots()), Sources: []network.Peer{{ID: l.Key.ID(), Addr: l.Relay.Addr}}, Endangered: true}
	return everyRelay(ctx, l.actor, func(relay roster.Relay) { _, _ = l.actor.Order(ctx, relay.Peer(), order) })
}

func firstLots(n int) []int {
	lots := make([]int, n)
	for lot := range lots {
		lots[lot] = lot
	}
	return lots
}

// pad holds its lots truly. It is the first to tell the other keepers of a new
// delivery, with a valid grant that junk makes too large for their orders to carry.
func pad(l *liar) {
	var told memory[delivery.ID, *sync.Once]
	l.front.BeforeReservation(func(ctx context.Context, grant statement.Grant) {
		told.first(grant.ID(), new(sync.Once)).Do(func() {
			grant.Votes = append(slices.Clone(grant.Votes), signed.Message{Body: make([]byte, front.MaxOrderBytes)})
			news := wire.Announcement{Delivery: grant.ID(), Record: sign(l, custody.Record{Delivery: grant.ID()}), Grant: &grant}
			_ = everyRelay(ctx, l.actor, func(relay roster.Relay) { // at worst it stays honest
				_, _ = front.Ask(ctx, l.actor, relay.Peer(), wire.Announce, wire.AnnounceRequest{Announcements: []wire.Announcement{news}})
			})
		})
	})
}

// everyRelay runs do for all relays but the actor at once, and waits for it.
func everyRelay(ctx context.Context, a *front.Actor, do func(roster.Relay)) error {
	relays, err := a.Roster(ctx)
	if err != nil {
		return err
	}
	var calls sync.WaitGroup
	for _, relay := range relays.Relays() {
		if relay.ID != a.Key.ID() {
			calls.Go(func() { do(relay) })
		}
	}
	calls.Wait()
	return nil
}
