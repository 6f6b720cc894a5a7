package tuning

import "time"

// The real host's.
const (
	// HeldBytes bounds what a host keeps on its peers' account: frames that have
	// partly come, frames that they have not read, and returned buffers that still
	// wait to be sent. Past it, the connection that holds most is closed. It is two
	// dozen of the largest frame, and a fifth of a relay's memory.
	HeldBytes = 48 << 20
	// TurnBytes is the most that one read gives a machine. It fits a core's cache
	// beside the ciphertext, and holds a fast flow's whole frame: four steps for a piece, not 64.
	TurnBytes = 272 << 10
	// RelayTurns is how many of those a relay has at a time: four for each of its threads, and 9 MB in all.
	RelayTurns = 32
	// Round is how often a host looks for connections that have moved no piece, which
	// may then be closed to make room, and for signs that the computer has slept.
	// A busy flow on a slow line moves something in far less.
	Round = 5 * time.Second
	// LeastSleep is how far the wall clock must get ahead of the monotonic clock for the computer to have slept.
	// The two drift apart by far less in a round.
	LeastSleep = 100 * time.Millisecond
	// Farewell is how long the last small frames of a closed connection may wait
	// for its socket. A socket that is not full takes them at once.
	Farewell = 250 * time.Millisecond
)
