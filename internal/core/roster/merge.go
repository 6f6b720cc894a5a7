package roster

import (
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/network"
)

// An Opinion is the fresh view of one record node.
type Opinion struct {
	View View
	// Settled is false while the node may not have heard from every relay. What
	// it lists counts then, but not what it leaves out.
	Settled bool
}

// Merge returns the roster that follows from the fresh views, of which at most
// faulty may lie. With fewer than 2*faulty+1 views that is last itself.
//
// A relay is up, as they describe it, when faulty+1 views agree on it. A relay
// of last stays until 2*faulty+1 views are settled and at most faulty list it.
// If nothing changed, Merge returns last.
func Merge(last *Roster, opinions []Opinion, faulty int) *Roster {
	if len(opinions) <= 2*faulty {
		return last
	}
	canDrop := SettledCount(opinions) > 2*faulty
	bySerial := make(map[network.Serial]candidate, len(last.relays))
	listings := make([]Relay, 0, len(opinions))
	for id := range mentioned(last, opinions) {
		listings = listings[:0]
		for _, opinion := range opinions {
			if relay, ok := opinion.View[id]; ok {
				listings = append(listings, relay)
			}
		}
		old, known := last.Get(id)
		best := plurality(listings, old)
		if best.votes <= faulty {
			if !known || canDrop && len(listings) <= faulty {
				continue
			}
			best.Relay = old
		}
		if rival, taken := bySerial[best.Serial]; !taken || best.beats(rival) {
			bySerial[best.Serial] = best
		}
	}
	relays := make([]Relay, 0, len(bySerial))
	for _, c := range bySerial {
		relays = append(relays, c.Relay)
	}
	if merged := New(relays); !slices.Equal(merged.relays, last.relays) {
		return merged
	}
	return last
}

// SettledCount returns how many of opinions are settled.
func SettledCount(opinions []Opinion) (n int) {
	for _, opinion := range opinions {
		if opinion.Settled {
			n++
		}
	}
	return n
}

func mentioned(last *Roster, opinions []Opinion) map[identity.ID]struct{} {
	ids := make(map[identity.ID]struct{}, len(last.relays))
	for id := range last.index {
		ids[id] = struct{}{}
	}
	for _, opinion := range opinions {
		for id := range opinion.View {
			ids[id] = struct{}{}
		}
	}
	return ids
}

type candidate struct {
	Relay
	votes int
}

// beats decides between two relays that spent one invite at different record nodes.
func (c candidate) beats(rival candidate) bool {
	return c.votes > rival.votes || c.votes == rival.votes && identity.Compare(c.ID, rival.ID) < 0
}

// plurality returns the entry that most listings agree on, with the median of
// their free space. A tie goes to old, so that the roster does not flap.
func plurality(listings []Relay, old Relay) (best candidate) {
	var room [network.MaxRecords]int64
	for _, relay := range listings {
		free := room[:0]
		for _, other := range listings {
			if sameButSpace(relay, other) {
				free = append(free, other.Free)
			}
		}
		if len(free) > best.votes || len(free) == best.votes && sameButSpace(relay, old) {
			slices.Sort(free)
			relay.Free = max(min(free[len(free)/2], relay.Capacity), 0)
			best = candidate{relay, len(free)}
		}
		if best.votes == len(listings) {
			break
		}
	}
	return best
}
