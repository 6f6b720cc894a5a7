package relay

import (
	"context"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/core/statement"
	"baton/internal/remote/holder"
	"baton/internal/remote/lookup"
)

// askTimeout bounds a lookup or a round of audits. A holder that stays silent for this long counts as no copy,
// which at worst makes one copy too many.
const askTimeout = 3 * time.Second

func (r *relay) finder(a *statement.Admitted) lookup.Finder {
	return lookup.Finder{Client: r.peers, Network: r.net, Delivery: a}
}

// findStripe returns the holders that the keepers know of, or none.
func (r *relay) findStripe(ctx context.Context, a *statement.Admitted, stripe int) lookup.Holders {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	found, err := r.finder(a).FindStripe(ctx, r.follower.Roster(), stripe)
	r.refused(a.ID, err)
	return found
}

// A testimony is what another relay says that it holds. Its other fields are those of [wire.CustodyReply].
type testimony struct {
	placement.Holding
	shed          delivery.LotSet
	aboveCapacity bool
}

// kept leaves out the lots that the relay is handing on.
func (t testimony) kept() testimony {
	t.Lots = t.Lots.Without(t.shed)
	return t
}

// ask returns what a peer itself says that it holds. It returns nothing if the peer is silent, fails the audit,
// serves nothing, or could count for no lot.
func (r *relay) ask(ctx context.Context, a *statement.Admitted, peer network.Peer, timeout time.Duration, audit ...int) testimony {
	listed, ok := r.follower.Roster().Get(peer.ID)
	if !ok || !listed.Counts() || peer.ID == r.node.Key.ID() {
		return testimony{}
	}
	call, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	auditor := holder.Auditor{Client: r.peers, Network: r.net, Delivery: a}
	answer, err := auditor.Ask(call, listed.Peer(), holder.NewNonce(), audit...)
	r.refused(a.ID, err)
	if err != nil || len(answer.Failed) > 0 {
		return testimony{}
	}
	call, cancel = context.WithTimeout(ctx, timeout)
	defer cancel()
	if r.allows(a, r.node.Key.ID()) && auditor.Fetch(call, listed.Peer(), answer) != nil {
		return testimony{}
	}
	return testimony{answer.Holding(listed), answer.Shed, answer.AboveCapacity}
}

// isShort reports whether a lot has too few copies. It audits the lot's supposed holders in parallel, until the
// answer is certain.
func (r *relay) isShort(ctx context.Context, a *statement.Admitted, census repair.Census, witnesses []network.Peer, timeout time.Duration) bool {
	if len(witnesses) < census.Copies {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	answers := make(chan placement.Holding, len(witnesses))
	for _, peer := range witnesses {
		asking.Go(func() { answers <- r.ask(ctx, a, peer, timeout, census.Lot).kept().Holding })
	}
	var proved []placement.Holding
	for {
		proved = append(proved, <-answers)
		if short, sure := census.Judge(proved, len(witnesses)-len(proved)); sure {
			return short
		}
	}
}
