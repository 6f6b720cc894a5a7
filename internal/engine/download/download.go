// Package download is the recipient's machine. It starts when the record and the
// lot roots have been read, and ends with [machine.Finish] when the receipt is on record.
package download

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/engine/machine"
)

// A Config describes one run of a download.
type Config struct {
	Delivery delivery.ID
	Geometry geometry.Geometry
	Ticket   identity.Signature
	Timers   network.Timers
	// IsRoot reports whether these piece hashes, one for each row, give the lot's root.
	IsRoot func(lot int, hashes []digest.Hash) bool
	// Listed says that the listing is at hand, from an earlier run.
	Listed bool
	// Whole says that all contents will probably be needed, so the first of them
	// are asked for beside the listing.
	Whole bool
}

// A Machine is one download.
type Machine struct{ config Config }

// New returns a download that starts with its first [machine.Tick].
func New(config Config) *Machine { return &Machine{config: config} }

// Step implements [machine.Machine].
func (m *Machine) Step(time.Time, machine.Event, *machine.Effects) {}
