package wire

import "baton/internal/core/network"

// SeatWindow is how many seats one call asks about.
const SeatWindow = 256

// RecordSeats returns which seats of a shared invite a node has voted on.
var RecordSeats = Call[SeatsRequest, Seats]{"/v2/record/seats", 128, 2 * SeatWindow}

// RecordRelayInvite asks whether an invite is valid and was spent on the given relay. It is for members.
var RecordRelayInvite = Call[network.Issued, None]{"/v2/record/relay-invite", 256, 1 << 10}

// ErrSpent is the refusal for an invite, or a seat of a shared invite, that someone else has used.
var ErrSpent = &Refusal{Code: Conflict, Reason: "the invite was already used by someone else", Spent: true}

// A SeatsRequest names the first of some seats.
type SeatsRequest struct {
	Family network.Serial
	First  int
}

// Seats has the state of each seat.
type Seats [SeatWindow]byte

// The states of a seat that is not free.
const (
	SeatTaken = 1 + iota // by another, or withdrawn
	SeatMine
)
