package books

import (
	"context"
	"sync"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

// prompter is the number of a relay that never leaves, in the process that keeps the holders' books.
const prompter = realKeepers + 1

// holdings has the holders of each delivery. It is safe for concurrent use.
type holdings struct {
	mu       sync.Mutex
	holders  map[delivery.ID][]*actor
	everyone map[identity.ID]*actor
}

// actor returns nil for a relay that is not played.
func (h *holdings) actor(id identity.ID) *actor {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.everyone[id]
}

// spread returns how many holders a delivery has on average, and at most.
func (h *holdings) spread() (mean float64, most int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, holders := range h.holders {
		mean, most = mean+float64(len(holders))/float64(len(h.holders)), max(most, len(holders))
	}
	return mean, most
}

func (h *holdings) set(id delivery.ID, holders []*actor) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.holders[id] = holders
}

func (h *holdings) of(id delivery.ID) []*actor {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.holders[id]
}

// lookup answers as a keeper would that has heard from every holder. Without it, the
// record nodes would take each delivery for lost, and ask every relay about it.
func (a *actor) lookup(ctx context.Context, _ identity.ID, q wire.LookupRequest) (reply wire.LookupReply, _ error) {
	t := a.troupe
	if t.isUnderstudy() {
		return askPrompter(ctx, t, wire.Lookup, q)
	}
	t.lookups.Add(1)
	holders := t.holdings.of(q.Delivery)
	for _, h := range holders {
		if q.Lots.Len() == 0 || h.holdsAny(q.Delivery, q.Lots) {
			reply.Records = append(reply.Records, h.announcement(q.Delivery))
		}
	}
	if q.Summary {
		reply.Summary = &custody.Summary{Holders: len(holders), Fewest: copies}
	}
	return reply, nil
}

func (a *actor) holdsAny(id delivery.ID, lots delivery.LotSet) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.held[id].Intersect(lots).Len() > 0
}
