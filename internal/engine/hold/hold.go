// Package hold is a relay's one machine for all deliveries. It reserves lots, fills
// them from their sender and their other holders, serves them, and mends what keepers
// find short. docs/relay.md has the rules and the limits.
package hold

import (
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// Config is what [New] needs.
type Config struct {
	Self     identity.ID
	Seed     uint64
	Network  *network.Network // for its timers and time scale
	Capacity int64
	Uplink   int64 // bytes a second: the operator's word, or the upload limit
	Downlink int64
	Stored   []Stored // what the disk has at the start
	Facts    Facts
}

// Facts answers from memory, and changes nothing.
type Facts interface {
	Roster() *roster.Roster
	// Free returns the bytes that can be allotted, or why the disk takes no lots.
	Free() (int64, *wire.Refusal)
	// Released returns the answer for a delivery that has ended, or nil.
	Released(delivery.ID) *wire.Refusal

	OpenGrant(statement.Grant) (*statement.Admitted, error)
	CheckTicket(a *statement.Admitted, recipient identity.ID, ticket identity.Signature) error
	CheckHead(a *statement.Admitted, lot int, head custody.Head) error
}

// A State is what a relay has of a lot.
type State uint8

// The states.
const (
	Gone State = iota
	Filling
	Signed
	Damaged // withdrawn, but its sound rows are still served
)

// Stored is a lot on the disk.
type Stored struct {
	Lot   frame.Lot
	Bytes int64
	State State
}

// A Machine is one relay.
type Machine struct{ config Config }

// New returns the machine of a relay that has just started.
func New(config Config) *Machine { return &Machine{config: config} }

// Step implements [machine.Machine].
func (m *Machine) Step(time.Time, machine.Event, *machine.Effects) {}
