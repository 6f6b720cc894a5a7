package workload

import (
	"fmt"
	"slices"
	"time"
)

// A smallRush is the recipe for a [Premiere] that real processes can play: one whole send, and then its crowd.
type smallRush struct {
	relays int
	bytes  int64
	// The pool follows the bytes that all recipients will fetch. So a package that fits in one
	// machine gets the pool of a large one only if it names many more than those who come.
	named, coming int
	mbit          float64 // of each user
}

// The first has enough relays for 640 holders, and the second is for trying the rig on a few cores.
var smallRushes = []smallRush{{1500, 4e9, 400, 6, 200}, {24, 100e6, 6, 3, 20}}

func (s smallRush) name() string { return fmt.Sprint("rush-", s.relays) }

// draw gives the relays a twentieth of a premiere's lines. A third of the way through
// the receives, a twentieth of the relays vanish and a record node dies.
func (s smallRush) draw(seed uint64) Workload {
	const slower = 20
	w := Crowds{Relays: s.relays, Sends: 1, Recipients: s.named, Bytes: s.bytes, Mbit: s.mbit}.Draw(seed, 0)
	w.Name, w.Timeout = s.name(), 15*time.Minute
	for i := range w.Relays {
		w.Relays[i].Mbit, w.Relays[i].DiskBytes = w.Relays[i].Mbit/slower, 20e9
	}

	d := &w.Deliveries[0]
	needs := d.Sender.Needs(d.Bytes)
	gathers := scale(needs, 1.1) + 3*Gathering
	d.Recipients, d.Crowd = slices.Clip(d.Crowd[:s.coming]), d.Crowd[s.coming:]
	for i := range d.Recipients {
		d.Recipients[i].At += gathers - ForGood
	}

	rng, peak := random(seed, 8), gathers+needs/3
	for _, relay := range rng.Perm(s.relays)[:s.relays/20] {
		w.Faults = append(w.Faults, Fault{At: peak, Kind: CutOff, Node: relay, For: ForGood})
	}
	w.Faults = append(w.Faults, Fault{At: peak, Kind: RecordDies, Node: rng.IntN(RecordNodes)})
	return w
}
