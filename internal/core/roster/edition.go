package roster

import (
	"math/bits"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// An Edition names the [News] with which a record node's view reached one state. The node signs it, so that relays
// can pass the news on, and it need leave the node only a few times.
type Edition struct {
	At   Cursor
	News digest.Hash // see [NewsHash]
	Draw digest.Hash // decides who passes it to whom; see [Roster.Forwarder]
}

// Kind implements [signed.Body].
func (Edition) Kind() signed.Kind { return "edition" }

// KeptEditions is how many of a record node's latest editions are passed on.
const KeptEditions = 4

// News is what changed since the edition before.
type News struct {
	Delta    Delta
	Released codec.List[delivery.ID] `cbor:",omitempty"`
}

// NewsHash returns the hash of encoded [News].
func NewsHash(encoded []byte) digest.Hash { return digest.Sum("roster news", encoded) }

// Tier returns r's height in the tree along which the editions of one draw travel. Each tier has an eighth of the
// reachable relays of the one below, and all other relays are in tier 0.
func (r *Relay) Tier(draw digest.Hash) int {
	const bitsPerTier = 3
	if !r.Reachable() {
		return 0
	}
	return bits.LeadingZeros64(Rank(delivery.ID(draw), r.Serial)) / bitsPerTier
}

// Forwarder returns the relay from which self fetches an edition: the next by id, round the roster, that is in a
// higher tier. One that has none fetches from the record node. Tiers don't depend on the other entries, so rosters
// that differ make no loop, and a change moves few relays.
func (r *Roster) Forwarder(draw digest.Hash, self Relay) (Relay, bool) {
	at, _ := slices.BinarySearchFunc(r.relays, self.ID, func(relay Relay, id identity.ID) int { return identity.Compare(relay.ID, id) })
	tier := self.Tier(draw)
	for i := range r.relays {
		if next := &r.relays[(at+i)%len(r.relays)]; next.ID != self.ID && next.Tier(draw) > tier {
			return *next, true
		}
	}
	return Relay{}, false
}
