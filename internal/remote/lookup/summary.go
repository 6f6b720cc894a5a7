package lookup

import (
	"context"
	"math/rand/v2"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// A Found is the result of a lookup, with what it rests on.
type Found struct {
	Holders
	Keepers int              // how many answered, even if the lookup failed
	Working int              // how many of those are first keepers; the others stand by, and may be hours behind
	Summary *custody.Summary // the worst of theirs; see [Finder.Summarize]
}

// Summarize is like [Finder.FindLots], but waits longer for all the first keepers. It sets [Found.Summary] only if a
// standby, drawn at random, counts no worse than they do. So the first keepers can't hide which holders have left.
func (f Finder) Summarize(ctx context.Context, r *roster.Roster, lots delivery.LotSet) (Found, error) {
	start, request := time.Now(), wire.LookupRequest{Delivery: f.Delivery.ID, Ticket: f.Ticket, Lots: lots, Summary: true}
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	witness := make(chan *custody.Summary, 1)
	go func() { witness <- f.askStandby(asking, r, request) }()
	found, err := f.find(ctx, r, request, nil, roster.FirstKeepers)
	if found.Summary == nil {
		cancel()
	}
	patience := time.AfterFunc(time.Since(start)+lingerShort, cancel)
	defer patience.Stop()
	if second := <-witness; second == nil || found.Summary == nil || !second.BearsOut(*found.Summary) {
		found.Summary = nil
	}
	return found, err
}

// askStandby returns the summary of a random standby, or nil if that gives none.
func (f Finder) askStandby(ctx context.Context, r *roster.Roster, request wire.LookupRequest) *custody.Summary {
	keepers := r.Taking(f.Delivery.Format).Keepers(f.Delivery.ID)
	standbys := keepers[min(len(keepers), roster.FirstKeepers):]
	if len(standbys) == 0 {
		return nil
	}
	reply, err := transport.Do(ctx, f.Client, standbys[rand.IntN(len(standbys))].Peer(), wire.Lookup, request)
	if err != nil {
		return nil
	}
	return reply.Summary
}

// worstOf returns nil unless enough keepers have answered, each with a summary and no complaint about a holder.
func worstOf(replies []wire.LookupReply) (worst *custody.Summary) {
	if len(replies) < roster.FirstKeepers {
		return nil
	}
	worst = replies[0].Summary
	for _, reply := range replies {
		if reply.Summary == nil || len(reply.Refusers) > 0 {
			return nil
		}
		worst = new(worst.Worst(*reply.Summary))
	}
	return worst
}
