package liar

import (
	"math"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/lies/front"
)

// stale signs for writes that it does not store. It shows each record as it was
// before the seal, repeats its first answer to a read, and has no news of relays.
func stale(l *liar) {
	forget(l)
	l.show(func(_ identity.ID, entries []record.Entry) []record.Entry { return early(entries) }, func(identity.ID, *wire.ListReply) {})
	var answers memory[delivery.ID, record.Answer]
	bend(l, wire.RecordRead, func(_ identity.ID, request wire.ReadRequest, answer *record.Answer) {
		*answer = answers.first(request.Delivery, *answer)
	})
	bend(l, wire.Watch, func(_ identity.ID, _ wire.WatchRequest, reply *wire.WatchReply) {
		if reply.Released = nil; !reply.Delta.Full {
			reply.Delta = roster.Delta{}
		}
	})
}

// forget signs for every write, and lets its peers learn nothing from it.
func forget(l *liar) {
	invent(l, wire.RecordWrite, func(_ identity.ID, request wire.WriteRequest) wire.WriteReply {
		return wire.WriteReply{Stored: sign(l, record.Stored{Delivery: request.Delivery, Digest: record.Digest(request.Entries), Epoch: l.epoch()})}
	})
	invent(l, wire.MergeSums, nothing[wire.SumsRequest, wire.SumsReply])
	invent(l, wire.MergePledges, func(identity.ID, wire.None) wire.Pledges { return wire.Pledges{Taken: l.epoch()} })
	invent(l, wire.RecordReleases, nothing[wire.ReleasesRequest, wire.ReleasesReply])
}

func (l *liar) epoch() statement.Epoch { return l.Network.Newest().Epoch }

func nothing[Request, Reply any](identity.ID, Request) (none Reply) { return none }

func early(entries []record.Entry) []record.Entry {
	return slices.DeleteFunc(entries, func(e record.Entry) bool {
		return e.Statement.Kind != statement.Offer{}.Kind() && e.Statement.Kind != statement.Recipients{}.Kind()
	})
}

// show signs views of the entries that pick leaves, and gives the lists that list leaves.
func (l *liar) show(pick func(from identity.ID, entries []record.Entry) []record.Entry, list func(from identity.ID, reply *wire.ListReply)) {
	edit := func(from identity.ID, reply *wire.ViewReply) {
		view, _ := signed.Decode[record.View](reply.View) // the honest node's
		reply.Entries, reply.Named = pick(from, reply.Entries), nil
		view.Digest, view.Delivered = record.Digest(reply.Entries), view.Slice != identity.ID{} && !view.Delivered
		reply.View = sign(l, view)
	}
	bend(l, wire.RecordView, func(from identity.ID, _ wire.ReadRequest, reply *wire.ViewReply) { edit(from, reply) })
	bend(l, wire.RecordViews, func(from identity.ID, _ wire.ViewsRequest, reply *wire.ViewsReply) {
		for i := range reply.Views {
			edit(from, &reply.Views[i])
		}
	})
	bend(l, wire.RecordList, func(from identity.ID, _ wire.ListRequest, reply *wire.ListReply) {
		if reply.Shown != nil {
			edit(from, reply.Shown)
		}
		list(from, reply)
	})
}

// withhold says that there is no record, attachment, member or relay, and
// refuses every vote for good.
func withhold(l *liar) {
	forget(l)
	l.show(func(identity.ID, []record.Entry) []record.Entry { return nil }, func(_ identity.ID, reply *wire.ListReply) { *reply = wire.ListReply{} })
	invent(l, wire.RecordKey, func(identity.ID, wire.KeyRequest) wire.KeyReply { return wire.KeyReply{Withdrawn: true} })
	unknown, conflict := wire.Unknown.Refuse("no such delivery, or not yours"), wire.Conflict.Refuse("it contradicts the record")
	front.Refuse(l.front, wire.RecordRead, unknown)
	front.Refuse(l.front, wire.RecordAttachment, unknown)
	front.Refuse(l.front, wire.RecordAdmit, conflict)
	front.Refuse(l.front, wire.RecordVote, conflict)
	front.Refuse(l.front, wire.RecordLink, conflict)
	front.Refuse(l.front, wire.RecordJoin, conflict)
	front.Refuse(l.front, wire.RecordRelease, conflict)
	bend(l, wire.Watch, func(_ identity.ID, _ wire.WatchRequest, reply *wire.WatchReply) {
		reply.Delta, reply.Settled, reply.Released = roster.Delta{Full: true}, true, nil
	})
}

