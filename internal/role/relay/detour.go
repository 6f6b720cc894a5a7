package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/remote/holder"
)

// A relay makes at most maxPassed audits for others at a time, and gives each passTimeout.
const maxPassed, passTimeout = 4, 10 * time.Second

// askAround is [relay.ask] through a keeper, for a holder that this relay can't call. For a holder that it can
// call, it returns nothing.
func (r *relay) askAround(ctx context.Context, a *statement.Admitted, peer network.Peer, lot int) placement.Holding {
	relays, silent := r.follower.Roster(), r.silence(ctx)
	listed, ok := relays.Get(peer.ID)
	if !ok || !listed.Counts() || !silent(peer.ID) {
		return placement.Holding{}
	}
	keepers := slices.Clone(relays.Taking(a.Format).Keepers(a.ID))
	rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	at := slices.IndexFunc(keepers, func(keeper roster.Relay) bool { return !silent(keeper.ID) })
	if at < 0 {
		return placement.Holding{}
	}
	ctx, cancel := context.WithTimeout(ctx, r.drain.timeout())
	defer cancel()
	answer, err := holder.Auditor{Client: r.peers, Network: r.net, Delivery: a}.AskThrough(ctx, keepers[at].Peer(), listed.Peer(), lot)
	if err != nil || len(answer.Failed) > 0 {
		return placement.Holding{}
	}
	return answer.Holding(listed)
}

func (r *relay) servePassCustody(ctx context.Context, from identity.ID, request wire.PassRequest) (wire.CustodyReply, error) {
	if !r.follower.Knows(ctx, from) {
		return wire.CustodyReply{}, r.refusal(wire.Forbidden.Refuse("only relays on the roster have audits passed on"))
	}
	listed, ok := r.follower.Roster().Get(request.Holder)
	if !ok {
		return wire.CustodyReply{}, r.refusal(wire.Unknown.Refuse("that holder is not on the roster"))
	}
	leave, err := r.passed.enter(ctx, r.volunteer(from), 1)
	if err != nil {
		return wire.CustodyReply{}, r.refusal(err)
	}
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	reply, err := transport.Do(ctx, r.peers, listed.Peer(), wire.Custody, request.Custody())
	if err != nil {
		return wire.CustodyReply{}, r.refusal(wire.Unavailable.Refuse("the holder gave no proof"))
	}
	return reply, nil
}
