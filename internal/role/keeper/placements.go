package keeper

import (
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// placed stores the placements that are genuine, and are for relays that claim lots.
func (k *Keeper) placed(d *duty, placements ...custody.Placement) {
	for _, p := range placements[:min(len(placements), 2*len(k.Follower.Roster().Relays()))] {
		news := false
		k.locked(func(time.Time) { news = d.Claims(p.Relay) && d.placements[p.Relay].Signature != p.Signature })
		if news && p.Check(k.Node.Network.ID, d.admitted, p.Relay) == nil {
			k.locked(func(time.Time) { d.place(p) })
		}
	}
}

// place takes a checked placement. The caller holds the lock.
func (d *duty) place(p custody.Placement) {
	if !p.IsZero() && d.Claims(p.Relay) && d.Placed(p.Relay, p.Lots) {
		d.placements[p.Relay] = p
	}
}

// shown takes a relay's current record, and the checked placement that it has shown with it. The caller holds the lock.
func (d *duty) shown(id identity.ID, record signed.Message, p custody.Placement) {
	d.records[id] = record
	if delete(d.placements, id); !p.IsZero() && d.Claims(id) {
		d.placements[id] = p
	}
	d.Shows(id, d.placements[id].Lots)
}
