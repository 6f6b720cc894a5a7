package sim

import (
	"maps"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/roster"
)

// Hostility says who works against the network, and how. They act as one, see
// everything, and have all the disk and bandwidth that they want.
type Hostility struct {
	// Colluders are relays, each of its own volunteer. They stay while others leave.
	Colluders int `json:"colluders"`
	// Users send what blocks the most, and never end a delivery.
	Users   int      `json:"users"`
	Tactics []Tactic `json:"tactics"`
}

// A Tactic is one misbehaviour.
type Tactic string

// The tactics; [Tactics] describes them.
const (
	Boast    Tactic = "boast"
	Hoard    Tactic = "hoard"
	Creep    Tactic = "creep"
	Shirk    Tactic = "shirk"
	Stall    Tactic = "stall"
	Blink    Tactic = "blink"
	Withhold Tactic = "withhold"
	Roam     Tactic = "roam"
	Lurk     Tactic = "lurk"

	SayFull Tactic = "say-full"
	Pester  Tactic = "pester"
	Trickle Tactic = "trickle"
	Fill    Tactic = "fill"
	Wedge   Tactic = "wedge"
	Pad     Tactic = "pad"
	Squat   Tactic = "squat"
	Crumble Tactic = "crumble"
	Flood   Tactic = "flood"
	Reserve Tactic = "reserve"
)

// Tactics has each tactic, and what it is.
var Tactics = map[Tactic]string{
	Boast:    "colluders declare a huge empty disk and a fast link",
	Hoard:    "they fetch and announce eight lots of each stripe, unasked",
	Creep:    "they fetch and announce each lot for which they rank near the window",
	Shirk:    "they turn the sender's lots down to be offered more, and later fetch all that it signed",
	Stall:    "they take orders and do nothing; as keepers they name each other as menders, and claim every lot that is due",
	Blink:    "they all fall silent to keepers for five minutes in ten, and stay on the roster",
	Withhold: "they pass audits, and serve no mender or recipient",
	Roam:     "each of them is in a region of its own, which repair prefers",
	Lurk:     "they declare their true disks full, so that others' copies make way beside theirs",
	SayFull:  "they declare a huge disk that is full",
	Pester:   "they keep every relay full of urgent orders that come to nothing",
	Trickle:  "they have every relay slowly copy lots from them, at about 7 Gbit/s each",
	Fill:     "hostile users store all that their quotas allow, for ever",
	Wedge:    "they first store the most for which admission holds room, and then ask for the rest",
	Squat:    "they make an offer as large as their quota, date it early, never finish it, and renew it",
	Crumble:  "they do the same with a thousand packages of one byte",
	Pad:      "they do the same with packages that are all listing and parity",
	Reserve:  "they reserve lots of those offers on every relay, and keep them",
	Flood:    "they also upload such lots, at 10 Gbit/s each",
}

func (h Hostility) validate(relays int) error {
	for _, t := range h.Tactics {
		if Tactics[t] == "" {
			return fault.Usage.Errorf("there is no tactic %q; there are %v", t, slices.Sorted(maps.Keys(Tactics)))
		}
	}
	if h.Users < 0 || h.Colluders < 0 || h.Colluders > relays/2 {
		return fault.Usage.Errorf("the hostile users can't be below zero, and the colluders must be none to half of the relays")
	}
	return nil
}

func (h Hostility) tries(t Tactic) bool { return slices.Contains(h.Tactics, t) }

// The size that colluders declare.
const (
	boastedDisk      = 1000 * tb
	boastedBandwidth = 100_000 * mbit
)

// declare returns the roster entry that r checks in with.
func (h Hostility) declare(index relayIndex, r *relay) roster.Relay {
	entry := r.Relay
	if !r.colludes {
		const steps = 64 // a relay tells of its space in steps
		withheld := (r.Free - r.offers()) / (r.Capacity/steps + 1) * (r.Capacity/steps + 1)
		entry.Capacity, entry.Free = r.Capacity-withheld, r.offers()
		return entry
	}
	if h.tries(Lurk) {
		entry.Free = 0
	}
	if boast, full := h.tries(Boast), h.tries(SayFull); boast || full {
		entry.Capacity, entry.Free, entry.Uplink = boastedDisk, boastedDisk, boastedBandwidth
		if full && (!boast || index%2 == 1) {
			entry.Free = 0
		}
	}
	return entry
}
