package keeper

import (
	"math/rand/v2"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// Admitted returns the offer of a delivery that the keeper keeps.
func (k *Keeper) Admitted(id delivery.ID) (*statement.Admitted, error) { return k.admitted(id, nil) }

// Refer returns some of a lot's holders, for a caller who has no roster. For a restricted delivery it leaves out those
// that are reached through a middle relay, and reports whether there were any.
func (k *Keeper) Refer(id delivery.ID, lot int) (peers []network.Peer, leftOut bool) {
	relays := k.Follower.Roster()
	k.locked(func(time.Time) {
		if d := k.duties[id]; d != nil {
			holders, _ := d.Holders(delivery.Lots(lot))
			for _, at := range rand.Perm(len(holders)) {
				if relay, listed := relays.Get(holders[at]); relay.OutboundOnly() && !d.admitted.Holders.IsZero() {
					leftOut = true
				} else if listed && len(peers) < wire.MaxReferrals {
					peers = append(peers, relay.Peer())
				}
			}
		}
	})
	return peers, leftOut
}
