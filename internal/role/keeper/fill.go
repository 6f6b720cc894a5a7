package keeper

import (
	"context"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/remote/lookup"
)

// fillTime returns how long holders take to see a new keeper on the roster and
// announce to it.
func (k *Keeper) fillTime() time.Duration {
	t := k.Node.Network.Timers
	return max(2*t.CheckIn+3*t.Debounce, 2*time.Second)
}

// fill takes one of two steps for a keeper that is new to a delivery. It copies what the other keepers know, soon
// after the first announcement and again when the holders have had time to announce. With a frozen roster the
// holders may not know of this keeper, so if a lot still seems short, it asks every relay.
func (k *Keeper) fill(ctx context.Context, d *duty) {
	last := false
	k.locked(func(now time.Time) { last, d.fillAt = !now.Before(d.fillBy), d.fillBy })
	if k.copyFellows(ctx, d); !last {
		return
	}
	complete := false
	if k.locked(func(now time.Time) { complete = d.Complete(now) }); !complete && !k.Follower.Fresh() {
		k.askAll(ctx, d)
	}
	k.locked(d.MarkFilled)
}

// copyFellows takes all that the other keepers know.
func (k *Keeper) copyFellows(ctx context.Context, d *duty) {
	replies := k.askFellows(ctx, d, delivery.LotSet{})
	holders := make([][]identity.ID, len(replies))
	for i, reply := range replies {
		k.relayed(d, reply.Records)
		k.placed(d, reply.Placements...)
		if reply.Uploaded {
			k.locked(func(time.Time) { d.NoteUploaded() })
		}
		for _, m := range reply.Records {
			holders[i] = append(holders[i], m.Author.ID())
		}
	}
	k.locked(func(now time.Time) { d.Seconded(holders, now) })
}

// askAll reports whether every relay on the roster has said what it holds.
func (k *Keeper) askAll(ctx context.Context, d *duty) bool {
	finder := lookup.Finder{Client: k.Client, Network: k.Node.Network, Delivery: d.admitted}
	holders, silent, err := finder.Canvass(ctx, k.Follower.Roster())
	if k.ended(d, err) {
		return false
	}
	k.locked(func(now time.Time) {
		for _, h := range holders.All() {
			if d.Announced(h.ID, h.Record, now) {
				d.records[h.ID] = h.Signed
				d.place(h.Placement)
			}
		}
	})
	return len(silent) == 0
}
