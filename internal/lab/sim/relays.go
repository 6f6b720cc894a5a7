package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/repair"
	"baton/internal/core/roster"
)

const (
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
	alive, listed, colludes bool
	returns                 bool // it is away
	outbound                bool // see [roster.Relay.OutboundOnly], which is too slow to ask for each byte
	roster.Relay
	up, down line
	// noticeAt is when the roster and the keepers learn that it is gone.
	noticeAt  time.Duration
	backAt    time.Duration        // when it returns
	leaveAt   time.Duration        // if stays have a shape
	withdrawn int64                // bytes that it is about to delete
	shift     *shift               // nil if it has no limits
	shortage  repair.ShortageWatch // since it last started
	accounts

	joined time.Duration
	moved  int64 // bytes, in and out, while its line is untested
	tested bool
}

// A fleet is all relays that ever joined.
type fleet struct {
	scenario *Scenario
	rng      *rand.Rand
	all      []relay
	live     []relayIndex // the colluders first
	staying  int          // those colluders
	away     []relayIndex
	listed   []relayIndex // by id
	dying    []relayIndex // gone and still listed, in the order of their going
	// silence is how long a relay is gone before that is known.
	silence time.Duration

	roster *roster.Roster
	moved  []relayIndex // those that left or returned in this tick

	at         time.Duration // of the last churn
	untilLeave float64       // the churn, in relays, before the next one leaves
	owed       float64       // relays that join to make up for an outage
	left       int
	shrunk     int // of those that left, the ones for which none joined
}

func newFleet(s *Scenario, silence time.Duration, rng *rand.Rand) *fleet {
	f := &fleet{scenario: s, rng: rng, silence: silence, untilLeave: rng.ExpFloat64(), staying: s.Colluders, at: -s.History}
	for range s.Relays {
		f.join()
	}
	f.publish()
	return f
}

func (f *fleet) join() {
	index, class := relayIndex(len(f.all)), f.drawClass()
	r := relay{joined: f.at, accounts: newAccounts(class, f.scenario.TimeScale), Relay: roster.Relay{
		Volunteer: f.drawVolunteer(index), Region: f.drawRegion(),
		Capacity: class.Disk, Free: class.Disk, Uplink: class.Bandwidth,
	}}
	if r.colludes = int(index) < f.scenario.Colluders; r.colludes {
		r.Volunteer = fmt.Sprint("colluder-", index)
		if f.scenario.tries(Roam) {
			r.Region = r.Volunteer
		}
	}
	r.RankKey, r.Boot = roster.NameRankKey(fmt.Sprint(f.scenario.Seed, r.Volunteer)), roster.Boot{1}
	fillRandom(r.ID[:], f.rng)
	fillRandom(r.Serial[:], f.rng)
	binary.BigEndian.PutUint32(r.ID[len(r.ID)-4:], uint32(index))
	r.up = line{perTick: int64(float64(class.Bandwidth) / cmp.Or(f.scenario.Overstated, 1) * f.scenario.Tick.Seconds())}
	r.down = r.up
	if share := f.scenario.Limited; share > 0 && !r.colludes && f.rng.Float64() < share {
		f.limit(&r)
	}
	if share := f.scenario.Outbound; share > 0 && !r.colludes && f.rng.Float64() < share {
		r.SetReach(roster.Reach{Middles: [roster.MiddleCount]string{"192.0.2.1:1"}})
		r.outbound = true
	}
	f.all = append(f.all, r)
	f.checkIn(index)
}

