package sender

// Keepers take minutes to replace a holder, and among thousands of holders another has left by then. So repair alone
// never gives a large delivery all its copies at the same moment. An upload achieves that by replacing its holders
// at once. This file does the same for borrowed lots.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/engine/tuning"
	"baton/internal/remote/census"
	"baton/internal/remote/holder"
	"baton/internal/system/wait"
)

// A refill orders new copies of the lender's lots that have too few, from the holders that are left. It is never
// told how a copy ends: only the census says what is held.
type refill struct {
	*send
	lender *record.Record
	lots   delivery.LotSet                 // that are borrowed
	placed map[int][]placedCopy            // the copies that were ordered, by lot, while the lot has too few
	named  map[identity.ID]delivery.LotSet // the lots in the placement that the refill has signed for each relay

	orderedAt time.Time      // of the last order, or of the refill's start
	calls     sync.WaitGroup // the orders that are not answered yet
}

type placedCopy struct {
	relay roster.Relay
	due   time.Time // after this time, another copy is ordered as well
}

// complete orders the copies that a census lacks, and reports whether the census then has them all. As in an upload's
// roll call, the answers stand while they are young, and only the relays that owe a copy are asked again. If all were,
// another might have failed each time.
func (f *refill) complete(ctx context.Context, count *census.Census, countedAt time.Time) (bool, error) {
	for held, askedAt := count.Report(), countedAt; held.Verdict != placement.Safe; held = count.Report() {
		owing, longest := f.order(ctx, held, askedAt), time.Minute
		if len(owing) > 0 { // ask often, so as not to miss the moment at which all copies exist
			longest = tuning.ReceiptLife / 2
		}
		err := wait.Sleep(ctx, min(tuning.SearchPause+wait.Since(f.orderedAt)/4, longest))
		if err != nil || len(owing) == 0 || wait.Since(countedAt) > tuning.ReceiptLife {
			return false, err
		}
		askedAt = time.Now()
		if count.AskAgain(ctx, maps.Values(owing)); ctx.Err() != nil || wait.Since(countedAt) > tuning.ReceiptLife {
			return false, context.Cause(ctx)
		}
	}
	return true, nil
}

// order orders the copies that the census held lacks, except those that are already on their way. It returns the
// relays that a copy is on its way to.
func (f *refill) order(ctx context.Context, held census.Report, countedAt time.Time) map[identity.ID]roster.Relay {
	owing := map[identity.ID]roster.Relay{}
	terms, orders := f.lender.Placement(), map[identity.ID][]wire.LotOrder{}
	counts := placement.NewCounter(terms, held.Roster).Count(held.Evidence.Shown)
	placer := held.Placer(placement.ForUpload(terms.Geometry, terms.Copies, len(f.lender.Recipients), terms.Among(held.Roster)), terms, holder.Unguessable())
	for id := range held.Evidence.Unsure {
		placer.Exclude(id)
	}
	room := min(transport.MaxFlows(), wire.MaxOrders) // this also bounds what a fault of the sender's own line can set off
	for lot := range f.lots.All() {
		missing := counts[lot].Missing(held.Wanted)
		if missing == 0 || counts[lot].Sources == 0 { // keepers rebuild a lot with no source at once
			delete(f.placed, lot)
			continue
		}
		f.placed[lot] = slices.DeleteFunc(f.placed[lot], func(c placedCopy) bool { return held.ShownBy(c.relay.ID).Lots.Has(lot) })
		for _, c := range f.placed[lot] {
			_, silent := held.Evidence.Unsure[c.relay.ID]
			if placer.Note(lot, c.relay); countedAt.Before(c.due) && !silent {
				missing, owing[c.relay.ID] = missing-1, c.relay
			}
		}
		for ; missing > 0 && room > 0; missing, room = missing-1, room-1 {
			relay, err := placer.Pick(lot)
			if err != nil {
				break
			}
			// Each further copy gets more time, or slow uplinks would be given ever more to do.
			takes := tuning.ReceiptLife + 2*time.Duration(terms.Geometry.LotBytes(lot)/placement.Uplink(&relay))*time.Second
			f.placed[lot] = append(f.placed[lot], placedCopy{relay, time.Now().Add(takes << len(f.placed[lot]))})
			orders[relay.ID], owing[relay.ID] = append(orders[relay.ID], wire.LotOrder{Lot: lot, Peers: sourcesOf(held, lot)}), relay
		}
	}
	if f.place(ctx, held, orders); len(orders) > 0 {
		f.orderedAt = time.Now()
	}
	return owing
}

// sourcesOf returns a lot's holders. The silent ones come last: they may be back when one that has answered fails.
func sourcesOf(held census.Report, lot int) []network.Peer {
	sources := held.HoldersOf(lot)
	for id, lots := range held.Evidence.Unsure {
		if relay, listed := held.Roster.Get(id); listed && lots.Has(lot) {
			sources = append(sources, relay.Peer())
		}
	}
	return sources[:min(len(sources), wire.MaxPeers)]
}

// place gives each relay its orders, and waits for no answer. A new placement replaces the relay's previous one, so
// it names the earlier lots too.
func (f *refill) place(ctx context.Context, held census.Report, orders map[identity.ID][]wire.LotOrder) {
	caller := holder.Auditor{Client: f.Client.Within(f.lender.Holders, f.lender.Admitted.Offer), Network: f.Home.Network, Delivery: f.lender.Admitted}
	for id, lots := range orders {
		f.named[id] = f.named[id].Union(held.ShownBy(id).Placed)
		for _, order := range lots {
			f.named[id] = f.named[id].Union(delivery.Lots(order.Lot))
		}
		relay, _ := held.Roster.Get(id)
		placed := custody.Place(f.Home.Key, f.Home.Network.ID, f.lender.ID, id, f.named[id])
		f.calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, surveyTime)
			defer cancel()
			if err := caller.Place(ctx, relay.Peer(), placed, lots); err != nil { // its lots go to another relay when they are overdue
				f.Log.Debug("a relay takes no copy of a borrowed lot", "relay", id.Short(), "err", err)
			}
		})
	}
}
