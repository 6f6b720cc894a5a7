// Package upload is the sender's machine. It takes a delivery from its offer to
// the moment at which the sender may go offline, and then ends with [machine.Finish].
package upload

import (
	"math/rand/v2"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/engine/machine"
)

// A Config describes one run of an upload.
type Config struct {
	placement.Terms
	// Cached is the last roster that the sender saw, or nil. Relays are dialled
	// from it while the offer waits for admission.
	Cached *roster.Roster
	// Earlier is nil unless an earlier run got the offer on record.
	Earlier *Earlier
	// Probe is the time after which keepers may have mended what is short.
	Probe time.Duration
	// Rand gives the picks, the nonce and the spots. Relays must not be able to predict it.
	Rand *rand.Rand
	// Place signs a placement. It is not called for Unplaced terms.
	Place func(relay identity.ID, lots delivery.LotSet) custody.Placement
}

// Earlier is what the earlier runs of an upload left.
type Earlier struct {
	Encoded   []delivery.RowSet // the rows whose hashes the journal has, by stripe
	Relays    []identity.ID     // those of [Remember]
	Certified bool              // a certificate is on record
}

// A Machine is one upload.
type Machine struct{ config Config }

// New returns an upload that starts with its first [machine.Tick].
func New(config Config) *Machine { return &Machine{config: config} }

// Step implements [machine.Machine].
func (m *Machine) Step(time.Time, machine.Event, *machine.Effects) {}
