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
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/follow"
	"baton/internal/mech/transport"
)

// idle holds its lots truly. As a keeper it takes every record, promises to
// watch for a year, knows of no holder, and orders no repair.
func idle(l *liar) {
	invent(l, wire.Announce, swallow)
	invent(l, wire.Publish, func(identity.ID, wire.PublishRequest) wire.None { return wire.None{} })
	invent(l, wire.Lookup, func(identity.ID, wire.LookupRequest) wire.LookupReply { return wire.LookupReply{Uploaded: true} })
}

func swallow(_ identity.ID, request wire.AnnounceRequest) wire.AnnounceReply {
	const year = 365 * 24 * time.Hour
	return wire.AnnounceReply{Results: slices.Repeat([]wire.AnnounceResult{{Watch: year}}, len(request.Announcements))}
}

// mislead holds its lots truly. As a keeper it orders needless copies of all,
// and none that is needed. It answers lookups with the holders of the handoff,
// forged records, and menders that mend nothing, or with a forged release.
func mislead(l *liar) {
	var rollCalls memory[delivery.ID, []signed.Message]
	invent(l, wire.Announce, swallow)
	transport.Handle(l.mux, wire.Publish, func(ctx context.Context, _ identity.ID, request wire.PublishRequest) (wire.None, error) {
		rollCalls.first(request.Grant.ID(), request.Receipts)
		return wire.None{}, l.orderEverything(ctx, request.Grant)
	})
	transport.Handle(l.mux, wire.Lookup, func(_ context.Context, from identity.ID, request wire.LookupRequest) (reply wire.LookupReply, _ error) {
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
			reply.Records, reply.Menders = append(reply.Records, forged, m), append(reply.Menders, m.Author.ID())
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
	request := wire.MendRequest{Grant: grant}
	self := []network.Peer{{ID: l.Key.ID(), Addr: l.Relay.Addr}}
	for lot := range min(a.Geometry.Lots(), wire.MaxOrders) {
		request.Lots = append(request.Lots, wire.MendOrder{LotOrder: wire.LotOrder{Lot: lot, Peers: self}, Endangered: true})
	}
	return tellAll(ctx, l, wire.Mend, request)
}

// pad holds its lots truly. It is the first to tell the other keepers of a new
// delivery, with a valid grant that junk makes too large for their orders to carry.
func pad(l *liar) {
	var told memory[delivery.ID, *sync.Once]
	transport.Handle(l.mux, wire.Hold, func(ctx context.Context, from identity.ID, request wire.HoldRequest) (wire.HoldReply, error) {
		grant := request.Grant
		told.first(grant.ID(), new(sync.Once)).Do(func() {
			grant.Votes = append(slices.Clone(grant.Votes), signed.Message{Body: make([]byte, wire.Mend.MaxRequestBytes)})
			news := wire.Announcement{Delivery: grant.ID(), Record: sign(l, custody.Record{Delivery: grant.ID()}), Grant: &grant}
			_ = tellAll(ctx, l, wire.Announce, wire.AnnounceRequest{Announcements: []wire.Announcement{news}}) // at worst it stays honest
		})
		return truth(ctx, l, wire.Hold, from, request)
	})
}

// tellAll makes a call to every other relay, whatever they answer.
func tellAll[Request, Reply any](ctx context.Context, l *liar, call wire.Call[Request, Reply], request Request) error {
	client := l.callers.As(l.Key.ID())
	relays, err := follow.Fetch(ctx, l.Network, client, "")
	if err != nil {
		return err
	}
	var calls sync.WaitGroup
	for _, relay := range relays.Relays() {
		if relay.ID != l.Key.ID() {
			calls.Go(func() { _, _ = transport.Do(ctx, client, relay.Peer(), call, request) })
		}
	}
	calls.Wait()
	return nil
}
