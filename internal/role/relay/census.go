package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/statement"
	"baton/internal/mech/holder"
	"baton/internal/mech/lookup"
)

// askTimeout bounds a lookup or a round of audits. A holder that stays silent
// for this long counts as no copy, which at worst makes one too many.
const askTimeout = 3 * time.Second

func (r *relay) finder(a *statement.Admitted) lookup.Finder {
	return lookup.Finder{Client: r.client, Network: r.net, Delivery: a}
}

// findStripe returns the holders that the keepers know of, or none.
func (r *relay) findStripe(ctx context.Context, a *statement.Admitted, stripe int) lookup.Holders {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	found, err := r.finder(a).FindStripe(ctx, r.follower.Roster(), stripe)
	r.refused(a.ID, err)
	return found
}

// ask returns a peer's own word on what it holds. That is nothing if it is silent,
// fails the audit, or could count for no lot.
func (r *relay) ask(ctx context.Context, a *statement.Admitted, peer network.Peer, patience time.Duration, audit ...int) placement.Holding {
	listed, ok := r.follower.Roster().Get(peer.ID)
	if !ok || !listed.Counts() || peer.ID == r.node.Key.ID() {
		return placement.Holding{}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	auditor := holder.Auditor{Client: r.client, Network: r.net, Delivery: a}
	answer, err := auditor.Ask(ctx, listed.Peer(), holder.NewNonce(), audit...)
	r.refused(a.ID, err)
	if err != nil || len(answer.Failed) > 0 {
		return placement.Holding{}
	}
	return answer.Holding(listed)
}

// withinShare leaves out the peers whose volunteer holds more of a stripe than its
// fair share. Keepers may not credit those with a given lot.
func (r *relay) withinShare(a *statement.Admitted, stripe int, found lookup.Holders, peers []network.Peer) []network.Peer {
	g, relays := a.Geometry, r.follower.Roster()
	volunteer := func(peer network.Peer) string {
		listed, _ := relays.Get(peer.ID)
		return listed.Volunteer
	}
	held := map[string]int{}
	for column := range g.Width() {
		for _, peer := range found.Of(g.Lot(stripe, column)) {
			held[volunteer(peer)]++
		}
	}
	share := placement.Share(g, a.Copies, relays)
	return slices.DeleteFunc(slices.Clone(peers), func(peer network.Peer) bool { return held[volunteer(peer)] > share })
}

// isShort reports whether a copy of lot on this relay is of use, beside those that
// peers prove within patience. They are taken to be within their shares.
func (r *relay) isShort(ctx context.Context, a *statement.Admitted, lot int, peers []network.Peer, patience time.Duration) bool {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	if len(peers) < a.Copies {
		return true
	}
	answers := make(chan placement.Holding, len(peers))
	for _, peer := range peers {
		asking.Go(func() { answers <- r.ask(ctx, a, peer, patience, lot) })
	}
	g, relays := a.Geometry, r.follower.Roster()
	counter := placement.NewCounter(placement.TermsOf(a), relays)
	counter.Share = g.Width()
	self, listed := relays.Get(r.node.Key.ID())
	counts := !listed || r.placement(a.ID).Lots.Has(lot) // wherever it ranks
	var holdings []placement.Holding
	for range peers {
		holdings = append(holdings, <-answers)
		n := counter.CountStripe(g.Stripe(lot), holdings)[g.Column(lot)]
		if n.Copies >= a.Copies || !counts && !counter.Lacks(lot, n, &self) {
			return false
		}
		if n.Anywhere+len(peers)-len(holdings) < a.Copies {
			break
		}
	}
	return true
}
