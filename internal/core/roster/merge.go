package roster

import (
	"maps"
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
	j := newJury(last, opinions, faulty)
	bySerial, contested := make(map[network.Serial]candidate, len(last.relays)), false
	for id := range mentioned(last, opinions) {
		best, up := j.judge(id)
		if !up {
			continue
		}
		rival, taken := bySerial[best.Serial]
		if contested = contested || taken; !taken || best.beats(rival) {
			bySerial[best.Serial] = best
		}
	}
	relays := make([]Relay, 0, len(bySerial))
	for _, c := range bySerial {
		relays = append(relays, c.Relay)
	}
	merged := New(relays)
	if merged.contested = contested; contested == last.contested && slices.Equal(merged.relays, last.relays) {
		return last
	}
	return merged
}

// Remerge is like [Merge], but costs only a copy if little has changed. last must be an earlier result of Merge or
// Remerge. It must come from the same nodes' views, each as settled as it is now, which differed from the present
// views only in the changed relays.
func Remerge(last *Roster, opinions []Opinion, faulty int, changed map[identity.ID]bool) *Roster {
	if len(opinions) <= 2*faulty || last.contested {
		return Merge(last, opinions, faulty)
	}
	j := newJury(last, opinions, faulty)
	news, serials := map[identity.ID]*Relay{}, map[network.Serial]identity.ID{} // a nil relay is gone
	for id := range changed {
		old, known := last.Get(id)
		if best, up := j.judge(id); up && (!known || best.Relay != old) {
			news[id], serials[best.Serial] = &best.Relay, id
		} else if !up && known {
			news[id] = nil
		}
	}
	if len(news) == 0 {
		return last
	}
	merged := last.with(news)
	for i := range merged.relays {
		if id, fresh := serials[merged.relays[i].Serial]; fresh && id != merged.relays[i].ID {
			return Merge(last, opinions, faulty) // two relays spent one invite
		}
	}
	return merged
}

// with returns r with some entries replaced, added or, if nil, dropped.
func (r *Roster) with(news map[identity.ID]*Relay) *Roster {
	relays, next := make([]Relay, 0, len(r.relays)+len(news)), 0
	for _, id := range slices.SortedFunc(maps.Keys(news), identity.Compare) {
		at, listed := slices.BinarySearchFunc(r.relays, id, func(relay Relay, id identity.ID) int { return identity.Compare(relay.ID, id) })
		relays, next = append(relays, r.relays[next:at]...), at
		if listed {
			next++
		}
		if news[id] != nil {
			relays = append(relays, *news[id])
		}
	}
	return sorted(append(relays, r.relays[next:]...))
}

// A jury decides on one relay at a time.
type jury struct {
	last     *Roster
	opinions []Opinion
	faulty   int
	canDrop  bool
	listings []Relay // scratch
}

func newJury(last *Roster, opinions []Opinion, faulty int) jury {
	return jury{last, opinions, faulty, SettledCount(opinions) > 2*faulty, make([]Relay, 0, len(opinions))}
}

func (j jury) judge(id identity.ID) (best candidate, up bool) {
	listings := j.listings
	for _, opinion := range j.opinions {
		if relay, ok := opinion.View[id]; ok {
			listings = append(listings, relay)
		}
	}
	old, known := j.last.Get(id)
	if best = plurality(listings, old, j.faulty); best.votes > j.faulty {
		return best, true
	}
	best.Relay = old
	return best, known && (!j.canDrop || len(listings) > j.faulty)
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

// plurality returns the entry that most listings agree on, at the addresses on which
// they agree, with the median of their free space. A tie goes to old, so that the
// roster does not flap.
func plurality(listings []Relay, old Relay, faulty int) (best candidate) {
	var room [network.MaxRecords]int64
	var places [network.MaxRecords]Reach
	for _, relay := range listings {
		free, reaches := room[:0], places[:0]
		for _, other := range listings {
			if sameButPlace(relay, other) {
				free, reaches = append(free, other.Free), append(reaches, other.Reach())
			}
		}
		reach, votes := AgreedReach(reaches, old.Reach(), faulty)
		relay.SetReach(reach)
		if votes > best.votes || votes == best.votes && sameButSpace(relay, old) {
			slices.Sort(free)
			relay.Free = max(min(free[len(free)/2], relay.Capacity), 0)
			best = candidate{relay, votes}
		}
		if len(free) == len(listings) {
			break
		}
	}
	return best
}

// sameButPlace reports whether a and b differ in their addresses and Free at most.
func sameButPlace(a, b Relay) bool {
	a.Addr, a.OutOfReach = b.Addr, b.OutOfReach
	return sameButSpace(a, b)
}
