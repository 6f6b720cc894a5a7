package recordnode

import (
	"context"
	"errors"
	"net/http"
	"path"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

const (
	// Only members may send a request larger than smallRequestBytes, and all such
	// requests together take at most largeRequestsBytes, and one caller's a quarter
	// of that. Further ones wait.
	smallRequestBytes  = 64 << 10
	largeRequestsBytes = 4 * record.MaxProofBytes
	largeRequestWait   = 5 * time.Second
)

type handler[Request, Reply any] = func(context.Context, identity.ID, Request) (Reply, error)

func (n *node) mount(mux *http.ServeMux) {
	transport.ServeEcho(mux)
	handle(n, mux, wire.RecordAdmit, whenReady(n, n.admit))
	handle(n, mux, wire.RecordVote, whenReady(n, n.vote))
	handle(n, mux, wire.RecordGather, whenReady(n, n.gather))
	handle(n, mux, wire.RecordLink, unlessWithdrawn(n, n.voteForClaim))
	handle(n, mux, wire.RecordLook, unlessWithdrawn(n, n.look))
	handle(n, mux, wire.RecordFile, unlessWithdrawn(n, n.file))
	handle(n, mux, wire.RecordFiling, unlessWithdrawn(n, n.showFiling))
	handle(n, mux, wire.RecordFilings, unlessWithdrawn(n, n.filings))
	handle(n, mux, wire.RecordDepute, unlessWithdrawn(n, n.depute))
	handle(n, mux, wire.RecordDeputations, unlessWithdrawn(n, n.deputations))
	handle(n, mux, wire.RecordAboutLinks, n.aboutLinks)
	handle(n, mux, wire.RecordKnowsVersions, func(context.Context, identity.ID, wire.None) (wire.None, error) { return wire.None{}, nil })
	handle(n, mux, wire.RecordWrite, unlessWithdrawn(n, n.write))
	handle(n, mux, wire.RecordView, unlessWithdrawn(n, n.viewFor))
	handle(n, mux, wire.RecordViews, unlessWithdrawn(n, n.views))
	handle(n, mux, wire.RecordRead, unlessWithdrawn(n, n.read))
	handle(n, mux, wire.RecordAttachment, unlessWithdrawn(n, n.attachment))
	handle(n, mux, wire.RecordList, unlessWithdrawn(n, n.list))
	handle(n, mux, wire.RecordReleases, whenReady(n, n.releases))
	handle(n, mux, wire.RecordReaders, whenReady(n, n.readers))
	handle(n, mux, wire.RecordPayer, whenReady(n, n.payer))
	handle(n, mux, wire.RecordJoin, whenReady(n, n.join))
	handle(n, mux, wire.RecordMembers, whenReady(n, n.joined))
	handle(n, mux, wire.RecordMembersOf, whenReady(n, n.joinedBy))
	handle(n, mux, wire.RecordMembersWith, whenReady(n, n.joinedWith))
	handle(n, mux, wire.RecordSeats, whenReady(n, n.seats))
	handle(n, mux, wire.RecordWidenings, whenReady(n, n.widenings))
	handle(n, mux, wire.RecordRelayInvite, whenReady(n, n.relayInvite))
	handle(n, mux, wire.RecordDraw, whenReady(n, n.draw))
	handle(n, mux, wire.RecordInviteState, whenReady(n, n.putInviteState))
	handle(n, mux, wire.RecordKey, whenReady(n, n.publicKey))
	handle(n, mux, wire.RecordWithdrawn, unlessWithdrawn(n, n.withdrawn))
	handle(n, mux, wire.RecordRelease, forPeers(n, whenReady(n, n.voteRelease)))
	handle(n, mux, wire.RecordExpire, forPeers(n, whenReady(n, n.serveExpire)))
	handle(n, mux, wire.RecordCallBack, n.callBack)
	handle(n, mux, wire.RecordState, n.state)
	handle(n, mux, wire.RecordOutlook, whenReady(n, n.outlook))
	handle(n, mux, wire.RecordEpoch, n.takeEpoch)
	handle(n, mux, wire.MergePledges, forPeers(n, n.pledges))
	handle(n, mux, wire.MergeMorePledges, forPeers(n, n.morePledges))
	handle(n, mux, wire.MergeSums, forPeers(n, n.serveSums))
	handle(n, mux, wire.MergeIndex, forPeers(n, n.serveIndex))
	handle(n, mux, wire.MergeItems, forPeers(n, n.serveItems))
	handle(n, mux, wire.MergePrints, forPeers(n, n.servePrints))
	handle(n, mux, wire.MergeAttachments, forPeers(n, n.serveAttachments))
}

// handle counts a call, and turns the errors of the record's rules into refusals.
func handle[Request, Reply any](n *node, mux *http.ServeMux, call wire.Call[Request, Reply], serve handler[Request, Reply]) {
	name := path.Base(call.Path)
	transport.Handle(mux, call, func(ctx context.Context, from identity.ID, request Request) (Reply, error) {
		reply, err := serve(ctx, from, request)
		switch {
		case errors.Is(err, record.ErrContext):
			err = wire.Unknown.Refuse(err.Error())
		case errors.Is(err, record.ErrConflict):
			err = wire.Conflict.Refuse(err.Error())
		case errors.Is(err, record.ErrShort):
			const mostNamed = 64 // a refusal is small
			refusal := wire.Short.Refuse(err.Error())
			short, _ := errors.AsType[record.Uncredited](err)
			refusal.Unlisted, err = short.Relays[:min(len(short.Relays), mostNamed)], refusal
		}
		n.metrics.noteCall(name, err)
		return reply, err
	})
}

// limited bounds the memory that request bodies take.
func (n *node) limited(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if size := r.ContentLength; size > smallRequestBytes && size <= record.MaxProofBytes { // larger ones are refused unread
			evict := func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) }
			release, err := n.reserve(r.Context(), &portion{from: transport.Caller(r), size: size, evict: evict})
			if err != nil {
				transport.Refuse(w, err)
				return
			}
			defer release()
		}
		next.ServeHTTP(w, r)
	})
}

func (n *node) reserve(ctx context.Context, p *portion) (release func(), err error) {
	known, err := n.store.knows(p.from)
	if err != nil {
		return nil, err
	}
	if !known && !n.now().IsRecordNode(p.from) {
		return nil, wire.Unknown.Refuse("only members may send large requests")
	}
	if n.now().IsRecordNode(p.from) || n.store.hasJoined(p.from) { // a sender can name any number of other keys, so all other keys have one share in common
		p.share = p.from
	}
	ctx, cancel := context.WithTimeout(ctx, largeRequestWait)
	defer cancel()
	if release, err = n.large.take(ctx, p); err != nil {
		return nil, wire.Busy.Refuse("the record node is busy with large requests")
	}
	return release, nil
}
