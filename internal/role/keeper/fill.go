package keeper

import (
	"context"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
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
	if k.copyFrom(ctx, d, d.Fellows); !last {
		return
	}
	complete, blind := false, false
	k.locked(func(now time.Time) { complete, blind, d.fillAt = d.Complete(now), d.Blind(), now.Add(k.policy.Probe/2) })
	if !complete && !k.Follower.Fresh() {
		if !blind { // the record nodes may only be slow, and a call to every relay would slow all further
			return
		}
		k.askAll(ctx, d)
	}
	k.locked(d.MarkFilled)
}

// second asks the working keepers about the holders that this one can't reach.
func (k *Keeper) second(ctx context.Context, d *duty) {
	holders := k.copyFrom(ctx, d, d.Workers)
	k.locked(func(now time.Time) { d.Seconded(holders, now) })
}

// copyFrom takes all that some other keepers know, and returns the holders that each has named.
func (k *Keeper) copyFrom(ctx context.Context, d *duty, whom func() []roster.Relay) [][]identity.ID {
	replies := k.ask(ctx, d, whom, delivery.LotSet{})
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
	return holders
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
				d.shown(h.ID, h.Signed, h.Placement)
			}
		}
	})
	return len(silent) == 0
}
