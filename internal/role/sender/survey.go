package sender

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
	"baton/internal/mech/lookup"
	"baton/internal/mech/transport"
)

// surveyTime bounds each step of a survey. A relay that misses it only costs a
// new copy of its lots.
const surveyTime = 3 * time.Second

func (u *upload) finder() lookup.Finder {
	return lookup.Finder{Client: u.Client, Network: u.Home.Network, Delivery: u.admitted}
}

// resume takes over what the relays of an earlier run still hold.
func (u *upload) resume(ctx context.Context) error {
	used, err := u.encoder.journal.usedRelays()
	if err != nil {
		return err
	}
	if err := u.survey(ctx, used); err != nil {
		return err
	}
	if slices.ContainsFunc(used, func(id identity.ID) bool { return u.relays[id] == nil || u.relays[id].down }) {
		return u.surveyMenders(ctx)
	}
	return nil
}

// surveyMenders takes over the copies that keepers have made meanwhile.
func (u *upload) surveyMenders(ctx context.Context) error {
	findCtx, cancel := context.WithTimeout(ctx, surveyTime+4*u.roundTrip)
	defer cancel()
	holders, err := u.finder().Find(findCtx, u.roster)
	var menders []identity.ID
	for _, h := range holders.All() {
		if r := u.relays[h.ID]; r == nil || !r.down {
			menders = append(menders, h.ID)
		}
	}
	if err := u.checkReleased(err); err != nil {
		return err
	}
	return u.survey(ctx, menders)
}

// survey asks relays what they have of the delivery, and counts on it.
func (u *upload) survey(ctx context.Context, ids []identity.ID) error {
	var relays []*relay
	for _, id := range ids {
		if entry, up := u.roster.Get(id); up && entry.Counts() {
			r, err := u.use(entry)
			if err != nil {
				return err
			}
			relays = append(relays, r)
		}
	}
	replies, errs := askEach(relays, func(entry roster.Relay) (finding, error) { return u.askHaves(ctx, entry.Peer()) })
	for i, r := range relays {
		if err := u.checkReleased(errs[i]); err != nil {
			return err
		} else if errs[i] != nil {
			u.giveUp(r, errs[i])
		} else {
			u.adopt(r, replies[i])
		}
	}
	return context.Cause(ctx)
}

// askEach calls ask for all relays side by side.
func askEach[T any](relays []*relay, ask func(roster.Relay) (T, error)) ([]T, []error) {
	replies, errs := make([]T, len(relays)), make([]error, len(relays))
	var group errgroup.Group
	group.SetLimit(transport.MaxFlows())
	for i, r := range relays {
		group.Go(func() error {
			replies[i], errs[i] = ask(r.Relay)
			return nil
		})
	}
	_ = group.Wait() // the errors are in errs
	return replies, errs
}

// A finding is what a relay has of the delivery, and the placement that it keeps.
type finding struct {
	wire.HavesReply
	placement custody.Placement
}

// askHaves asks peer about every lot of the delivery.
func (u *upload) askHaves(ctx context.Context, peer network.Peer) (finding, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	all := delivery.CollectLots(func(yield func(int) bool) {
		for lot := 0; lot < u.g.Lots() && yield(lot); lot++ {
		}
	})
	reply, err := transport.Do(ctx, u.Client, peer, wire.Haves, wire.HavesRequest{Delivery: u.admitted.ID, Lots: all})
	var answer holder.Answer
	if err == nil && reply.Signed.Len()+len(reply.Filling) > 0 && !u.counter.Unplaced {
		answer, err = holder.Auditor(u.finder()).Ask(ctx, peer, holder.NewNonce())
	}
	if wire.Unknown.Has(err) {
		err = nil
	}
	return finding{reply, answer.Placement}, err
}

// adopt counts on what r says it has, if it has not lied before.
func (u *upload) adopt(r *relay, reply finding) {
	if r.distrusted {
		return
	}
	r.down, r.restedAt = false, time.Time{}
	u.reconsider(r)
	var claimed []*holding
	lots := slices.Collect(reply.Signed.All())
	for _, have := range reply.Filling {
		lots = append(lots, have.Lot)
	}
	for _, lot := range lots {
		if lot < 0 || lot >= u.g.Lots() {
			continue
		}
		if h := u.claim(r, lot, reply.placement); h != nil {
			claimed = append(claimed, h)
		}
	}
	u.noteHaves(claimed, reply.HavesReply)
}
