package roster

import (
	"math/bits"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

// maxChanges bounds a ledger's history. A follower that is further behind gets
// the whole view.
const maxChanges = 1 << 15

type changeKind uint8

const (
	entryChanged changeKind = iota
	spaceChanged
	released
)

type change struct {
	_    struct{} `cbor:",toarray"`
	Kind changeKind
	ID   [32]byte // a relay's, or a released delivery's
}

// A Ledger is a record node's view with its latest changes, from which it tells
// each follower only what that one lacks. It is not safe for concurrent use.
type Ledger struct {
	view    View
	at      Cursor
	parent  Cursor   // the state in which this epoch began
	changes []change // the last one made at.Version
}

// A SavedLedger is a [Ledger] as it is stored.
type SavedLedger struct {
	At      Cursor
	Relays  []Relay
	Changes []change

	Withheld Withheld `cbor:",omitempty"` // of Relays
	Outdated Outdated `cbor:",omitempty"` // likewise
}

// NewLedger goes on from saved, which may be zero, under a new epoch. Followers
// that had seen no more than was saved still get deltas.
func NewLedger(epoch Epoch, saved SavedLedger) *Ledger {
	saved.Withheld.Fill(saved.Relays)
	saved.Outdated.Fill(saved.Relays)
	return &Ledger{
		view: New(saved.Relays).View(), changes: saved.Changes,
		at: Cursor{Epoch: epoch, Version: saved.At.Version}, parent: saved.At,
	}
}

// Save returns a copy of l.
func (l *Ledger) Save() SavedLedger {
	relays := l.view.list()
	return SavedLedger{At: l.at, Relays: relays, Withheld: WithheldOf(relays), Outdated: OutdatedOf(relays), Changes: slices.Clone(l.changes)}
}

// View returns the current view, which the caller must not change.
func (l *Ledger) View() View { return l.view }

// Cursor names the current state.
func (l *Ledger) Cursor() Cursor { return l.at }

// Put lists relay. If it is already listed with the same entry, no change is recorded.
func (l *Ledger) Put(relay Relay) {
	old, listed := l.view[relay.ID]
	l.view[relay.ID] = relay
	if !listed || !sameButSpace(old, relay) {
		l.note(entryChanged, relay.ID)
	} else if old.Free != relay.Free {
		l.note(spaceChanged, relay.ID)
	}
}

// Drop takes a relay off the list.
func (l *Ledger) Drop(id identity.ID) {
	if _, listed := l.view[id]; listed {
		delete(l.view, id)
		l.note(entryChanged, id)
	}
}

// Release notes a hint for followers that a delivery has ended.
func (l *Ledger) Release(id delivery.ID) { l.note(released, id) }

func (l *Ledger) note(kind changeKind, id [32]byte) {
	if len(l.changes) >= maxChanges {
		l.changes = slices.Clone(l.changes[maxChanges/2:])
	}
	l.changes = append(l.changes, change{Kind: kind, ID: id})
	l.at.Version++
}

// Covers reports whether [Ledger.Since] can answer from with less than the whole view.
func (l *Ledger) Covers(from Cursor) bool {
	head := l.at
	if from.Epoch != head.Epoch {
		head = l.parent
	}
	return from.Epoch == head.Epoch && from.Epoch != Epoch{} &&
		from.Version <= head.Version && l.at.Version-from.Version <= uint64(len(l.changes))
}

// Behind returns how many entries [Ledger.Since] would give for from, at most.
func (l *Ledger) Behind(from Cursor) int {
	if !l.Covers(from) {
		return len(l.view)
	}
	return int(l.at.Version - from.Version)
}

// Rewind returns from, or a slightly earlier cursor that many followers share. The changes since that cursor also
// bring from up to date, and are at most a quarter more.
func (l *Ledger) Rewind(from Cursor) Cursor {
	if !l.Covers(from) {
		return Cursor{}
	}
	step := uint64(1) << max(bits.Len(uint(l.Behind(from)))-3, 0)
	oldest := l.at.Version - uint64(len(l.changes))
	return Cursor{Epoch: l.at.Epoch, Version: max(from.Version/step*step, oldest)}
}

// Since returns what changed after from, and the deliveries released since.
// With a full delta, hints were lost.
func (l *Ledger) Since(from Cursor) (d Delta, hints []delivery.ID) {
	if !l.Covers(from) {
		relays := l.view.list()
		return Delta{Full: true, Up: relays, Withheld: WithheldOf(relays), Outdated: OutdatedOf(relays)}, nil
	}
	whole := map[identity.ID]bool{}
	for _, c := range l.changes[uint64(len(l.changes))-(l.at.Version-from.Version):] {
		if c.Kind == released {
			hints = append(hints, c.ID)
		} else {
			whole[c.ID] = whole[c.ID] || c.Kind == entryChanged
		}
	}
	for id, all := range whole {
		switch relay, listed := l.view[id]; {
		case !listed:
			d.Gone = append(d.Gone, id)
		case all:
			d.Up = append(d.Up, relay)
		default:
			d.Space = append(d.Space, Space{ID: id, Free: relay.Free})
		}
	}
	d.Withheld, d.Outdated = WithheldOf(d.Up), OutdatedOf(d.Up)
	return d, hints
}
