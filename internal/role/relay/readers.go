package relay

import (
	"context"
	"maps"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
)

// barred is what the record nodes last said of the deliveries that some key must not be
// served. Until they say so, a ticket counts: an outage of theirs stops no download.
type barred struct {
	mu sync.Mutex
	of map[delivery.ID]barring
}

type barring struct {
	record.Readers
	askedAt time.Time
}

// bars reports whether a sender or a ticket's holder is revoked or withdrawn. It may have
// been named again just now, so its call has the record nodes asked, as often as they merge.
func (r *relay) bars(id delivery.ID, key identity.ID) bool {
	r.barred.mu.Lock()
	defer r.barred.mu.Unlock()
	b, anyone := r.barred.of[id]
	if !anyone || !b.Bars(id, key) {
		return false
	}
	if time.Since(b.askedAt) > max(r.net.Timers.Gossip, leastSweep) {
		r.barred.of[id] = barring{b.Readers, time.Now()}
		r.releases.doubt(id)
		r.releases.kick.Raise()
	}
	return true
}

// askReaders learns who is barred from those of some deliveries that the relay holds.
func (r *relay) askReaders(ctx context.Context, ids []delivery.ID) {
	var held []delivery.ID
	for _, id := range ids {
		if r.store.Shelf(id) != nil {
			held = append(held, id)
		}
	}
	learnt, err := r.records.Readers(ctx, held)
	if err != nil {
		r.log.Debug("could not ask who may read", "err", err)
		r.releases.doubt(held...)
	}
	r.barred.mu.Lock()
	defer r.barred.mu.Unlock()
	for id, readers := range learnt {
		r.barred.of[id] = barring{readers, time.Now()}
	}
	maps.DeleteFunc(r.barred.of, func(id delivery.ID, b barring) bool { return b.IsZero() || r.store.Shelf(id) == nil })
}
