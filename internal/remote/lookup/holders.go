package lookup

import (
	"maps"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
)

// A Holder is a relay with the best of its custody records that was found.
type Holder struct {
	network.Peer
	Record custody.Record
	Signed signed.Message
	// Current is false if the record is from another boot of the relay than the roster lists, or if the roster lacks
	// the relay. Either the record or the roster may be out of date.
	Current bool
	// Agreed says that more than one keeper answered, and that each named it with just these lots.
	Agreed bool
	// Refusing says that most keepers who answered have recently heard from a recipient that the holder refuses downloads.
	Refusing bool
	// Placement is set only by [Finder.AskAll].
	Placement custody.Placement
	// Sources has the record's lots and, from [Finder.AskAll], the damaged ones that may still give rows.
	Sources delivery.LotSet
}

// beats reports whether h says more about its relay than other does.
func (h Holder) beats(other Holder) bool {
	if h.Current != other.Current {
		return h.Current
	}
	return (h.Current || h.Record.Boot == other.Record.Boot) && h.Record.Seq > other.Record.Seq
}

// Holders says where to try for each lot. Every entry is a relay's own signed
// claim, but only a hint that it is true. The zero value is empty. A Holders
// never changes, so it is safe for concurrent use.
type Holders struct {
	all   []Holder // the current ones first
	byLot map[int][]int32
}

// Of returns the holders of lot, those with a current record first.
func (h Holders) Of(lot int) []network.Peer {
	peers := make([]network.Peer, len(h.byLot[lot]))
	for i, at := range h.byLot[lot] {
		peers[i] = h.all[at].Peer
	}
	return peers
}

// All returns every holder. The caller must not change them.
func (h Holders) All() []Holder { return h.all }

// Merge returns the holders of both, with the newer record of each.
func (h Holders) Merge(other Holders) Holders {
	found := claims{}
	for _, holder := range slices.Concat(other.all, h.all) {
		found.add(holder)
	}
	return found.holders()
}

// covers reports whether lot has a holder with a current record.
func (h Holders) covers(lot int) bool {
	return len(h.byLot[lot]) > 0 && h.all[h.byLot[lot][0]].Current
}

// claims gathers the best record of each relay.
type claims map[identity.ID]Holder

func (c claims) add(h Holder) {
	if old, ok := c[h.ID]; !ok || h.beats(old) {
		c[h.ID] = h
	}
}

func (c claims) holders() Holders {
	h := Holders{byLot: map[int][]int32{}}
	h.all = slices.SortedFunc(maps.Values(c), func(a, b Holder) int {
		switch {
		case a.Current == b.Current:
			return identity.Compare(a.ID, b.ID)
		case a.Current:
			return -1
		default:
			return 1
		}
	})
	for i, holder := range h.all {
		for lot := range holder.Sources.All() {
			h.byLot[lot] = append(h.byLot[lot], int32(i))
		}
	}
	return h
}

// take adds m if it is a genuine record on the delivery. The relay is called at its address on the roster, or else
// at addr if that is not empty. It returns the lots that m names, whether or not it is genuine.
func (f Finder) take(found claims, r *roster.Roster, m signed.Message, addr string, checked Checked) (said delivery.LotSet) {
	id := m.Author.ID()
	relay, listed := r.Get(id)
	if listed {
		addr = relay.Addr
	}
	record, err := signed.Decode[custody.Record](m)
	if err != nil || addr == "" || !record.IsOf(f.Delivery.ID, f.Delivery.Geometry.Lots()) {
		return said
	}
	h := Holder{Peer: network.Peer{ID: id, Addr: addr}, Record: record, Signed: m, Current: listed && record.Stands(relay.Boot), Sources: record.Lots}
	if old, ok := found[id]; (!ok || h.beats(old)) && (checked.has(h) || m.Verify(f.Network.ID) == nil) { // each keeper has another signature on the same claim
		found[id] = h
	}
	return record.Lots
}

// FromRollCall returns the holders at the time of the handoff, for when no
// keeper helps. Those that the roster lacks keep the roll call's address.
func (f Finder) FromRollCall(r *roster.Roster, call custody.RollCall) Holders {
	found := claims{}
	for _, receipt := range call.Receipts {
		f.take(found, r, receipt.Record, receipt.Addr, nil)
	}
	return found.holders()
}
