package relay

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/system/disk"
)

// readersFile, in the node's folder, keeps [barred] over a restart. It is not in the store, which may be mounted
// only later.
const readersFile = "readers.cbor"

// barred is what the record nodes last said about the keys that must not be served, by delivery. Until they bar a
// key, its ticket counts, so an outage of the record nodes stops no download.
type barred struct {
	mu      sync.Mutex
	of      map[delivery.ID]barring
	unsaved bool
}

type barring struct {
	record.Readers
	askedAt time.Time // when a refusal last made the relay ask the record nodes
}

// A readersRow is one delivery's entry in the readersFile.
type readersRow struct {
	Delivery delivery.ID
	Readers  record.Readers
}

// bars reports whether a sender or a ticket's holder is revoked or withdrawn.
func (r *relay) bars(id delivery.ID, key identity.ID) bool {
	return !r.admits(id, func(readers record.Readers) bool { return !readers.Bars(id, key) })
}

// vouches reports whether the record lets in a key whose ticket is not its own.
func (r *relay) vouches(id delivery.ID, key identity.ID) bool {
	return r.admits(id, func(readers record.Readers) bool { return readers.Vouches(id, key) })
}

// admits reports whether a delivery's readers pass a test. The record may have changed just now, so a refusal has
// the record nodes asked, at most once in Timers.Gossip.
func (r *relay) admits(id delivery.ID, test func(record.Readers) bool) bool {
	r.barred.mu.Lock()
	defer r.barred.mu.Unlock()
	b := r.barred.of[id]
	if test(b.Readers) {
		return true
	}
	if time.Since(b.askedAt) > max(r.net.Timers.Gossip, leastSweep) {
		r.barred.of[id] = barring{b.Readers, time.Now()}
		r.releases.doubt(id)
		r.releases.kick.Raise()
	}
	return false
}

// askReaders learns who is barred from some deliveries.
func (r *relay) askReaders(ctx context.Context, ids []delivery.ID) {
	learnt, err := r.records.Readers(ctx, ids, r.barred.known)
	if err != nil {
		r.log.Debug("could not ask who may read", "err", err)
		r.releases.doubt(ids...)
	}
	kept, mounted := r.keeper.Deliveries(), r.node.CheckStore() == nil
	gone := func(id delivery.ID) bool { return mounted && !r.answersFor(id) && !slices.Contains(kept, id) }
	if rows, changed := r.barred.learn(learnt, gone); changed {
		err := disk.WriteFile(filepath.Join(r.node.Dir, readersFile), codec.Encode(rows), 0o600)
		if r.barred.unsaved = err != nil; err != nil {
			r.log.Warn("could not save whom the relay must not serve; will try again", "err", err)
		}
	}
}

func (b *barred) known(id delivery.ID) record.Readers {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.of[id].Readers
}

// learn adds what was learnt to b, and drops the deliveries that are gone. It returns all that b then has, and
// whether that differs from what was last saved. Only one goroutine calls it.
func (b *barred) learn(learnt map[delivery.ID]record.Readers, gone func(delivery.ID) bool) (rows []readersRow, changed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	changed = b.unsaved
	for id, readers := range learnt {
		changed = changed || !readers.Equal(b.of[id].Readers)
		b.of[id] = barring{readers, b.of[id].askedAt}
	}
	for id, entry := range b.of {
		if gone(id) {
			changed = changed || !entry.IsZero()
			delete(b.of, id)
		} else if !entry.IsZero() {
			rows = append(rows, readersRow{id, entry.Readers})
		}
	}
	return rows, changed
}

// loadReaders loads the readersFile, and has the relay's keeper go by it too, before either serves anyone.
func (r *relay) loadReaders() {
	r.keeper.Vouches = r.vouches
	var rows []readersRow
	data, err := os.ReadFile(filepath.Join(r.node.Dir, readersFile))
	if err == nil {
		rows, err = codec.Decode[[]readersRow](data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.log.Warn("could not read whom the relay must not serve; the record nodes will say", "err", err)
	}
	for _, row := range rows {
		r.barred.of[row.Delivery] = barring{Readers: row.Readers}
	}
}
