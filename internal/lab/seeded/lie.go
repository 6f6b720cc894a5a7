package seeded

import (
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// A Lie is one way in which a relay misbehaves.
type Lie string

// The lies.
const (
	Honest       Lie = ""
	Corrupts     Lie = "corrupts"      // all that it sends of a piece is wrong
	ForgesHashes Lie = "forges hashes" // of its lots' pieces
	Discards     Lie = "discards"      // it signs for lots, and can read none
	Withholds    Lie = "withholds"     // it answers pings, and no request for a piece
	Swallows     Lie = "swallows"      // it takes pieces, and never signs
	Gulps        Lie = "gulps"         // it acknowledges what is put, keeps none of it, and pulls nothing
	SkipsRoll    Lie = "skips the roll"
	Shirks       Lie = "shirks" // it neither builds the parity that it is asked to, nor says so
	Spoils       Lie = "spoils" // the parity that it builds is wrong
)

// Lies has those that random faults tell.
var Lies = []Lie{Corrupts, ForgesHashes, Discards, Withholds, Swallows, SkipsRoll, Shirks, Spoils}

func (r *Relay) ignores(event machine.Event) bool {
	got, _ := event.(machine.Got)
	switch got.Frame.(type) {
	case frame.Want, frame.Cancel:
		return r.Lie == Withholds
	case frame.Roots, frame.Hashes:
		return r.Lie == Swallows
	case frame.Put, frame.Have:
		return r.Lie == Gulps
	case frame.Roll:
		return r.Lie == SkipsRoll
	case frame.Build:
		return r.Lie == Shirks
	default:
		return false
	}
}
