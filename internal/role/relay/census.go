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

// union returns the peers of both lists, each once.
func union(a, b []network.Peer) []network.Peer {
	peers := slices.Clone(a)
	for _, peer := range b {
		if !slices.ContainsFunc(peers, func(p network.Peer) bool { return p.ID == peer.ID }) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// ask returns a peer's own word on what it holds, and its volunteer. It reports
// false if the peer counts as no copy: it is silent, draining or not on the roster.
func (r *relay) ask(ctx context.Context, a *statement.Admitted, peer network.Peer, audit ...int) (answer holder.Answer, volunteer string, counts bool) {
	listed, ok := r.follower.Roster().Get(peer.ID)
	if !ok || listed.Draining || peer.ID == r.node.Key.ID() {
		return answer, "", false
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	auditor := holder.Auditor{Client: r.client, Network: r.net, Delivery: a}
	answer, err := auditor.Ask(ctx, listed.Peer(), holder.NewNonce(), audit...)
	r.refused(a.ID, err)
	return answer, listed.Volunteer, err == nil && !answer.Draining && len(answer.Failed) == 0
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

// isShort reports whether fewer than k other volunteers among peers prove that
// they hold a lot.
func (r *relay) isShort(ctx context.Context, a *statement.Admitted, lot int, peers []network.Peer) bool {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	if len(peers) < a.Copies {
		return true
	}
	proved := make(chan []string, len(peers))
	for _, peer := range peers {
		asking.Go(func() {
			if answer, volunteer, counts := r.ask(ctx, a, peer, lot); counts && answer.Lots.Has(lot) {
				proved <- []string{volunteer}
			} else {
				proved <- nil
			}
		})
	}
	volunteers := map[string]bool{}
	for left := len(peers); len(volunteers) < a.Copies && len(volunteers)+left >= a.Copies; left-- {
		for _, volunteer := range <-proved {
			volunteers[volunteer] = true
		}
	}
	return len(volunteers) < a.Copies
}
