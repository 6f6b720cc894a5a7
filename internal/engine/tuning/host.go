package tuning

import "time"

// These steer package host.
const (
	// HeldBytes bounds the memory that peers can make a host hold: frames that have partly arrived, frames that the
	// peers have not read, and returned buffers that still wait to be sent. Above the bound, the host closes the
	// connection that holds the most. It is 24 times the largest frame, and a fifth of a relay's memory.
	HeldBytes = 48 << 20
	// TurnBytes is the most that one read from a socket gives a machine. It fits in a core's cache together with the
	// ciphertext, and holds a whole frame of a fast flow. A piece then takes the machine four steps instead of 64.
	TurnBytes = 272 << 10
	// RelayTurns is how many buffers of TurnBytes a relay uses at a time: four for each of its threads, and 9 MB in
	// all.
	RelayTurns = 32
	// Round is the interval of a host's periodic check. The check finds connections that have moved no piece, which
	// may then be closed to make room, and detects that the computer has slept. Even on a slow line, a busy flow
	// moves something in far less time.
	Round = 5 * time.Second
	// LeastSleep is how far the wall clock must get ahead of the monotonic clock before the host concludes that the
	// computer has slept. The two clocks drift apart by far less in one Round.
	LeastSleep = 100 * time.Millisecond
	// Farewell is how long the last small frames of a closed connection may wait
	// for its socket. A socket that is not full takes them at once.
	Farewell = 250 * time.Millisecond
)