func (f *fleet) checkIn(index relayIndex) {
	r := &f.all[index]
	r.alive, r.listed, r.returns, f.live = true, true, false, append(f.live, index)
	r.shortage = repair.ShortageWatch{}
	if s := f.scenario; s.Shape > 0 {
		hours := math.Pow(f.rng.ExpFloat64(), 1/s.Shape) / math.Gamma(1+1/s.Shape) / s.Churn
		r.leaveAt = f.at + time.Duration(min(hours, 1e6)*float64(time.Hour))
	}
	at, found := slices.BinarySearchFunc(f.listed, r.ID, func(i relayIndex, id identity.ID) int { return identity.Compare(f.all[i].ID, id) })
	if !found {
		f.listed = slices.Insert(f.listed, at, index)
	}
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
	drawn.Disk = cmp.Or(f.scenario.Disk, drawn.Disk)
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

// churn lets one tick's relays leave, join and return.
func (f *fleet) churn(now, tick time.Duration) {
	f.moved, f.at = f.moved[:0], now
	if f.scenario.Shape > 0 {
		f.endStays(now)
	}
	present := f.scenario.Relays - len(f.away) - f.shrunk
	expected := f.scenario.churnAt(now) * tick.Hours() * float64(present)
	for f.untilLeave -= expected; f.untilLeave <= 0 && f.scenario.Shape == 0; f.untilLeave += f.rng.ExpFloat64() {
		if len(f.live) > f.staying {
			f.kill(f.anyLeaver(), now)
		}
		if now >= 0 && float64(f.shrunk+1) <= f.scenario.Shrink*float64(f.scenario.Relays) {
			f.shrunk, present = f.shrunk+1, present-1
		} else {
			f.join()
		}
	}
	if len(f.live) < present {
		for f.owed += expected; f.owed >= 1 && len(f.live) < present; f.owed-- {
			f.join()
		}
	}
	f.away = slices.DeleteFunc(f.away, func(i relayIndex) bool {
		back := f.all[i].backAt <= now
		if back {
			f.checkIn(i)
			f.moved = append(f.moved, i)
		}
		return back
	})
	for ; len(f.dying) > 0 && f.all[f.dying[0]].noticeAt <= now; f.dying = f.dying[1:] {
		r := &f.all[f.dying[0]]
		r.listed, r.space, r.spaceTurn = r.alive, nil, 0 // or a month's leavers would fill the memory
	}
}

// endStays lets those leave whose time has come. One that returns does so after a median of two hours.
func (f *fleet) endStays(now time.Duration) {
	for place := len(f.live) - 1; place >= f.staying; place-- {
		switch {
		case f.all[f.live[place]].leaveAt > now:
		case f.rng.Float64() < f.scenario.Returns:
			f.sendAway(place, now, time.Duration(2*math.Exp(f.rng.NormFloat64())*float64(time.Hour)))
		default:
			f.kill(place, now)
			f.join()
		}
	}
}

// sendAway is [fleet.kill] for a relay that returns with its disk.
func (f *fleet) sendAway(place int, now, span time.Duration) {
	index := f.live[place]
	f.all[index].backAt, f.all[index].returns = now+max(span, 1), true
	f.away, f.left = append(f.away, index), f.left-1
	f.kill(place, now)
}

// anyLeaver returns a place in f.live.
func (f *fleet) anyLeaver() int { return f.staying + f.rng.IntN(len(f.live)-f.staying) }

// kill ends the relay at a place in f.live.
func (f *fleet) kill(place int, now time.Duration) {
	index := f.live[place]
	f.live[place] = f.live[len(f.live)-1]
	f.live, f.dying, f.left = f.live[:len(f.live)-1], append(f.dying, index), f.left+1
	f.all[index].alive, f.all[index].noticeAt = false, now+f.silence
	f.moved = append(f.moved, index)
}

// strike carries out an outage, and returns how many relays it took.
func (f *fleet) strike(o Outage, now time.Duration) int {
	before := len(f.live)
	take := func(place int) {
		if o.For > 0 {
			f.sendAway(place, now, o.For)
		} else {
			f.kill(place, now)
		}
	}
	for range min(int(o.Share*float64(before)+0.5), before-f.staying) {
		take(f.anyLeaver())
	}
	for place := len(f.live) - 1; place >= f.staying && o.Share == 0; place-- {
		if o.takesAllLike(&f.all[f.live[place]]) {
			take(place)
		}
	}
	if o.Unreplaced && o.For == 0 {
		f.shrunk += before - len(f.live)
	}
	return before - len(f.live)
}

// publish makes a new roster.
func (f *fleet) publish() {
	f.listed = slices.DeleteFunc(f.listed, func(i relayIndex) bool { return !f.all[i].listed })
	entries := make([]roster.Relay, len(f.listed))
	for place, i := range f.listed {
		entries[place] = f.scenario.declare(i, &f.all[i])
	}
	f.roster = roster.New(entries)
}
