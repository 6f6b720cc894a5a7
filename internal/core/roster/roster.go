// Package roster is the list of a network's relays, and the ranking that makes
// some of them a delivery's keepers.
package roster

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
)

// A Relay is one entry of the roster.
type Relay struct {
	_         struct{} `cbor:",toarray"`
	ID        identity.ID
	Serial    network.Serial
	Volunteer string
	Region    string
	Addr      string
	Boot      Boot
	Capacity  int64 // bytes that it offers
	Free      int64 // of those, roughly; 0 while it can't write
	Uplink    int64 // declared, in bytes a second
	Draining  bool  // its volunteer is taking it out of service
	RankKey   RankKey
	// OutOfReach says that it has no address of the family that all recipients can call.
	OutOfReach bool
	// Away has the hours in which its volunteer does not let it work.
	Away HourSet
	// Withheld is space that the volunteer gave beyond Capacity, but that the disk or the monthly limit does not
	// allow just now. It is sent in a [Withheld].
	Withheld int64 `cbor:"-"`
	// OnlyUpTo is the newest format that its program knows, or 0 unless the record nodes know a newer one. It is
	// sent in an [Outdated].
	OnlyUpTo delivery.Format `cbor:"-"`
}

// Counts reports whether r's copies count. A relay whose copies don't still
// serves what it holds, but takes no lots and keeps no delivery.
func (r Relay) Counts() bool { return !r.Draining && !r.OutOfReach }

// Peer returns what is needed to call r.
func (r Relay) Peer() network.Peer { return network.Peer{ID: r.ID, Addr: r.Addr} }

// A Roster is the relays that were up at one moment. It never changes, so it is
// safe for concurrent use.
type Roster struct {
	relays []Relay
	index  map[identity.ID]int
	// contested says that the merge left out a relay in favour of another with the same invite.
	contested  bool
	shortage   Shortage
	volunteers lazyVolunteers
	parts      parts
	changes    lastChanges
}

// New returns the roster of relays, which must have distinct ids. It keeps the slice.
func New(relays []Relay) *Roster {
	slices.SortFunc(relays, func(a, b Relay) int { return identity.Compare(a.ID, b.ID) })
	return sorted(relays)
}

func sorted(relays []Relay) *Roster {
	index := make(map[identity.ID]int, len(relays))
	for i := range relays {
		index[relays[i].ID] = i
	}
	return &Roster{relays: relays, index: index}
}

// Relays returns all relays, ordered by id. The caller must not change them.
func (r *Roster) Relays() []Relay { return r.relays }

// Get returns the relay with id.
func (r *Roster) Get(id identity.ID) (Relay, bool) {
	if i, ok := r.index[id]; ok {
		return r.relays[i], true
	}
	return Relay{}, false
}
