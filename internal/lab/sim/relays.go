package sim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

const (
	regions          = 6
	largestVolunteer = "largest"
	// Beside the largest volunteer, this share of the relays comes in tens.
	inTens = 0.2
)

// A relayIndex is a relay's place in [fleet.all]. It also ends the relay's id.
type relayIndex int32

func indexOf(id identity.ID) relayIndex {
	return relayIndex(binary.BigEndian.Uint32(id[len(id)-4:]))
}

type relay struct {
	alive, listed bool
	roster.Relay
	up, down link
	// noticeAt is when the roster and the keepers learn that it is gone.
	noticeAt time.Duration
	queued   int64 // bytes of repair that it has taken on
}

func (r *relay) busy(endangered bool) bool { return placement.Busy(r.queued, r.Uplink, endangered) }

// A fleet is all relays that ever joined.
type fleet struct {
	scenario *Scenario
	rng      *rand.Rand
	all      []relay
	live     []relayIndex
	listed   []relayIndex // by id
	dying    []relayIndex // gone and still listed, in the order of their going
	// silence is how long a relay is gone before that is known.
	silence time.Duration

	roster *roster.Roster
	joined []relayIndex // since the last roster
	// The changes of this tick.
	noticed, newcomers []relayIndex

	untilLeave float64 // the churn, in relays, before the next one leaves
	owed       float64 // relays that join to make up for an outage
	left       int
}

func newFleet(s *Scenario, silence time.Duration, rng *rand.Rand) *fleet {
	f := &fleet{scenario: s, rng: rng, silence: silence, untilLeave: rng.ExpFloat64()}
	for range s.Relays {
		f.join()
	}
	f.publish()
	return f
}

func (f *fleet) join() {
	index, class := relayIndex(len(f.all)), f.drawClass()
	r := relay{alive: true, listed: true, Relay: roster.Relay{
		Volunteer: f.drawVolunteer(index), Region: fmt.Sprint(f.rng.IntN(regions)),
		Capacity: class.Disk, Free: class.Disk, Uplink: class.Link,
	}}
	fillRandom(r.ID[:], f.rng)
	fillRandom(r.Serial[:], f.rng)
	binary.BigEndian.PutUint32(r.ID[len(r.ID)-4:], uint32(index))
	r.up = link{perTick: int64(float64(class.Link) * f.scenario.Tick.Seconds())}
	r.down = r.up
	at, _ := slices.BinarySearchFunc(f.listed, r.ID, func(i relayIndex, id identity.ID) int { return identity.Compare(f.all[i].ID, id) })
	f.all, f.listed = append(f.all, r), slices.Insert(f.listed, at, index)
	f.live, f.joined = append(f.live, index), append(f.joined, index)
}

func fillRandom(b []byte, rng *rand.Rand) {
	for word := range slices.Chunk(b, 8) {
		binary.BigEndian.PutUint64(word, rng.Uint64())
	}
}

func (f *fleet) drawClass() RelayClass {
	var drawn RelayClass
	var total float64
	for _, c := range f.scenario.Classes {
		if total += c.Share; f.rng.Float64()*total <= c.Share {
			drawn = c
		}
	}
	return drawn
}

func (f *fleet) drawVolunteer(index relayIndex) string {
	s := f.scenario
	switch u := f.rng.Float64(); {
	case u < s.Largest:
		return largestVolunteer
	case s.Largest > 0 && u < s.Largest+inTens:
		return fmt.Sprint("group-", f.rng.IntN(1+int(inTens*float64(s.Relays)/10)))
	default:
		return fmt.Sprint("single-", index)
	}
}

// churn lets one tick's relays leave and join.
func (f *fleet) churn(now time.Duration) {
	expected := f.scenario.Churn * f.scenario.Tick.Hours() * float64(f.scenario.Relays)
	for f.untilLeave -= expected; f.untilLeave <= 0; f.untilLeave += f.rng.ExpFloat64() {
		f.join()
		f.kill(f.rng.IntN(len(f.live)-1), now)
	}
	if len(f.live) < f.scenario.Relays {
		for f.owed += expected; f.owed >= 1 && len(f.live) < f.scenario.Relays; f.owed-- {
			f.join()
		}
	}
	f.noticed, f.newcomers = f.noticed[:0], nil
	for ; len(f.dying) > 0 && f.all[f.dying[0]].noticeAt <= now; f.dying = f.dying[1:] {
		f.all[f.dying[0]].listed, f.noticed = false, append(f.noticed, f.dying[0])
	}
}

// kill ends the relay at a place in f.live.
func (f *fleet) kill(place int, now time.Duration) {
	index := f.live[place]
	f.live[place] = f.live[len(f.live)-1]
	f.live, f.dying, f.left = f.live[:len(f.live)-1], append(f.dying, index), f.left+1
	f.all[index].alive, f.all[index].noticeAt = false, now+f.silence
}

// strike carries out an outage, and returns how many relays it took.
func (f *fleet) strike(o Outage, now time.Duration) int {
	before := len(f.live)
	for range min(int(o.Share*float64(before)+0.5), before) {
		f.kill(f.rng.IntN(len(f.live)), now)
	}
	for place := len(f.live) - 1; place >= 0 && o.Share == 0; place-- {
		if f.all[f.live[place]].Volunteer == largestVolunteer {
			f.kill(place, now)
		}
	}
	return before - len(f.live)
}

// publish makes a new roster.
func (f *fleet) publish() {
	f.listed = slices.DeleteFunc(f.listed, func(i relayIndex) bool { return !f.all[i].listed })
	entries := make([]roster.Relay, len(f.listed))
	for place, i := range f.listed {
		entries[place] = f.all[i].Relay
	}
	f.roster, f.newcomers, f.joined = roster.New(entries), f.joined, nil
}
