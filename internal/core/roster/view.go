package roster

import (
	"errors"
	"maps"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
)

// MaxRelays bounds a record node's view, and so a network.
const MaxRelays = 1 << 16

// maxEntryText bounds an entry's volunteer, region and address together.
const maxEntryText = 384

// An Epoch is random, and new at each start of a record node.
type Epoch [8]byte

// A Cursor names one state of one record node's view. The zero value names none.
type Cursor struct {
	_       struct{} `cbor:",toarray"`
	Epoch   Epoch
	Version uint64
}

// A Delta turns one state of a view into a later one. It gives the later state
// of each relay that changed, so it also fits every state in between.
type Delta struct {
	Full  bool                    `cbor:",omitempty"` // Up is the whole view
	Up    codec.List[Relay]       `cbor:",omitempty"`
	Gone  codec.List[identity.ID] `cbor:",omitempty"`
	Space codec.List[Space]       `cbor:",omitempty"` // relays of which only Free changed

	Withheld Withheld `cbor:",omitempty"` // of Up
	Outdated Outdated `cbor:",omitempty"` // likewise
}

// A Space is a relay's new free space.
type Space struct {
	_    struct{} `cbor:",toarray"`
	ID   identity.ID
	Free int64
}

// Empty reports whether d changes nothing.
func (d Delta) Empty() bool { return !d.Full && len(d.Up)+len(d.Gone)+len(d.Space) == 0 }

// Mark adds the relays that d names to a set.
func (d Delta) Mark(set map[identity.ID]bool) {
	for _, relay := range d.Up {
		set[relay.ID] = true
	}
	for _, id := range d.Gone {
		set[id] = true
	}
	for _, space := range d.Space {
		set[space.ID] = true
	}
}

// A View is the relays that one record node holds to be up.
type View map[identity.ID]Relay

// Apply changes v by d. After an error, v is empty.
func (v View) Apply(d Delta) error {
	if d.Full {
		clear(v)
	}
	for _, id := range d.Gone {
		delete(v, id)
	}
	d.Withheld.Fill(d.Up)
	d.Outdated.Fill(d.Up)
	for _, relay := range d.Up {
		v[relay.ID] = relay
		if len(v) > MaxRelays || len(relay.Volunteer)+len(relay.Region)+len(relay.Addr) > maxEntryText {
			clear(v)
			return errors.New("its view of the roster is too large")
		}
	}
	for _, space := range d.Space {
		if relay, ok := v[space.ID]; ok {
			relay.Free = space.Free
			v[space.ID] = relay
		}
	}
	return nil
}

// Roster returns a copy of v as a roster.
func (v View) Roster() *Roster { return New(v.list()) }

func (v View) list() []Relay {
	relays := make([]Relay, 0, len(v))
	for relay := range maps.Values(v) {
		relays = append(relays, relay)
	}
	return relays
}

// View returns a copy of r as a view.
func (r *Roster) View() View {
	view := make(View, len(r.relays))
	for _, relay := range r.relays {
		view[relay.ID] = relay
	}
	return view
}

// Since returns the delta that turns base into v.
func (v View) Since(base *Roster) Delta {
	var d Delta
	for id, relay := range v {
		if old, _ := base.Get(id); old != relay {
			d.Up = append(d.Up, relay)
		}
	}
	for _, old := range base.relays {
		if _, ok := v[old.ID]; !ok {
			d.Gone = append(d.Gone, old.ID)
		}
	}
	d.Withheld, d.Outdated = WithheldOf(d.Up), OutdatedOf(d.Up)
	return d
}

// sameButSpace reports whether a and b differ in Free at most.
func sameButSpace(a, b Relay) bool {
	a.Free = b.Free
	return a == b
}
