package lookup

import (
	"context"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// CountPlaced returns how many copies of lots the sender has placed, or the argument free if there are no more than
// that. A copy counts only if a relay on the roster has signed for it, and the sender has signed that it chose that
// relay for it. So keepers and holders can't add a copy that the sender did not ask for, and one honest keeper among
// the first is enough.
func (f Finder) CountPlaced(ctx context.Context, r *roster.Roster, free int) (int, error) {
	start := time.Now()
	calls := startCalls(ctx, f, r, wire.Lookup, wire.LookupRequest{Delivery: f.Delivery.ID, Placements: true}, roster.FirstKeepers)
	defer calls.stop()
	found, placements, answers := claims{}, map[identity.ID]custody.Placements{}, 0
	for ; answers < roster.FirstKeepers; answers++ {
		reply, ok := calls.next()
		if !ok {
			break
		}
		calls.endWithin(time.Since(start) + lingerShort)
		records := reply.Records[:min(len(reply.Records), len(r.Relays()))]
		if claimedCopies(records) <= free {
			continue // this saves checking the signatures for nearly every delivery
		}
		for _, m := range records {
			f.take(found, r, m, "", nil)
		}
		for _, p := range reply.Placements[:min(len(reply.Placements), custody.MaxPlacements*len(records))] {
			if holder, holds := found[p.Relay]; holds && !placements[p.Relay].Has(p) && p.Check(f.Network.ID, f.Delivery, p.Relay) == nil {
				placements[p.Relay] = placements[p.Relay].With(p, holder.Record.Lots)
			}
		}
	}
	if answers == 0 {
		return 0, calls.failure("no keeper answers")
	}
	copies := 0
	for id, ps := range placements {
		copies += found[id].Record.Lots.Intersect(ps.Lots()).Len()
	}
	return max(copies, free), nil
}

// claimedCopies adds up the lots of some records, without checking them.
func claimedCopies(records []signed.Message) (copies int) {
	for _, m := range records {
		record, _ := signed.Decode[custody.Record](m) // a malformed record has no lots
		copies += record.Lots.Len()
	}
	return copies
}