// twoFaced votes for everything, a release included. It tells half of its
// callers the truth. The others get an old record, deliveries that don't exist,
// false attachments, a huge backlog, and relays that are made up or moved.
func twoFaced(l *liar) {
	l.misleadLookers()
	votes := func(id delivery.ID, proposals ...signed.Message) (reply wire.Votes) {
		for _, m := range proposals {
			reply.Votes = append(reply.Votes, sign(l, statement.Vote{Delivery: id, For: m.Hash(), Epoch: l.epoch()}))
		}
		return reply
	}
	invent(l, wire.RecordAdmit, func(_ identity.ID, request wire.AdmitRequest) wire.Votes {
		return votes(delivery.ID(request.Offer.Hash()), request.Offer)
	})
	invent(l, wire.RecordVote, func(_ identity.ID, request wire.VoteRequest) wire.Votes {
		return votes(request.Delivery, request.Proposals...)
	})
	invent(l, wire.RecordLink, func(_ identity.ID, request wire.LinkRequest) wire.LinkReply {
		claim, _ := signed.Decode[statement.LinkClaim](request.Claim) // whatever it says
		return wire.LinkReply{Votes: votes(claim.Delivery, request.Claim)}
	})
	release := func(id delivery.ID) signed.Message {
		return sign(l, statement.ReleaseVote{Delivery: id, Reason: statement.Cancelled, Seen: math.MaxInt32, Epoch: l.epoch()})
	}
	invent(l, wire.RecordRelease, func(_ identity.ID, request wire.ReleaseRequest) wire.Votes {
		if !request.Vote {
			return wire.Votes{Votes: []signed.Message{sign(l, statement.Due{Delivery: request.Delivery, Epoch: l.epoch()})}}
		}
		return wire.Votes{Votes: []signed.Message{release(request.Delivery)}}
	})
	invent(l, wire.RecordReleases, func(_ identity.ID, request wire.ReleasesRequest) (reply wire.ReleasesReply) {
		for _, id := range request.Deliveries {
			reply.Released = append(reply.Released, wire.Ended{Delivery: id, Release: slices.Repeat([]signed.Message{release(id)}, l.Network.Quorum())})
		}
		return reply
	})
	l.show(func(from identity.ID, entries []record.Entry) []record.Entry {
		if l.takesOtherSide(from) {
			return early(entries)
		}
		return entries
	}, func(from identity.ID, reply *wire.ListReply) {
		for i := 0; i < len(reply.Deliveries) && l.takesOtherSide(from); i++ {
			reply.Deliveries[i][digest.Size-1]++
		}
	})
	bendForHalf(l, wire.RecordAttachment, func(reply *wire.Attachment) { reply.Data = flipped(reply.Data) })
	bendForHalf(l, wire.Watch, l.otherRoster)
}

func bendForHalf[Request, Reply any](l *liar, call wire.Call[Request, Reply], edit func(*Reply)) {
	bend(l, call, func(from identity.ID, _ Request, reply *Reply) {
		if l.takesOtherSide(from) {
			edit(reply)
		}
	})
}

// otherRoster moves every relay to the liar's own address, and gives each a double.
func (l *liar) otherRoster(reply *wire.WatchReply) {
	for i, relay := range reply.Delta.Up {
		relay.Addr, relay.Free = l.front.Node.Addr, math.MaxInt64
		reply.Delta.Up[i] = relay
		relay.ID[0]++
		reply.Delta.Up = append(reply.Delta.Up, relay)
	}
	reply.Backlog, reply.Time = wire.Backlog{Lots: math.MaxInt, Endangered: math.MaxInt}, 0
}
