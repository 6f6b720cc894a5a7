package books

import (
	"context"
	"sync"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// prompter is the number of a relay that never leaves, in the process that plays the holders.
const prompter = realKeepers + 1

// holdings has the holders of each delivery. It is safe for concurrent use.
type holdings struct {
	mu      sync.Mutex
	holders map[delivery.ID][]*actor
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
	if t.First > prompter {
		return transport.Do(ctx, t.actors[1%t.Count].client, network.Peer{ID: t.Relay(prompter).ID(), Addr: t.addr(prompter)}, wire.Lookup, q)
	}
	for _, h := range t.holdings.of(q.Delivery) {
		reply.Records = append(reply.Records, h.announcement(q.Delivery))
	}
	return reply, nil
}
