// Package machine is the contract between the transfer machines (upload, hold and download) and the hosts that
// drive them. Package host drives them with real sockets and disks, and package seeded with models.
//
// A machine is a state machine: it takes events and returns effects. It has no goroutine, clock or socket, never
// depends on the order of a map, and sees buffers only by handle. So the same events always give the same effects.
package machine

import (
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
)

// A Machine is called by one host, for one event at a time. now never runs back, and counts the time that the
// computer slept. An event may have waited for any time before its step, as when the process was paused. So the
// age of an answer must be counted from when the question was asked.
type Machine interface {
	Step(now time.Time, event Event, out *Effects)
}

// A Conn names a connection: a stream of frames in each direction, in order. A
// machine numbers those that it dials from 1 up, and its host those that it
// accepts from -1 down. No number is used twice.
type Conn int64

// A Buffer names bytes that the host keeps. A machine numbers them from 1.
type Buffer int64

// An Event is one of this package's, or any type that embeds [News].
type Event interface{ isEvent() }

// News is embedded in a type to make it an [Event].
type News struct{}

func (News) isEvent() {}

// The events that every host gives.
type (
	// Tick is the first event, and comes again at the time given to [Effects.Wake].
	Tick struct{ News }

	// Opened says that a peer has proved its id on a new connection.
	Opened struct {
		News
		Conn      Conn
		Peer      identity.ID
		RoundTrip time.Duration // as the handshake showed it
		Spliced   bool          // it was accepted through a middle relay
	}

	// Closed is the last event of a connection, also of a dial that failed. It
	// does not follow the machine's own [Close].
	Closed struct {
		News
		Conn Conn
		Err  error
	}

	// Crowded says that a proxy or a gateway allows the whole program only so many connections.
	Crowded struct {
		News
		Conns int
	}

	// Got brings a frame. A [frame.Data] may come in several parts, each with its
	// own range. Its bytes are dropped unless the same step answers with [Keep].
	Got struct {
		News
		Conn  Conn
		Frame frame.Frame
		More  bool // a host may say that this part of a Data is not its last
		Bytes int  // the frame's length in the stream, unless it is a Data
	}

	// Sent says that the socket has taken the oldest [SendData] of a connection. A socket takes little more than
	// it can send at once, so what a machine has not yet handed over can still be cancelled or overtaken.
	Sent struct {
		News
		Conn Conn
	}
)

// An Effect is one of this package's, or a [Job].
type Effect interface{ isEffect() }

type effect struct{}

func (effect) isEffect() {}

// A Job is work on a disk, on bytes or with a record node. Each machine defines
// its own, by embedding [Work]. Jobs run side by side, and each may end in one event.
type Job interface {
	Effect
	isJob()
}

// Work is embedded in a type to make it a [Job].
type Work struct{ effect }

func (Work) isJob() {}

// The effects that every host carries out, in order. Those on a connection that
// has closed are dropped.
type (
	// Dial opens a connection. Frames may be sent on it at once.
	Dial struct {
		effect
		Conn Conn
		To   network.Peer
		// Direct has a hole punched to an outbound-only peer. If that fails so does the dial, and nothing is spliced.
		Direct bool
	}

	// Close ends a connection. Frames that the socket has not taken are lost.
	Close struct {
		effect
		Conn Conn
	}

	// Send queues any frame but a [frame.Data]. A host closes a connection whose
	// peer lets too many of them pile up.
	Send struct {
		effect
		Conn  Conn
		Frame frame.Frame
	}

	// SendData queues a range of a piece, whose bytes start at At in From.
	SendData struct {
		effect
		Conn  Conn
		Range frame.Range
		From  Buffer
		At    int
	}

	// Keep copies the bytes of the [frame.Data] that this step got, all but the
	// first Skip and at most Length of them, to At in Into.
	Keep struct {
		effect
		Skip, Length int
		Into         Buffer
		At           int
	}

	// Lend allocates a buffer, whose contents are undefined. The machine keeps to its own budget.
	Lend struct {
		effect
		Buffer Buffer
		Bytes  int
	}

	// Return frees a buffer that no running job uses. Data that is queued from it is still sent.
	Return struct {
		effect
		Buffer Buffer
	}

	// Finish ends the run, with its result.
	Finish struct {
		effect
		Err error
	}
)

// Effects collects what one step asks for.
type Effects struct {
	List []Effect
	// WakeAt is the earliest time given to Wake, or zero.
	WakeAt time.Time
}

// Add asks for an effect.
func (e *Effects) Add(effect Effect) { e.List = append(e.List, effect) }

// Wake asks for a [Tick] no later than at. A host keeps only the earliest time
// that was asked for, so each Tick must ask again for all that still waits.
func (e *Effects) Wake(at time.Time) {
	if e.WakeAt.IsZero() || at.Before(e.WakeAt) {
		e.WakeAt = at
	}
}

// Reset readies e for the next step.
func (e *Effects) Reset() {
	clear(e.List)
	*e = Effects{List: e.List[:0]}
}
