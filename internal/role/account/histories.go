package account

// A home with many deliveries keeps their histories, so that a log reads only the records that have changed.
// That is a cache: losing it costs only time.

import (
	"context"
	"maps"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/remote/quorum"
	"baton/internal/system/progress"
)

// A Past is what one record gives to the log.
type Past struct {
	Actions  []Action
	Sender   identity.ID
	Deputies []identity.ID             `json:",omitempty"` // whose removals the viewer may learn of
	Noted    map[digest.Hash]time.Time `json:",omitempty"` // what the home knew of the statements that have no time
	Version  digest.Hash               // see [knownStatus]
}

// Past returns the history in a record that has a proof. noted has this home's times for statements without one.
func (v Viewer) Past(r *record.Record, noted map[digest.Hash]time.Time) (p Past, _ error) {
	acts, err := r.Acts()
	if err != nil {
		return p, err
	}
	p = Past{Sender: r.Sender, Noted: map[digest.Hash]time.Time{}}
	for _, act := range acts {
		if act.Time.IsZero() {
			p.Noted[act.Hash] = noted[act.Hash]
		}
	}
	if r.Slice == (identity.ID{}) {
		for _, deputy := range r.Deputies {
			p.Deputies = append(p.Deputies, deputy.ID)
		}
	}
	p.Actions = v.actions(r, acts, noted)
	return p, nil
}

// pasts are the histories that a home keeps. A nil one keeps nothing.
type pasts struct {
	Contacts home.Contacts // by which they name people
	Of       map[delivery.ID]Past

	catalog quorum.Catalog
	mu      sync.Mutex
	changed bool
}

// pastsFile has the number of its format in its name.
const pastsFile = "histories.1"

// Recall lets h use the histories that the home has kept, if it is to read as many deliveries as make that worth a
// further call. The caller ends with [Historian.Keep].
func (h *Historian) Recall(ctx context.Context, deliveries int) error {
	if deliveries < quorum.LongCatalog {
		return nil
	}
	catalog, err := progress.Await(ctx, h.Progress, func() (quorum.Catalog, error) { return h.Catalog(ctx) })
	if err != nil {
		return err
	}
	h.kept = new(pasts)
	if !readCache(h.Account, pastsFile, h.kept) || h.kept.Of == nil || !maps.Equal(h.kept.Contacts, h.Viewer.Contacts) {
		h.kept = &pasts{Contacts: h.Viewer.Contacts, Of: map[delivery.ID]Past{}}
	}
	h.kept.catalog = catalog
	return nil
}

// Keep stores the histories that have been read since [Historian.Recall].
func (h *Historian) Keep() {
	if h.kept != nil && h.kept.changed {
		writeCache(h.Account, pastsFile, h.kept)
	}
}

// current returns the kept history of id, if it is still the latest.
func (k *pasts) current(id delivery.ID, noted map[digest.Hash]time.Time) (Past, bool) {
	if k == nil {
		return Past{}, false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	p := k.Of[id]
	for hash, at := range p.Noted {
		if !at.Equal(noted[hash]) {
			return p, false
		}
	}
	return p, p.Version != digest.Hash{} && p.Version == k.catalog.Versions[id]
}

// add keeps the history of r, which was read after the catalog.
func (k *pasts) add(r *record.Record, p Past) {
	if k == nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if p.Version = k.catalog.Versions[r.ID]; p.Version != (digest.Hash{}) && r.HoldsAt(p.Version) {
		k.Of[r.ID], k.changed = p, true
	}
}
